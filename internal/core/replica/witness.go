package replica

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/engine/lineage"
	"larchfield.example/unidose/internal/core/wire"
)

// forkPatience is how long a replica whose cell has forgotten its history stays up, so
// that its peers can put what it remembers into their log.
const forkPatience = 5 * time.Second

// ErrOutlived is the ErrDiverged of a replica that is right, and whose peers have forgotten.
var ErrOutlived = fmt.Errorf("%w: it remembers a history that three peers have forgotten", ErrDiverged)

// beginStretch marks a leader's first entry, as engine/lineage.go explains.
//
// It also calls the roll, unless three replicas have been running in the cell since
// before this election. Then at most two disks can have been changed, nothing can have
// been forgotten, and an ordinary change of leader need not halt the cell.
func (r *Replica) beginStretch(entry *wire.Entry) {
	entry.Stretch = r.random.Uint64() | 1
	joined := 0
	if r.joined {
		joined++
	}
	for _, peer := range r.heard() {
		if peer.heartbeat.Joined {
			joined++
		}
	}
	if joined < quorum {
		entry.RollCall = r.Witnesses
	}
}

// A mark is a second copy of the point that the engine has got to. If that were spoiled in memory and then
// told to a peer or a shim, it would pass for a history that the cell has forgotten.
type mark struct {
	stretch, index, chain uint64
	hash                  uint32
}

func markOf(a lineage.Ancestry) mark { return mark{a.Stretch, a.Index, a.Chain, a.Hash()} }

// check comes before the point is built on, and before it leaves. So no checkpoint has a spoiled one.
func (m mark) check(a lineage.Ancestry) error {
	if m != markOf(a) {
		return errors.New("its place in the log has changed in memory; its disk is sound, but check the machine's memory")
	}
	return nil
}

// A fork is a peer that has applied entries which can't be in one log with ours. That
// happens when three disks are restored and vouched for, and a fourth replica returns.
// Raft would splice the two logs or panic, so nothing that such a peer says is heeded.
type fork struct {
	since, heardAt time.Duration
	// proven says that we can see it for ourselves. Otherwise only the peer can.
	proven bool
	// point is the peer's latest, or nil.
	point *wire.Point
	// joined says that it is part of a cell that is running.
	joined bool
}

// showsFork looks at where the sender of a message has got to.
func (r *Replica) showsFork(message *wire.PeerMessage) bool {
	return r.view.ancestry.Contradicts(message.Stretch, message.Index, message.Hash) || message.Forked && message.ForIncarnation == r.Incarnation
}

// hasForked notes whether the message shows a fork.
func (r *Replica) hasForked(peer *peer, message *wire.PeerMessage) bool {
	if !r.showsFork(message) {
		peer.fork = nil
		return false
	}
	if peer.fork == nil {
		peer.fork = &fork{since: r.now}
	}
	peer.heartbeat, peer.decided = nil, nil
	peer.fork.heardAt, peer.fork.proven = r.now, r.view.ancestry.Contradicts(message.Stretch, message.Index, message.Hash)
	if point := message.Heartbeat.GetPoint(); point != nil {
		peer.fork.point, peer.fork.joined = point, message.Heartbeat.Joined
	}
	return true
}

// watchForks testifies for each forked peer, which can't reach our log by itself. A
// replica that three peers have forked from can never serve again, so it stops.
func (r *Replica) watchForks() {
	lasting := 0
	for id, peer := range r.others() {
		fork := peer.fork
		if fork == nil || r.now-fork.heardAt > r.timeout() {
			continue
		}
		if fork.point != nil && r.serving() {
			testimony := &wire.Testimony{Witness: fmt.Sprint("replica ", id), Point: fork.point}
			r.sendProposal(r.newProposal(wire.SectionsOf(&wire.Command{Kind: &wire.Command_Testimony{Testimony: testimony}})))
		}
		if r.now-fork.since > forkPatience {
			lasting++
		}
		if r.givesWay(id, fork) {
			r.fail(fmt.Errorf("%w: its disk is from a history that was lost, and that of replica %d is from one that has got further", ErrDiverged, id))
		}
	}
	if lasting >= quorum {
		r.fail(fmt.Errorf("%w, up to entry %d and position %d", ErrOutlived, r.applier.index, r.view.position))
	}
}

// givesWay is for a cell that starts on disks from both before and after an earlier restore. A suspect
// needs all four peers, so the two sides would wait for each other for ever. The one that is behind
// stops, once any that three peers have forked from is gone.
//
// Positions count before time does. A side that is still fenced has the later time and has served
// nobody, while one whose fence was lifted has skipped beyond every position of the other.
func (r *Replica) givesWay(id uint64, fork *fork) bool {
	if r.trust.trusted || r.status.Lead != raft.None || fork.joined || fork.point == nil || r.now-fork.since <= 2*forkPatience {
		return false
	}
	own := r.point()
	return cmp.Or(cmp.Compare(own.Position, fork.point.Position), cmp.Compare(own.AtMs, fork.point.AtMs), cmp.Compare(r.ID, id)) < 0
}
