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
func (r *Replica) keepVigil() succession.Report {
	if !r.hasSpares() {
		return succession.Report{}
	}
	return succession.Report{
		SilencesMS: r.vigil.Pass(r.ID, r.now, r.trust.trusted && r.fresh()),
		Heard:      r.vigil.Heard(r.ID, r.now, r.ReplaceAfter),
		CaughtUp:   r.joined && r.learner.synced[r.ID] != entryID{},
	}
}

// An ouster is the last entry that a replica refused because it takes its name, and the term of the leader that sent it.
//
// A machine never stores such an entry, or a later one. That entry therefore commits on three of the other
// four disks, with all before it, and the cell can do without this one.
type ouster struct {
	holders *wire.Holders
	term    uint64
}

// refuses is given the last holders among a message's entries, or nil.
func (r *Replica) refuses(sent ouster) bool {
	refused := r.losesNameBy(sent.holders)
	if refused && sent.term >= r.ouster.term {
		r.ouster = sent
	}
	return refused
}

func (r *Replica) losesNameBy(holders *wire.Holders) bool {
	return succession.Ousts(succession.Later(r.vigil.Holders(), holders), r.ID, r.Host)
}

// ousted reports whether it can't help its leader to commit. Its peers must then take it for a suspect, or they would wait for it.
func (r *Replica) ousted() bool {
	return r.ouster.term >= r.status.GetTerm() && r.losesNameBy(r.ouster.holders)
}

// nextHolders is for a leader's entry, and is nil unless they are to change.
func (r *Replica) nextHolders() *wire.Holders {
	if !r.hasSpares() || !r.leader.begun || r.applier.index < r.leader.holdersAt {
		return nil
	}
	var reports [Size]succession.Report
	reports[r.ID-1] = r.keepVigil()
	for id, peer := range r.heard() {
		reports[id-1] = succession.Report{SilencesMS: peer.heartbeat.SilencesMs, Heard: peer.heartbeat.HeardNames, CaughtUp: peer.heartbeat.CaughtUp}
	}
	return r.vigil.Next(r.Machines, reports, r.ReplaceAfter)
}
