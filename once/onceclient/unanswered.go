package onceclient

import (
	"iter"
	"maps"
	"slices"
)

const pageLines = 64

// unanswered has a stream's flights by the number of their line. Neighbours share a page, since a
// map with an entry for each missed the processor's cache for every line, and again for its answer.
type unanswered struct {
	pages map[int]*page
	// lines have been numbered, and count of them are here.
	lines, count int
}

type page struct {
	flights [pageLines]*flight
	count   int
}

// add numbers the lines from 1.
func (u *unanswered) add(f *flight) {
	u.lines++
	p := u.pages[u.lines/pageLines]
	if p == nil {
		p = new(page)
		u.pages[u.lines/pageLines] = p
	}
	p.flights[u.lines%pageLines] = f
	p.count++
	u.count++
}

// take returns nil if no such line waits.
func (u *unanswered) take(line int) (f *flight) {
	p := u.pages[line/pageLines]
	if line < 1 || p == nil || p.flights[line%pageLines] == nil {
		return nil
	}
	f, p.flights[line%pageLines] = p.flights[line%pageLines], nil
	u.count--
	if p.count--; p.count == 0 {
		delete(u.pages, line/pageLines)
	}
	return f
}

// takeAll yields the oldest first.
func (u *unanswered) takeAll() iter.Seq[*flight] {
	return func(yield func(*flight) bool) {
		for _, number := range slices.Sorted(maps.Keys(u.pages)) {
			for i := range pageLines {
				if f := u.take(number*pageLines + i); f != nil && !yield(f) {
					return
				}
			}
		}
	}
}
