package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/etcdraft"
	"larchfield.example/unidose/internal/core/invariant"
)

// stepPeer gives Raft a peer's message, unless this replica must not heed it.
func (r *Replica) stepPeer(m *raftpb.Message, forThisIncarnation bool) {
	if !etcdraft.Defuse(m, r.log.last().index) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		r.hearLeader(m)
		if r.logIsFull() {
			return
		}
	case raftpb.MsgHeartbeat:
		r.hearLeader(m)
		// This commit index rests on what the leader remembers of our log, which a suspect
		// may have lost, or another machine may have had. The one in an append is checked against the log.
		if !r.trust.trusted || !forThisIncarnation {
			m.Commit = nil
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.noteCandidate(m)
		if !r.trust.mayVoteFor(m) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !r.trust.trusted {
			return
		}
	case raftpb.MsgPreVoteResp:
		if r.yieldsElection() && !m.GetReject() {
			return
		}
	case raftpb.MsgVoteResp:
		// An earlier incarnation may have stood in the same term, and we have forgotten it.
		if !forThisIncarnation {
			return
		}
	case raftpb.MsgAppResp:
		// It must not count without the list of lives that came with it.
		if !forThisIncarnation {
			return
		}
		if m.GetReject() {
			r.node.ForgetLostMatch(m)
		}
	}
	r.step(m)
}

func (r *Replica) step(m *raftpb.Message) {
	_ = r.node.Step(m) // An error only says that Raft dropped the message.
}

// drainRaft takes all that Raft has to say.
func (r *Replica) drainRaft() {
	for r.node.HasReady() {
		messages := r.node.Ready().Messages
		r.notice(r.node.BasicStatus())
		for _, m := range messages {
			r.route(m)
		}
		l := r.log
		if l.dirty {
			continue
		}
		// Nothing new needs syncing, so these wait at most for the write under way.
		held := l.held
		l.held = nil
		if l.writing != nil {
			l.writing.held = append(l.writing.held, held...)
		} else {
			r.release(held)
		}
	}
}

func (r *Replica) route(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend:
		r.store(m)
	case raftpb.MsgStorageApply:
		// The engine doesn't wait for this, which comes only after our own sync.
		// It follows the commit index, so one slow disk delays nobody.
		r.release(m.Responses)
	case raftpb.MsgSnap:
		r.sendSnapshot(m.GetTo())
	default:
		if etcdraft.MustAwaitSync(m) {
			r.log.held = append(r.log.held, m)
		} else {
			r.sendRaft(m)
		}
	}
}

func (r *Replica) store(m *raftpb.Message) {
	l := r.log
	if m.Term != nil && (m.GetTerm() != l.term || m.GetVote() != l.vote) {
		invariant.Assert(m.GetTerm() > l.term || m.GetTerm() == l.term && l.vote == raft.None, "a term only rises, and has one vote")
		l.term, l.vote, l.dirty = m.GetTerm(), m.GetVote(), true
	}
	if metadata := m.GetSnapshot().GetMetadata(); metadata != nil {
		l.saved = entryID{metadata.GetTerm(), metadata.GetIndex()}
		l.restart(l.saved)
	}
	invariant.Assert(len(m.Entries) == 0 || m.Entries[0].GetIndex() > r.applier.index, "an entry that is applied is never replaced")
	l.append(m.Entries)
	r.noteStored(m.Entries)
	for _, response := range m.Responses {
		if r.trust.limitAck(response, r.status) {
			l.held = append(l.held, response)
		}
	}
}

// release delivers messages that were held for a sync, which is now done.
func (r *Replica) release(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetTo() == r.ID {
			r.step(m)
		} else {
			r.sendRaft(m)
		}
	}
}

func (r *Replica) sendRaft(m *raftpb.Message) {
	peer := &r.peers[m.GetTo()]
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
		// Raft acknowledges even the news of a commit, which would be a third of all
		// messages. An ack is repeated only once it may have been lost.
		ack := entryID{m.GetTerm(), m.GetIndex()}
		if ack == peer.acked && r.now < peer.ackedAt+r.heartbeatInterval() {
			return
		}
		peer.acked, peer.ackedAt = ack, r.now
	}
	if n := len(peer.raft); n > 0 && supersedes(m, peer.raft[n-1]) {
		peer.raft = peer.raft[:n-1]
	}
	peer.raft = append(peer.raft, m)
}

// supersedes reports whether m says all that the message before it does.
func supersedes(m, before *raftpb.Message) bool {
	if m.GetType() != before.GetType() || m.GetTerm() != before.GetTerm() || m.GetIndex() < before.GetIndex() {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		return len(before.Entries) == 0
	case raftpb.MsgAppResp:
		return !m.GetReject() && !before.GetReject()
	}
	return false
}

// encodeRaft's result lasts only as long as the effects do.
func (e *Effects) encodeRaft(m *raftpb.Message) []byte {
	start := len(e.encoded)
	encoded, err := proto.MarshalOptions{}.MarshalAppend(e.encoded, m)
	must(err)
	e.encoded = encoded
	return slices.Clip(encoded[start:])
}
