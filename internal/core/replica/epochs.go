package replica

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// Each replica lists the open epochs whose shims it does not hear. The leader closes those that
// can't get three votes, since each call that was bound to one would only end up in doubt.

// closingsAtOnce keeps a proposal small when a shim that fronts thousands of instances is lost.
const closingsAtOnce = 1000

// epochWatch is what a replica found at its last look at the epochs.
type epochWatch struct {
	silent []uint64
	// due says that a heartbeat has come since.
	due bool
	// settled says that every shim was punctual, and that none has come, gone or changed its holds since.
	// Nothing can then differ until an epoch changes, so a calm cell does not look at each instance again and again.
	settled bool
	epochs  engine.EpochsMark
	// closedAt is how far the leader had applied when it last proposed to close any.
	closedAt uint64
}

// watchEpochs is the part of a heartbeat's work that needs the engine, and so may come after it.
func (r *Replica) watchEpochs() {
	w := &r.epochs
	if !w.due || r.engineIsOut() {
		return
	}
	calm := !r.justStalled() && !slices.ContainsFunc(r.shims, func(link *shimLink) bool { return !r.isPunctual(link) })
	if w.due = false; !calm || !w.settled || w.epochs != r.engine.Instances().EpochsMark() {
		w.silent, w.settled, w.epochs = r.silentEpochs(), calm, r.engine.Instances().EpochsMark()
	}
	if r.leading() && w.closedAt != r.applier.index {
		r.closeSilentEpochs()
	}
}

// justStalled is true too while a replica has just started.
func (r *Replica) justStalled() bool { return r.now <= max(r.drowsyUntil, r.applier.staleAt)+r.Silence }

// silentEpochs also notes which shims are at work.
func (r *Replica) silentEpochs() (nonces []uint64) {
	for _, link := range r.shims {
		link.atWork = false
	}
	for instance := range r.engine.Instances().All() {
		epoch := instance.Epoch()
		if !epoch.Open {
			continue
		}
		link := r.shim(epoch.Shim)
		if link != nil && link.holds(link.byInstance[instance.ID()], epoch) {
			link.atWork = true
		}
		if link == nil || !r.hearsHolder(link, instance) {
			nonces = append(nonces, epoch.Nonce)
		}
	}
	if r.now <= r.Silence || r.now < r.drowsyUntil {
		return nil // It has not had time to hear them.
	}
	return nonces
}

// hearsHolder is for the shim in whose name the instance's epoch is open.
func (r *Replica) hearsHolder(link *shimLink, instance engine.Instance) bool {
	switch {
	case !r.isPunctual(link) && r.now-link.heardAt > r.shimPatience(link, instance):
		return false
	case r.justStalled():
		// A shim that hears no majority lets go of its epoch, and reports which calls it has
		// forwarded. If that was for the cell's own stall, the report gets time to arrive. To close
		// the epoch first would put calls in doubt, and a healthy system on probation.
		return true
	case link.listener.Lacks() && link.hearsUs:
		return true // It is being asked what it holds.
	}
	return link.holds(link.byInstance[instance.ID()], instance.Epoch())
}

func (r *Replica) closeSilentEpochs() {
	var lists [][]uint64
	if len(r.epochs.silent) > 0 {
		lists = append(lists, r.epochs.silent)
	}
	for _, peer := range r.heard() {
		if len(peer.heartbeat.SilentEpochs) > 0 {
			lists = append(lists, peer.heartbeat.SilentEpochs)
		}
	}
	if len(lists) <= Size-quorum {
		return
	}
	deaf := map[uint64]int{}
	for _, nonce := range slices.Concat(lists...) {
		deaf[nonce]++
	}
	var closings []*wire.Command
	for instance := range r.engine.Instances().All() {
		if epoch := instance.Epoch(); epoch.Open && deaf[epoch.Nonce] > Size-quorum {
			closing := &wire.CloseEpoch{System: epoch.System, Instance: instance.ID(), Number: epoch.Number, Nonce: epoch.Nonce}
			closings = append(closings, &wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: closing}})
		}
	}
	for some := range slices.Chunk(closings, closingsAtOnce) {
		r.epochs.closedAt = r.applier.index
		r.enqueue(r.newProposal(wire.SectionsOf(some...)))
	}
}
