package replica

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Replicas compare the digests of their latest checkpoints, with three outcomes:
//
//   - One that three peers agree against has diverged, and stops.
//   - One whose digest is less common than another is outvoted. It does not serve, hands over the
//     lead and sends no snapshot, or two copies of its state would make it the majority.
//   - If no three agree, the cell halts.

// ErrDiverged means that this replica's state is not that of its peers.
var ErrDiverged = errors.New("this replica's state has diverged from its cell's")

// A replicaSet has a bit for each id.
type replicaSet uint32

func (s replicaSet) count() int { return bits.OnesCount32(uint32(s)) }

// A poll is what this replica and the peers that it hears have for one checkpoint.
type poll struct {
	// commonest is the digest that most have, or this replica's in a tie. holders are those who have it.
	commonest      uint64
	holders, known replicaSet
}

func (p poll) agreed() bool { return p.holders.count() >= quorum }

// pollDigests leaves out a peer in another stretch at the same index. It has a different
// log, which is for watchForks to deal with.
func (r *Replica) pollDigests(own *wire.Digest) poll {
	p := poll{own.Value, 1 << r.ID, 1 << r.ID}
	holders := map[uint64]replicaSet{own.Value: p.holders}
	for id, peer := range r.heard() {
		for _, theirs := range peer.heartbeat.Digests {
			if theirs.Index == own.Index && theirs.Stretch == own.Stretch {
				p.known |= 1 << id
				holders[theirs.Value] |= 1 << id
				if lead := holders[theirs.Value].count() - p.holders.count(); lead > 0 || lead == 0 && theirs.Value == own.Value {
					p.commonest, p.holders = theirs.Value, holders[theirs.Value]
				}
				break
			}
		}
	}
	return p
}

func (r *Replica) outvoted() bool { return r.applier.outvotedBy.count() > 0 }

// compareDigests decides whether this replica has diverged or is outvoted.
//
// The silence of those who outvoted it changes nothing, or one pause would let its state out. A later
// poll must have three on its side, or include them and have two. A peer that has no checkpoint left is
// past asking: the last disk of a cell must be able to feed four empty ones.
func (r *Replica) compareDigests() {
	a, before := &r.applier, r.applier.outvotedBy
	for id, peer := range r.heard() {
		if digests := peer.heartbeat.Digests; len(digests) > 0 && digests[0].Index == 0 && len(digests) == 1 {
			a.outvotedBy &^= 1 << id
		}
	}
	for _, own := range a.digests {
		switch p := r.pollDigests(own); {
		case p.commonest != own.Value && p.agreed():
			r.fail(fmt.Errorf("%w: digest %016x at entry %d, where three peers have %016x", ErrDiverged, own.Value, own.Index, p.commonest))
		case p.commonest != own.Value:
			a.outvotedBy, a.outvotedAt = a.outvotedBy|p.holders, max(a.outvotedAt, own.Index)
		case own.Index >= a.outvotedAt && (p.agreed() || p.holders.count() > 1 && a.outvotedBy&^p.known == 0):
			a.outvotedBy = 0
		}
	}
	r.log.dirty = r.log.dirty || a.outvotedBy != before
}

// comparison is that of the newest checkpoint whose digests prove something, or nil. The leader
// puts it in the log, so that a halt reaches every replica and outlasts a restart.
//
// A digest that is missing might agree with any other, so it is awaited for as long as digests are
// kept. Three that still differ then halt the cell, since their calls may never get three votes.
func (r *Replica) comparison() *wire.Comparison {
	for i, own := range slices.Backward(r.applier.digests) {
		p := r.pollDigests(own)
		hopeless := p.holders.count()+Size-p.known.count() < quorum
		overdue := i == 0 && len(r.applier.digests) == keptDigests && p.known.count() >= quorum
		if p.agreed() || hopeless || overdue {
			return &wire.Comparison{Index: own.Index, Agreed: p.agreed()}
		}
	}
	return nil
}
