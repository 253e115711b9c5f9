package replicad

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/sys/sleep"
)

// Nothing else reads most stored records until a peer needs a snapshot. Damage could gather unseen,
// until a block had no sound copy left. See journal/bugs/N550-damage-gathers-unseen.md.

const (
	scrubBytesPerSecond = 16 << 20
	// Each wait between two scrubs is random, so that replicas don't begin together.
	maxScrubGap = 12 * time.Hour
)

func (n *Node) scrub() {
	paced := pacedWriter{n.ctx, &spareWriter{Node: n}, rate.NewLimiter(scrubBytesPerSecond, snapshotBurstBytes)}
	for sleep.For(n.ctx, rand.N(maxScrubGap)) {
		_ = n.store.Scrub(paced) // It stops the replica for any error that matters.
	}
}

// A spareWriter discards, but only while the cell can spare this replica. A disk with one bad
// block is worth more than none to a cell that has lost another.
type spareWriter struct {
	*Node
	sparedAt time.Time
}

func (w *spareWriter) Write(p []byte) (int, error) {
	for time.Since(w.sparedAt) > time.Second {
		var contacts replica.Contacts
		if w.loop.Call(func() { contacts = w.core.Contacts() }) && allPeersServe(contacts) {
			w.sparedAt = time.Now()
		} else if err := sleep.OrCause(w.ctx, time.Second); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func allPeersServe(contacts replica.Contacts) bool {
	serving := slices.DeleteFunc(contacts.Peers[:], func(role string) bool { return role == "" || role == replica.Recovering })
	return len(serving) == replica.Size-1
}
