package replica

import (
	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
)

// A replica knows its peers only by their names. Its shell finds which machine holds each, by package succession.

// Seating has the latest holders that the replica has applied or been told of. Nothing in it may be changed.
func (r *Replica) Seating() succession.Seating {
	return succession.Seating{Machines: r.Machines, Holders: r.vigil.Holders()}
}

// LearnHolders takes some that are committed. From then on the shell must give it nothing from an earlier holder.
func (r *Replica) LearnHolders(holders *wire.Holders) {
	for _, id := range r.vigil.Learn(holders) {
		r.peers[id].heartbeat = nil
	}
}

// HearMachine takes the word of one of the cell's machines.
func (r *Replica) HearMachine(machine string, word *wire.Word) {
	r.vigil.HearWord(machine, word, r.now)
}

// Spares returns the machines that could take a name now.
func (r *Replica) Spares() []succession.Machine { return r.vigil.Spares(r.Machines) }

// Obstacle says why no spare could take the name now, or is empty.
func (r *Replica) Obstacle(id uint64) string { return r.vigil.Obstacle(r.Machines, id) }

func (r *Replica) hasSpares() bool { return len(r.Machines) > Size }

// keepVigil returns what its heartbeats are to say.
func (r *Replica) keepVigil() (silencesMS []uint64, caughtUp bool) {
	if !r.hasSpares() {
		return nil, false
	}
	return r.vigil.Pass(r.ID, r.now, r.trust.trusted && r.fresh()), r.joined && r.learner.synced[r.ID] != entryID{}
}

// nextHolders is for a leader's entry, and is nil unless they are to change.
func (r *Replica) nextHolders() *wire.Holders {
	if !r.hasSpares() || !r.leader.begun || r.applier.index < r.leader.holdersAt {
		return nil
	}
	var reports [Size]succession.Report
	own := &reports[r.ID-1]
	own.SilencesMS, own.CaughtUp = r.keepVigil()
	for id, peer := range r.heard() {
		reports[id-1] = succession.Report{SilencesMS: peer.heartbeat.SilencesMs, CaughtUp: peer.heartbeat.CaughtUp}
	}
	return r.vigil.Next(r.Machines, reports, r.ReplaceAfter)
}
