package shim

import (
	"iter"
	"slices"

	"larchfield.example/unidose/internal/core/prefetch"
)

// fetching yields the instances, and fetches the memory of several at a time ahead of them.
func (s *Shim) fetching(instances []*instance) iter.Seq[*instance] {
	const atOnce = 16
	return func(yield func(*instance) bool) {
		for some := range slices.Chunk(instances, atOnce) {
			for _, fetch := range fetches {
				for _, in := range some {
					fetch(&s.burst, in)
				}
				s.burst.Flush()
			}
			for _, in := range some {
				if !yield(in) {
					return
				}
			}
		}
	}
}

var first = []int{0}

// Each of fetches needs what the one before has brought.
var fetches = [...]func(*prefetch.Burst, *instance){
	prefetch.AddWhole[instance],
	func(b *prefetch.Burst, in *instance) {
		prefetch.AddEach(b, in.streams, first)
		prefetch.AddEach(b, in.outside.connections, first)
		prefetch.AddWhole(b, in.outside.current)
	},
	func(b *prefetch.Burst, in *instance) {
		for _, st := range in.streams {
			prefetch.AddWhole(b, st)
		}
		if conn := in.outside.current; conn != nil {
			prefetch.AddEach(b, conn.unanswered.chains, first)
			prefetch.AddEach(b, conn.senders, first)
		}
	},
	func(b *prefetch.Burst, in *instance) {
		for _, st := range in.streams {
			prefetch.AddWhole(b, st.epoch)
		}
	},
}
