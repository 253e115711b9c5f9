package shim

import (
	"cmp"
	"slices"
	"time"
)

// Five replicas vote on each entry, and to be woken costs a shim more than to read. Only the third vote
// matters. So while a cell is busy, two of its replicas do not wake the shim, and are read when something else does.
//
// That delays no call. Any three votes include one that wakes the shim, and from then until the
// call has its quorum, every replica that has not voted for it wakes the shim too.

const (
	// A cell is busy for this long after a call.
	busyTime = 20 * time.Millisecond
	// A stamp that waited to be read would make a round trip seem long. So it is dropped,
	// and a replica that has had none taken for stampGap wakes the shim.
	stampGap = 100 * time.Millisecond
)

// A voter is what decides whether a replica's next message is worth waking for.
type voter struct {
	// awaitedBy counts the epochs whose next call has some votes, but not this replica's.
	awaitedBy int
	// behind says that a call has gone without its vote, and that it has said nothing of any stream since.
	behind bool
	// earlyAt is when its vote last had to wait for a quorum.
	earlyAt   time.Duration
	stampedAt time.Duration
	dozing    bool
}

// Dozes reports whether the replica's messages may wait until the shell has another reason for a turn. It holds until the next Flush.
func (s *Shim) Dozes(cell int, id uint64) bool { return s.cells[cell].links[id].dozing }

// await notes whose votes the epoch's next call lacks, if it has any.
func (st *stream) await(b *ballot) {
	e, cast := st.epoch, b.voters()
	var lacking replicaSet
	if len(e.sightings) > 0 {
		lacking = ^cast
	}
	for id := uint64(1); id <= cellSize && lacking != e.lacking; id++ {
		v := &st.cell.links[id].voter
		if v.awaitedBy += lacking.count(id) - e.lacking.count(id); cast.count(id) > 0 {
			v.earlyAt = st.cell.shim.now
		}
	}
	e.lacking = lacking
}

func (c *cell) chooseDozers() {
	now, candidates := c.shim.now, make([]*voter, 0, cellSize)
	for id := uint64(1); id <= cellSize; id++ {
		v := &c.links[id].voter
		v.dozing, v.behind = false, v.behind || c.passedOver.count(id) > 0
		if v.awaitedBy == 0 && now-v.stampedAt < stampGap && now < c.busyUntil {
			candidates = append(candidates, v)
		}
	}
	c.passedOver = 0
	slices.SortStableFunc(candidates, func(a, b *voter) int { return cmp.Compare(b.rank(now), a.rank(now)) })
	for _, v := range candidates[:min(len(candidates), cellSize-quorum)] {
		v.dozing = true
	}
}

// rank is highest for those whose next votes will come too late, and then for those whose will come too soon.
func (v *voter) rank(now time.Duration) time.Duration {
	if v.behind {
		return now + 1
	}
	return v.earlyAt
}
