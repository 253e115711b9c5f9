package connector

import (
	"log/slog"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// A vendor's refs should tell its calls apart. But a mapping may point to one that recurs, such as a bin's line
// number, and a true response would then be passed over as a copy. So no socket is used again on the strength
// of a ref until the instance's refs have been seen to differ, nor once one has come twice.

// So many must have differed. A read-only system needs more, since its ref is often the id of what was read.
const refsOnTrial, readOnlyRefsOnTrial = 8, 256

// A refWatch is safe for concurrent use. The zero value has seen no ref.
type refWatch struct {
	differed atomic.Int64
	recurred atomic.Bool
	latest   recent[refUse]
}

// A refUse has the hashes of the call that had a ref, and of its response's body.
type refUse struct{ call, body uint64 }

func (c *Connector) noteRefs(refs []string, call string, body []byte) {
	use := refUse{xxhash.Sum64String(call), xxhash.Sum64(body)}
	for _, ref := range refs {
		switch earlier, seen := c.refs.latest.swap(ref, use); {
		case !seen:
			c.refs.differed.Add(1)
		case earlier.call != use.call:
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
