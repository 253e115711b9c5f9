package replica

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/invariant"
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

// Has returns those of the entries that its name's earlier holders are asking about which are in its history.
// Their machines erase their disks on that word.
func (r *Replica) Has() (points []*wire.Point) {
	if !r.joined || !r.knowsItsHistory() {
		return nil
	}
	for _, point := range r.vigil.Asked(r.Machines, r.ID) {
		if r.view.ancestry.Has(point.Stretch, point.Index, point.Hash) {
			points = append(points, point)
		}
	}
	return points
}

// knowsItsHistory reports whether the cell has heard its witnesses, and none has shown it to have forgotten anything.
func (r *Replica) knowsItsHistory() bool { return r.view.fence == nil && !r.view.inRollCall }

// AwaitedSpares returns those whose silence keeps a suspect from counting. See succession.Vigil.Awaited.
func (r *Replica) AwaitedSpares() []string {
	lost, ranOn := 0, 0
	if r.diskIsLost() {
		lost++
	} else if r.joined {
		ranOn++
	}
	for _, peer := range r.heard() {
		if peer.heartbeat.DiskLost {
			lost++
		} else if peer.heartbeat.Joined {
			ranOn++
		}
	}
	if lost < quorum {
		return nil
	}
	return r.vigil.Awaited(r.Machines, ranOn == Size-quorum)
}

// diskIsLost is false in a new cell, whose disks are blank too. Nor does it count a restored disk, which has no log but is fenced.
func (r *Replica) diskIsLost() bool {
	return r.hasSpares() && r.trust.loss != "" && !r.chartered() && r.view.fence == nil
}

func (r *Replica) hasSpares() bool { return len(r.Machines) > Size }

// keepVigil returns what its heartbeats are to say.
func (r *Replica) keepVigil() succession.Report {
	if !r.hasSpares() {
		return succession.Report{}
	}
	maxStep := max(250*time.Millisecond, 2*r.heartbeatInterval())
	return succession.Report{
		SilencesMS: r.vigil.Pass(r.ID, r.now, maxStep, r.trust.trusted && r.fresh() && r.knowsItsHistory()),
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

// heardHolders is for a leader's entry, and is nil unless it has been told of later ones than it has applied.
func (r *Replica) heardHolders() *wire.Holders {
	if succession.Compare(r.vigil.Holders(), r.applier.holders) > 0 {
		return r.vigil.Holders()
	}
	return nil
}

// nextHolders is for a leader's entry, and is nil unless they are to change.
func (r *Replica) nextHolders() *wire.Holders {
	if !r.hasSpares() || !r.leader.begun || r.applier.index < r.leader.holdersAt {
		return nil
	}
	if !r.knowsItsHistory() || r.heardHolders() != nil {
		return nil
	}
	var reports [Size]succession.Report
	reports[r.ID-1] = r.keepVigil()
	for id, peer := range r.heard() {
		reports[id-1] = succession.Report{SilencesMS: peer.heartbeat.SilencesMs, Heard: peer.heartbeat.HeardNames, CaughtUp: peer.heartbeat.CaughtUp}
	}
	return r.vigil.Next(r.Machines, reports, r.ReplaceAfter)
}

// holdersWitness stands in a witness's place when a machine knows of holders that the log lacks.
const holdersWitness = "the holders of its names"

// applyHolders follows the engine's Begin.
//
// A leader can only have heard of holders that were committed before its entry. So if they are still news
// here, the log has lost them, or a restore has stamped them. The machines go by them already, and the log
// now does too. The entry at which they took effect is testimony, like any that a shim remembers.
func (j *Job) applyHolders(entry *wire.Entry) {
	if heard := entry.Heard; heard != nil && succession.Compare(heard, j.holders) > 0 {
		if j.holders = heard; heard.Point != nil {
			testimony := &wire.Testimony{Witness: holdersWitness, Point: heard.Point}
			j.engine.ApplySections(wire.SectionsOf(&wire.Command{Kind: &wire.Command_Testimony{Testimony: testimony}}), func(engine.Receipt) {})
		}
	}
	// A fenced cell hands over no name, though its leader may have proposed that before it knew of the fence.
	if next := entry.Holders; next != nil && j.engine.Fence() == nil && succession.Compare(next, j.holders) > 0 {
		j.holders = succession.At(next, j.engine.Point())
	}
}

// stampHolders follows each entry. Once a fence is lifted, no machine that returns from the lost history may move a name.
func (j *Job) stampHolders() {
	if incarnation := j.engine.Incarnation(); incarnation != j.holders.GetIncarnation() && j.engine.Fence() == nil {
		stamped := succession.Stamped(j.holders, incarnation, j.engine.Point())
		invariant.Assert(succession.Compare(stamped, j.holders) > 0, "a log's holders only go forward")
		j.holders = stamped
	}
}

// Holders is for a simulator too.
func (j *Job) Holders() *wire.Holders { return j.holders }
