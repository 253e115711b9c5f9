package engine

const maxSpares = 1024

// spares keeps things that are done with, to be used again. That memory is still in
// the processor's cache, which fresh memory never is.
type spares[T any] []*T

// take returns nil if there is none.
func (s *spares[T]) take() (spare *T) {
	if last := len(*s) - 1; last >= 0 {
		spare, (*s)[last], *s = (*s)[last], nil, (*s)[:last]
	}
	return spare
}

func (s *spares[T]) keep(spare *T) {
	if len(*s) < maxSpares {
		*s = append(*s, spare)
	}
}
