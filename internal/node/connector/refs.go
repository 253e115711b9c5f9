package connector

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// A vendor's refs should tell its calls apart. But a mapping may point to one that recurs, such as a bin's line
// number, and a true response would then be passed over as a copy. So no socket is used again on the strength
// of a ref until the instance's refs have been seen to differ, nor once one has come twice.

const (
	// So many must have differed. A read-only system needs more, since its ref is often the id of what was read.
	refsOnTrial, readOnlyRefsOnTrial = 8, 256
	maxRefsWatched                   = readOnlyRefsOnTrial
)

// A refWatch is safe for concurrent use. The zero value has seen no ref.
type refWatch struct {
	differed atomic.Int64
	recurred atomic.Bool

	mu sync.Mutex
	// calls has the call of each of the latest refs.
	calls map[uint64]uint64
}

// add reports whether no other call is known to have had the ref.
func (w *refWatch) add(ref, call uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if first, seen := w.calls[ref]; seen {
		return first == call
	}
	if w.calls == nil || len(w.calls) == maxRefsWatched {
		w.calls = map[uint64]uint64{}
	}
	w.calls[ref] = call
	w.differed.Add(1)
	return true
}

func (c *Connector) noteRefs(refs []string, call string) {
	for _, ref := range refs {
		if !c.refs.add(xxhash.Sum64String(ref), xxhash.Sum64String(call)) {
			c.distrustRefs()
		}
	}
}

func (c *Connector) distrustRefs() {
	if !c.refs.recurred.Swap(true) {
		slog.Warn("a ref came twice, so each call will get a socket of its own", "system", c.System.Label())
	}
}

func (c *Connector) hasUniqueRefs() bool {
	needed := int64(refsOnTrial)
	if c.readOnly {
		needed = readOnlyRefsOnTrial
	}
	return !c.refs.recurred.Load() && c.refs.differed.Load() >= needed
}
