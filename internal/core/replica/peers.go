package replica

import (
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/latency"
	"larchfield.example/unidose/internal/core/wire"
)

// heartbeatsPerElection is how many heartbeats in a row a peer must miss to count as gone.
// A leader is usually given up sooner: see silence.go.
const heartbeatsPerElection = 16

// catchUpBytesPerTurn is how much of the committed log ends a turn's messages to one peer.
const catchUpBytesPerTurn = 128 << 10

// A peer is what a replica knows of another, and has ready to send to it.
type peer struct {
	incarnation uint64
	// heartbeat is its latest, or nil.
	heartbeat   *wire.Heartbeat
	heartbeatAt time.Duration
	// savedIndex is its newest checkpoint on disk, as its last heartbeat said.
	savedIndex uint64
	// heardAt is when any message of its last came. gaps has the waits for its heartbeats.
	heardAt time.Duration
	gaps    latency.Peak
	echo    latency.Echo
	trips   latency.Window
	lapses  lapses
	// knowsUs says that the heartbeat was for this incarnation, and so is no older than it.
	knowsUs bool
	// uptime is nil until such a heartbeat has come. unnoted is one that has come since the last Flush.
	uptime  *uptime
	unnoted *wire.Heartbeat
	dating  peerDating
	// shunnedUntil follows an entry of its that could not be decoded.
	shunnedUntil time.Duration
	// fork is nil unless its history is not ours.
	fork *fork
	// decided is how far it has applied, and its engine's digest there.
	decided *wire.Digest
	// decidedAt says of which history that is. See digestOf.
	decidedAt logPoint

	// acked is the term and index of the last acknowledgment that it was sent.
	acked   entryID
	ackedAt time.Duration

	raft []*raftpb.Message
	out  *wire.PeerMessage
}

func (r *Replica) heartbeatInterval() time.Duration { return r.Election / heartbeatsPerElection }

// others yields every peer with its id.
func (r *Replica) others() iter.Seq2[uint64, *peer] {
	return func(yield func(uint64, *peer) bool) {
		for id := uint64(1); id <= Size; id++ {
			if id != r.ID && !yield(id, &r.peers[id]) {
				return
			}
		}
	}
}

func (r *Replica) hears(p *peer) bool {
	return p.heartbeat != nil && r.now-p.heartbeatAt <= r.timeout()
}

// heard yields the peers that have sent a heartbeat lately.
func (r *Replica) heard() iter.Seq2[uint64, *peer] {
	return func(yield func(uint64, *peer) bool) {
		for id, peer := range r.others() {
			if r.hears(peer) && !yield(id, peer) {
				return
			}
		}
	}
}

// FromPeer takes a message from the replica whose certificate has that id. The
// message is the replica's to keep, but for its Raft.
func (r *Replica) FromPeer(id uint64, message *wire.PeerMessage) {
	peer, earlier := &r.peers[id], r.isEarlierLife(id, message.Lives)
	r.vigil.Hear(id, r.now)
	if peer.incarnation != message.Incarnation {
		if earlier && r.hears(peer) && !r.showsFork(message) {
			return // It runs beside its replacement, and must not disturb that one.
		}
		r.withdrawVotes(id)
		peer.incarnation, peer.heartbeat, peer.decided = message.Incarnation, nil, nil
		peer.echo, peer.dating = latency.Echo{}, peerDating{}
	}
	if r.hasForked(peer, message) {
		return
	}
	// A peer that has not heard from us can't have said whether its list is from a lost history.
	if message.ForIncarnation == r.Incarnation {
		r.hearLives(id, message.Lives)
	}
	if earlier {
		return
	}
	peer.heardAt, peer.dating.uptimeMS, peer.dating.timely = r.now, message.UptimeMs, message.Timely
	r.hearDigests(id, message)
	if message.Decided != nil {
		peer.decided, peer.decidedAt = message.Decided, logPoint{message.Stretch, message.Index, message.Hash}
	}
	forThisIncarnation := message.ForIncarnation == r.Incarnation
	for _, encoded := range message.Raft {
		m := &raftpb.Message{}
		if proto.Unmarshal(encoded, m) == nil && m.GetFrom() == id && m.GetTo() == r.ID && m.GetTerm() != 0 && plausible(m.GetTerm()) && !r.shuns(peer, m) {
			r.stepPeer(m, forThisIncarnation)
		}
	}
	if forThisIncarnation {
		r.hearSync(id, message.Synced)
		r.takeRelayed(id, message.Relayed)
	}
	for _, proposal := range message.Proposals {
		if proposal.Replica == id && plausible(proposal.Seq) {
			r.enqueue(proposal)
		}
	}
	if heartbeat := message.Heartbeat; heartbeat != nil && plausible(max(heartbeat.Term, heartbeat.LastTerm, heartbeat.LastIndex, heartbeat.Ticks)) {
		r.noteGap(peer)
		r.noteLapse(peer)
		peer.heartbeat, peer.heartbeatAt, peer.savedIndex = heartbeat, r.now, heartbeat.SavedIndex
		peer.echo.Hear(heartbeat.StampUs, r.now)
		if trip, ok := latency.RoundTrip(heartbeat.EchoUs, r.now); ok && forThisIncarnation {
			peer.trips.Add(trip)
		}
		if peer.knowsUs = forThisIncarnation; forThisIncarnation {
			peer.unnoted = heartbeat
			r.takeProbeAnswer(id, heartbeat)
		}
		if id == r.status.Lead && !heartbeat.Leading && heartbeat.Term >= r.status.GetTerm() {
			r.loseLeader()
		}
		if id == r.status.Lead && heartbeat.Leading {
			r.followFeeds(heartbeat.NeedsAfter)
		}
	}
}

// plausible reports whether a cell can have counted that far. A term or a seq that
// is garbage would be kept for good, and the next one would wrap round to zero.
func plausible(count uint64) bool { return count < 1<<56 }

// withdrawVotes drops the unsent votes for a peer's last incarnation. Its new one may
// have forgotten that it stood, and must not count votes that it didn't ask for.
func (r *Replica) withdrawVotes(id uint64) {
	r.drainRaft()
	isVote := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgVoteResp && m.GetTo() == id }
	r.peers[id].raft = slices.DeleteFunc(r.peers[id].raft, isVote)
	r.log.held = slices.DeleteFunc(r.log.held, isVote)
	if write := r.log.writing; write != nil {
		write.held = slices.DeleteFunc(write.held, isVote)
	}
}

// PeerLost says that the connection to a peer broke. It is only a hint, but it
// lets an election start at once when a leader's process dies.
func (r *Replica) PeerLost(id uint64) {
	r.peers[id].heartbeat = nil
	r.node.ReportUnreachable(id)
	r.leader.reserves.callUp()
	if id == r.status.Lead {
		r.loseLeader()
	}
}

// heartbeat does the replica's periodic work, and tells each peer how it stands.
func (r *Replica) heartbeat() {
	majority := r.measureMajority()
	r.epochs.due = true
	r.watchEpochs()
	r.measureCost()
	r.watchCost()
	r.readyWindow()
	r.watchPreference()
	if r.leading() {
		r.tickRaft()
		r.informSuspects()
		r.handOver()
		r.chooseReserves()
	}
	if _, foreign := r.nextRun(); foreign == nil { // That is checked first, since its failure condemns no disk.
		r.compareDigests()
	}
	r.watchForks()
	r.askToRejoin()
	r.relayEntries()
	vigil := r.keepVigil()

	last, silent, shims, reach := r.log.last(), r.epochs.silent, r.linkedShims(), r.reach()
	digests, point, needsAfter := slices.Clone(r.applier.digests), r.point(), r.feedsToTell()
	barred, ready, syncs, cost := r.barredTokens(), r.ready(), encodeRange(r.syncRange()), encodeRange(r.statedCost())
	for id, peer := range r.others() {
		if peer.heartbeat.GetProbe() != 0 {
			r.forgetSyncs()
		}
		peer.outgoing().Decided = r.decided()
		peer.outgoing().Heartbeat = &wire.Heartbeat{
			ClockMs: r.clockUS / 1000, Boot: r.Boot, UptimeMs: r.uptimeMS(r.now), AfterStampUs: peer.heartbeat.GetStampUs(),
			Trusted: r.trust.trusted && !r.ousted(), Leading: r.leading(), Leaving: r.election.leaving,
			Term: r.status.GetTerm(), LastTerm: last.term, LastIndex: last.index, Ticks: r.view.ticks,
			SyncMs: uint32(r.SyncTime().Milliseconds()), SavedIndex: r.log.saved.index, NeedsAfter: needsAfter, DiskFull: r.diskFull,
			Build: r.Build, Versions: r.Rules.Versions(), Stopping: r.stopping(), Joined: r.joined, Chartered: r.chartered(), Acted: r.noteToTell(), AfterTakeover: r.afterTakeover(), Outvoted: r.outvoted(), Point: point,
			Probe: r.trust.round, AnswersProbe: peer.heartbeat.GetProbe(), RepeatsLife: r.lives.synced[id], HeardLife: r.heardLife(id), BarredTokens: barred,
			SilentEpochs: silent, Digests: digests, HearsYou: r.hears(peer), Shims: shims, Reach: reach,
			Ready: ready, StampUs: latency.Stamp(r.now), EchoUs: peer.echo.Take(r.now), Syncs: syncs, Cost: cost, Majority: majority, Flooded: r.flooded(),
			SilencesMs: vigil.SilencesMS, HeardNames: vigil.Heard, CaughtUp: vigil.CaughtUp, DiskLost: r.diskIsLost(),
		}
	}
}

func (p *peer) outgoing() *wire.PeerMessage {
	if p.out == nil {
		p.out = &wire.PeerMessage{}
	}
	return p.out
}

// addressPeers puts all that is due for a peer into one message.
func (r *Replica) addressPeers() {
	for id, peer := range r.others() {
		if r.noticeCanWait(id) || r.keptForLater(id) {
			continue
		}
		due := r.dueNow(peer.raft)
		for _, m := range peer.raft[:due] {
			out := peer.outgoing()
			out.Raft = append(out.Raft, r.effects.encodeRaft(m))
		}
		if out := peer.out; out != nil {
			out.Incarnation, out.ForIncarnation, out.Lives = r.Incarnation, peer.incarnation, r.livesToTell()
			lineage := &r.view.ancestry
			out.Stretch, out.Index, out.Hash, out.Forked = lineage.Stretch, lineage.Index, lineage.Hash(), peer.fork != nil && peer.fork.proven
			out.UptimeMs, out.Timely = r.uptimeMS(r.now), r.timelyClaim()
			r.addDigests(id, out)
			r.effects.Peers = append(r.effects.Peers, ToPeer{id, out})
		}
		peer.raft, peer.out = slices.Delete(peer.raft, 0, due), nil
	}
}

// dueNow says how many of the messages for a peer go in this turn. When a follower returns, Raft
// hands over all that it has missed at once. To encode and send that in one turn would hold up every
// task, for long enough to cost the lead. Entries that await their commit count for nothing here.
func (r *Replica) dueNow(queue []*raftpb.Message) (due int) {
	for bytes := 0; due < len(queue) && bytes < catchUpBytesPerTurn; due++ {
		if entries := queue[due].Entries; r.leading() && len(entries) > 0 && entries[len(entries)-1].GetIndex() <= r.status.GetCommit() {
			bytes += sizeOf(entries)
		}
	}
	return due
}
