package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A replicaNode is the shell around one replica's core, and its machine.
type replicaNode struct {
	*process
	cell *cell
	id   uint64
	// host is nil in a cell with no spares. oustedAt is when its name was last handed to another.
	host     *host
	oustedAt time.Duration
	core     *replica.Replica
	// job has the core's engine while it is lent out, and slowEngine is added to the time that each takes.
	job        *replica.Job
	slowEngine time.Duration
	// enginePerByte is added for each byte of its entries.
	enginePerByte time.Duration
	// alarmAt is when the core last asked to be flushed.
	alarmAt time.Duration
	// last is the core's status after the last flush.
	last replica.Status
	// queued counts the requests that have arrived, and that the core has not yet dequeued.
	queued fair.Share
	// stopped is why the core last stopped itself.
	stopped error
	// build is what it runs when it starts. refusedBuild says that it is down because
	// that build would have decided differently.
	build        *build
	refusedBuild bool

	disk   *disk
	marker *wire.Marker
	// acted is believed only with the marker, so it need not be lost with it.
	acted *wire.Digest
	// logWrite and checkpointWrite are not synced yet.
	logWrite        *replica.LogWrite
	checkpointWrite *replica.CheckpointWrite
	// installs counts snapshots, each of which cancels the checkpoint under way.
	installs int
	// backups are older copies of the disk.
	backups []*disk

	// diskLost lasts from a wipe or a rollback until it is trusted and has synced.
	diskLost bool
	// diskFull says that it has no room to spare.
	diskFull bool
	// passedAsCurrent says that it started trusted on this disk.
	passedAsCurrent bool
	// replaced says that its machine has come back after another had its name. It lasts
	// until the replica has found that out, and has no marker.
	replaced bool
	// hurt says that it counts toward a minority of faults, and struck that the
	// fault is still on.
	hurt, struck bool
	slowDisk     time.Duration
	slowness     slowness
	clockError   time.Duration
	machine      machine
	lying        bool
	// hasLied excuses its wrong votes.
	hasLied, hasServed bool
	// wrongVoteStands says that this incarnation has sent one, which it will never take back.
	wrongVoteStands bool
	// tampered says that a scenario has changed its state, so it should diverge.
	tampered bool
	// outlived says that its cell was restored without it, so it should stop when it returns.
	outlived bool
	// restoredAhead says that its old disk has applied entries which three vouched ones
	// lack. If those three elect one of themselves, it is outlived too.
	restoredAhead bool
}

func (r *replicaNode) boot() {
	w := r.w
	r.wrongVoteStands, r.refusedBuild, r.queued = false, false, fair.Share{}
	r.machine.countedAtStart = r.counter()
	rules := &punctualRules{Rules: r.build, node: r, started: new(bool)}
	w.noteBuild(r.process, r.build)
	core, err := replica.New(replica.Config{
		ID: r.id, Cell: r.cell.name, Rules: rules, Build: r.build.id, Settings: w.setup.settings(), Placement: w.placement(), Incarnation: w.random.Uint64(),
		Machine: r.machine.name + 1, Boot: r.bootName(), Uptime: r.counter() - r.machine.bootedAt, Witnesses: w.shimNames(),
		Preferred: func([replica.Size + 1]bool) uint64 { return w.setup.preferred },
		Machines:  r.cell.machines, Host: r.hostName(), ReplaceAfter: w.setup.replaceAfter,
		Instances: w.directory, Election: w.setup.election, Silence: w.setup.silence, KeepLogBytes: w.setup.keepLogBytes, Logger: newRaftLogger(r.process),
	}, replica.Saved{
		Head: r.disk.head, Entries: slices.Clone(r.disk.entries), Checkpoint: r.disk.checkpoint, Disk: r.disk, Marker: r.marker, Acted: r.acted, Lasting: r.disk.lasting,
		Charter: r.disk.charter,
	})
	if err != nil {
		r.stop(err)
		return
	}
	if !slices.ContainsFunc(r.cell.hosts, func(h *host) bool { return h != r.host && h.replicas[r.id] != nil && h.replicas[r.id].up }) {
		r.cell.decisions.shared[r.id] = 0
	}
	r.core, r.job, *rules.started, r.last = core, nil, true, core.Status()
	if r.host != nil {
		r.host.boot()
	}
	if r.passedAsCurrent = r.last.Trusted && !r.replaced; r.passedAsCurrent {
		w.reached["replica trusted by its marker"]++
		r.cell.checkDurable(r.cell.applied)
	}
}

// status is zero while it is down.
func (r *replicaNode) status() replica.Status {
	if !r.up {
		return replica.Status{}
	}
	return r.last
}

func (r *replicaNode) advance() {
	now := r.counter() - r.machine.countedAtStart
	r.core.Advance(now, r.w.clock().Add(r.clockError))
}

func (r *replicaNode) flush() {
	r.core.NoteRoom(!r.diskFull)
	effects := r.core.Flush()
	if effects.Stop != nil {
		r.stop(effects.Stop)
		return
	}
	r.acted, r.job = cmp.Or(effects.Acted, r.acted), cmp.Or(effects.Job, r.job)
	if effects.Acted.GetIndex() > r.disk.lasting.GetIndex() {
		r.disk.lasting = nil
	}
	r.sometimes(r.core.Verify)
	r.observe(r.core.Status())
	if r.host != nil {
		r.host.learn(r.holders())
	}
	for _, out := range effects.Peers {
		if peer := r.cell.replicaAt(r.holders(), out.To); peer != nil {
			send(r.process, peer.process, out.Message, func(m *wire.PeerMessage) {
				if id := r.countsAs(peer.holders()); id != 0 && id != peer.id {
					peer.core.FromPeer(id, m)
				}
			})
		}
	}
	for _, out := range effects.Shims {
		r.checkMayAct()
		shim := r.w.shim(out.To)
		if len(out.Message.Unplaced) > 0 {
			r.w.reached["reply sent back for its id"]++
		}
		for _, stream := range out.Message.Streams {
			if r.lying && len(stream.Votes) > 0 {
				stream.Votes, r.wrongVoteStands = batch.PackVotes(falsify(batch.UnpackVotes(stream.Votes))...), true
			}
		}
		send(r.process, shim.process, out.Message, func(m *wire.ToShim) { shim.hear(r, m) })
	}
	// A cell that is restored may have forgotten what it asked of a shim.
	if len(effects.Refused) > 0 && !r.cell.forgetful {
		r.w.fail("%s refused an honest shim's report: %+v", r, effects.Refused[0])
	}
	for _, part := range effects.Dequeued {
		r.queued.Release(part.Share())
	}
	for _, answer := range effects.Answers {
		if answer.Record != nil {
			r.checkMayAct()
		}
		r.checkConfirmed(answer)
		r.cell.checkRoom(answer)
		answer.Request.AnswerTo.(func(replica.Answer))(answer)
	}
	if effects.Log != nil {
		r.writeLog(effects.Log)
	}
	if effects.Checkpoint != nil {
		r.writeCheckpoint(effects.Checkpoint)
	}
	for _, snapshot := range effects.Snapshots {
		r.sendSnapshot(snapshot)
	}
	if at := r.w.now + effects.FlushIn; at > r.w.now && at != r.alarmAt {
		r.alarmAt = at
		r.after(effects.FlushIn, func() {})
	}
	if effects.Job != nil {
		r.runJob()
	}
}

func (r *replicaNode) stop(why error) {
	r.stopped = why
	if r.refusedBuild = errors.Is(why, engine.ErrDecidedDifferently) && len(r.build.rejects) > 0; r.refusedBuild {
		r.w.reached["replica stopped because its rules differ"]++
	} else if errors.Is(why, engine.ErrLacksVersion) && r.build == r.w.upgrade.old {
		r.w.checkRaiseWasSafe(r.cell)
		r.w.replaceOutdated(r.process, &r.build)
	} else if (r.outlived || r.restoredAhead) && errors.Is(why, replica.ErrOutlived) {
		r.outlived = true
		r.w.reached["replica stopped because its cell has forgotten"]++
	} else if !r.tampered {
		r.w.fail("%s stopped: %v", r, why)
	}
	r.crash()
}

// observe checks and counts what has changed in the core.
func (r *replicaNode) observe(status replica.Status) {
	w, was := r.w, r.last
	r.last, r.hasServed = status, r.hasServed || status.Serving
	if status.Applied > was.Applied && !r.outlived {
		r.cell.checkDurable(status.Applied)
		r.cell.collectRecords(r)
		w.followEvents(r)
		r.cell.checkTime(r)
		r.checkProofStopsAttempts()
		r.cell.checkProbation(r.engine())
		w.checkNobodyIsBlamed(r.engine())
	}
	if status.Leader == r.id && (was.Leader != r.id || was.Term != status.Term) {
		w.reached["leader elected"]++
		if !status.Trusted && r.disk.checkpoint != nil {
			w.reached["leader elected on a floor, in a cell with a past"]++
		}
	}
	if status.Fence != nil && was.Fence == nil {
		r.cell.checkFence(status.Fence)
	}
	if status.Halt == engine.HaltDiverged && r.cell.count(func(peer *replicaNode) bool { return !peer.tampered }) > replica.Size/2 {
		w.fail("%s is halted as diverged, though three replicas must agree", r)
	}
	if status.Halt == engine.CallingRoll && was.Halt == "" && status.Leader == r.id {
		w.reached["roll called"]++
	}
	if status.Trusted && !was.Trusted && r.diskLost {
		w.reached["replica trusted after losing its disk"]++
	}
	if was.Applied = status.Applied; w.trace != nil && status != was {
		w.logf("%s is %+v", r, status)
	}
}

// falsehood ends the request in a wrong vote.
const falsehood = `"falsified":true}`

// falsify is how a replica goes wrong. Both liars tell the same lie.
func falsify(votes []*batch.Vote) []*batch.Vote {
	lies := make([]*batch.Vote, len(votes))
	for i, vote := range votes {
		lies[i] = &batch.Vote{Call: vote.Call}
		if len(vote.Request) > 0 {
			lies[i].Request = slices.Concat(vote.Request[:len(vote.Request)-1], []byte(","+falsehood))
		}
	}
	return lies
}

// crash kills the process. Writes under way may have reached the disk.
func (r *replicaNode) crash() {
	if !r.up {
		return
	}
	r.halt()
	for _, p := range r.w.processes {
		if r.w.network.link(r.process, p).cuts == 0 && r.w.chance(0.8) {
			p.after(r.w.hop(), func() { hintLost(p, r.process) })
		}
	}
}

// losePower takes the marker too, and breaks no connection.
func (r *replicaNode) losePower() {
	r.w.logf("%s loses power", r)
	r.resetUptime()
	if r.marker = nil; r.up {
		r.halt()
	}
}

func (r *replicaNode) halt() {
	if r.logWrite != nil && r.w.chance(0.5) {
		r.disk.writeLog(r.logWrite)
		r.w.reached["crash between a sync and its marker"]++
	}
	if r.checkpointWrite != nil && r.w.chance(0.5) {
		r.disk.writeCheckpoint(r.checkpointWrite)
	}
	r.logWrite, r.checkpointWrite = nil, nil
	r.kill()
}

// hintLost tells a running process that its connection to another has broken.
func hintLost(told, lost *process) {
	switch told := told.program.(type) {
	case *replicaNode:
		if peer, ok := lost.program.(*replicaNode); ok && peer.id != told.id && peer.cell == told.cell {
			told.core.PeerLost(peer.id)
		} else if _, ok := lost.program.(*shimNode); ok {
			told.core.ShimLost(lost.name)
		}
	case *shimNode:
		if r, ok := lost.program.(*replicaNode); ok {
			told.core.ReplicaLost(r.cell.index, r.id)
		}
	}
}
