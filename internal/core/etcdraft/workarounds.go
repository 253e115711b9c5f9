package etcdraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Tick does nothing unless the node leads.
//
// A follower's ticks would run the library's election timer. That timer draws on
// crypto/rand, so a simulator could not replay it, and it can't be hurried when the
// leader is known to be dead. The caller keeps a timer of its own, and calls Campaign.
//
// A follower that never ticks believes for ever that it has just heard its leader, and
// so refuses every candidate. The caller must end that with ForgetLeader.
func (n Node) Tick() {
	if n.BasicStatus().RaftState == raft.StateLeader {
		n.RawNode.Tick()
	}
}

// Beat has a leader send its heartbeats, with no tick toward its check of the quorum.
//
// The library has no call for that, and takes the request only in the name of one of its own threads.
func (n Node) Beat() {
	_ = n.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalApplyThread)})
}

// StepDown makes a leader a follower in the same term, with no leader.
//
// The library has no call for that, but steps down at a check that finds no majority to have
// answered since the check before. So we ask for two at once. It takes such a request only
// in the name of one of its own threads.
func (n Node) StepDown() {
	for range 2 {
		_ = n.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalApplyThread)})
	}
}

// ForgetLostMatch must see each rejected append before Step does. It helps a follower
// that has lost entries which it once acknowledged.
//
// A leader never lowers what it has recorded for a follower, so it would never send
// those entries again. To reset the record, we remove the follower from this node's own
// configuration and add it back at once, without going through the log. That changes
// nothing else, because a majority of four is three too. It has to be two changes: a
// single one would enter a joint configuration, which keeps the record.
func (n Node) ForgetLostMatch(rejection *raftpb.Message) {
	if status := n.BasicStatus(); status.RaftState != raft.StateLeader || rejection.GetTerm() != status.GetTerm() {
		return
	}
	id := rejection.GetFrom()
	if match := n.Matches()[id]; match > 0 && rejection.GetIndex() <= match {
		n.forgetMatch(id)
	}
}

func (n Node) forgetMatch(id uint64) {
	n.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
	n.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
}

// ForgetPromises keeps a peer's vote and acknowledgments from counting toward anything that is not
// yet decided. The library never takes one back. So a leader forgets the peer's match, and a
// candidate withdraws.
func (n Node) ForgetPromises(peer uint64) {
	if status := n.BasicStatus(); status.RaftState == raft.StateLeader && n.Matches()[peer] > status.GetCommit() {
		n.forgetMatch(peer)
	}
	n.Withdraw()
}

// Withdraw makes a candidate a follower in the same term, with no leader.
//
// The library has no call for that, but gives way to any heartbeat of its term. So we forge
// one, and forget its sender. The answer that it gets does no harm.
func (n Node) Withdraw() {
	if status := n.BasicStatus(); status.RaftState == raft.StateCandidate || status.RaftState == raft.StatePreCandidate {
		_ = n.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(status.ID%Size + 1), To: &status.ID, Term: new(status.GetTerm())})
		_ = n.ForgetLeader()
	}
}

// AdoptTerm raises the node's term to one that a peer is known to have reached, so that
// it ignores the leaders of earlier terms.
//
// The library has no call for that, but adopts the term of any message. So we forge the
// most harmless one, the answer to a heartbeat, which a follower otherwise ignores.
func (n Node) AdoptTerm(peer, term uint64) {
	if status := n.BasicStatus(); term > status.GetTerm() {
		_ = n.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &peer, To: &status.ID, Term: &term})
	}
}

// OfferSnapshot tells the node that a snapshot has arrived from the leader of that term.
// If the node wants it, its next MsgStorageAppend has it.
//
// The library would have the whole state travel in its MsgSnap. Ours is gigabytes of
// files, which go over a connection of their own. So the sender drops the MsgSnap, and
// the receiver forges another for the checkpoint that it finds in the files. That may
// be a later one than the leader's library meant to send.
func (n Node) OfferSnapshot(leader, term uint64, snapshot *raftpb.Snapshot) {
	// The library takes a message with no term for a local one, and does not check its age.
	_ = n.Step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &leader, To: new(n.BasicStatus().ID), Term: new(max(1, term)), Snapshot: snapshot,
	})
}

// ForceAppend makes a leader send an append to a follower that lacks no entry, once that
// follower next answers a heartbeat. It is how a follower that can't believe the commit
// index in a heartbeat learns it while the log is idle.
//
// The library sends an empty append only to a follower that it is probing, and probes
// one that is reported to be unreachable.
func (n Node) ForceAppend(follower uint64) { n.ReportUnreachable(follower) }

// LearnCommit tells a follower, whose log ends at that term and index, that a majority
// has synced its leader's entries up to commit. It does nothing if the follower has no leader.
//
// The library takes a commit index only from a leader. So we forge the commit notice that the
// leader would send: an append with no entries. The node acknowledges it as it would that one.
func (n Node) LearnCommit(commit, lastTerm, lastIndex uint64) {
	if status := n.BasicStatus(); status.RaftState == raft.StateFollower && status.Lead != raft.None {
		_ = n.Step(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &status.Lead, To: &status.ID, Term: new(status.GetTerm()),
			LogTerm: &lastTerm, Index: &lastIndex, Commit: &commit,
		})
	}
}

// Extend adds entries to the log of a node that has no leader, and whose log ends at that term and index.
// It does nothing if any is of a later term than the node's.
//
// The library takes entries only from a leader. So we forge an append that commits nothing, and forget its sender. That
// is the node itself, so the acknowledgment reaches no leader of this term.
func (n Node) Extend(lastTerm, lastIndex uint64, entries []*raftpb.Entry) {
	status := n.BasicStatus()
	if status.Lead != raft.None || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return e.GetTerm() > status.GetTerm() }) {
		return
	}
	_ = n.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &status.ID, To: &status.ID, Term: new(status.GetTerm()),
		LogTerm: &lastTerm, Index: &lastIndex, Entries: entries,
	})
	_ = n.ForgetLeader()
}

// MustAwaitSync reports whether a message that the library says may be sent at once has
// to wait until the write in the same Ready is synced.
//
// The library lets a candidate ask for votes before its own term is on its disk. After
// a crash it could then stand in the same term again, with a shorter log, and count the
// votes that were given to the longer one.
func MustAwaitSync(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgVote }

// Defuse reports whether a peer's message may be given to Step, by a node whose log ends
// at that index. It removes from the message what would do harm.
//
// The library trusts its peers. It panics on a commit index beyond its log, which an
// honest leader sends to a follower that has lost its disk. It also panics on, or
// believes, several things that only a broken peer would send.
func Defuse(m *raftpb.Message, lastIndex uint64) bool {
	switch m.GetType() {
	case raftpb.MsgApp:
		for i, entry := range m.Entries {
			if entry.GetIndex() != m.GetIndex()+1+uint64(i) || entry.GetType() != raftpb.EntryNormal {
				return false
			}
		}
	case raftpb.MsgAppResp:
		return m.GetReject() || m.GetIndex() <= lastIndex
	case raftpb.MsgHeartbeat:
		if m.GetCommit() > lastIndex {
			m.Commit = nil
		}
	case raftpb.MsgHeartbeatResp:
		m.Context = nil // It would confirm a ReadIndex request, and we make none.
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
	default:
		return false
	}
	return true
}
