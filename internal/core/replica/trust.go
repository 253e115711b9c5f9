package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/wire"
)

// trust guards Raft against a disk that is empty or old, and so has forgotten
// votes and acknowledgments.
//
// A replica starts suspect, unless its marker proves the disk current. A suspect
// follows the leader but counts for nothing. It is trusted once it has applied
// a proposal of its own incarnation: that entry is later than all it can have forgotten.
//
// With too few trusted replicas to commit that entry, a suspect asks all four
// peers how far they have got, and from then on counts as if it had promised that
// much itself: its floor.
type trust struct {
	trusted   bool
	inherited *wire.Marker
	rejoinAt  time.Duration
	// loss is empty unless the disk is known not to be current.
	loss string
	// unmarked says that it started with no marker, and has not been trusted since.
	unmarked bool
	// trustedOn is the machine on which a suspect's disk was last trusted, or zero.
	trustedOn uint64
	// claim must stand before it proposes anything: see life.go.
	claim claim

	// round numbers the probes. It is zero once trusted.
	round            uint64
	answered         [Size + 1]bool
	current, earlier floor
	// floor is nil until the suspect may count.
	floor *floor
}

type floor struct {
	term uint64
	log  entryID
}

func (f floor) join(other floor) floor {
	if f.log.before(other.log) {
		f.log = other.log
	}
	f.term = max(f.term, other.term)
	return f
}

func newTrust(saved Saved) trust {
	if saved.matchesMarker() {
		return trust{trusted: true, inherited: saved.Marker}
	}
	return trust{round: 1, loss: saved.Loss(), unmarked: saved.Marker == nil, trustedOn: saved.Head.GetMachine()}
}

func (r *Replica) becomeTrusted() {
	if !r.trust.trusted {
		r.trust = trust{trusted: true}
		r.log.dirty = true // The next sync leaves a marker.
		r.heartbeatAt = r.now
	}
}

// askToRejoin makes an empty proposal, tagged with this incarnation. Applying it proves
// that the replica has caught up, and is part of a cell that is running.
func (r *Replica) askToRejoin() {
	if !r.joined && (r.trust.trusted || r.trust.claim.stands) && r.status.Lead != raft.None && r.now >= r.trust.rejoinAt {
		r.trust.rejoinAt = r.now + TickInterval
		r.sendProposal(r.newProposal(nil))
	}
}

// informSuspects tells suspects what is committed, while the leader has no new entry to
// say it with. They can't take that from a heartbeat.
func (r *Replica) informSuspects() {
	for id, peer := range r.heard() {
		if !peer.heartbeat.Trusted && peer.decided.GetIndex() < r.status.GetCommit() && r.node.Matches()[id] == r.log.last().index {
			r.node.ForceAppend(id)
		}
	}
}

// takeProbeAnswer works toward a floor, which takes two whole rounds.
//
// One is not enough. We ask A, who lacks entry e. A then acknowledges e, and the
// leader commits it with its own copy and the acknowledgment that we have
// forgotten. The leader loses its disk, and only then do we ask it. No answer
// has e. But whatever a lost leader committed, it did so before it answered the
// first round, so the second finds it.
func (r *Replica) takeProbeAnswer(id uint64, heartbeat *wire.Heartbeat) {
	t := &r.trust
	if t.trusted || !r.takeRepeat(id, heartbeat) || heartbeat.AnswersProbe != t.round {
		return
	}
	t.answered[id] = true
	t.current = t.current.join(floor{heartbeat.Term, entryID{heartbeat.LastTerm, heartbeat.LastIndex}})
	trustedPeers := 0
	for id, peer := range r.others() {
		if !t.answered[id] {
			return
		}
		if peer.heartbeat.GetTrusted() {
			trustedPeers++
		}
	}

	found := t.current.join(t.earlier)
	if t.floor != nil {
		// The best log may since have been lost with its disk, uncommitted. Any two
		// rounds give a safe floor, so keep the newest or nobody could be elected.
		t.floor.log = found.log
	} else if t.round >= 2 && trustedPeers < quorum && r.AwaitedSpares() == nil {
		t.floor = &found
		r.node.AdoptTerm(id, found.term)
	}
	t.round++
	t.answered, t.earlier, t.current = [Size + 1]bool{}, t.current, floor{}
	if t.round == 2 {
		r.heartbeatAt = r.now
	}
}

func (t *trust) mayCampaign(last entryID) bool {
	return t.trusted || t.floor != nil && !last.before(t.floor.log)
}

func (t *trust) mayVoteFor(m *raftpb.Message) bool {
	if !t.mayCampaign(entryID{m.GetLogTerm(), m.GetIndex()}) {
		return false
	}
	// We may already have voted in any term up to the floor's.
	return t.trusted || m.GetType() == raftpb.MsgPreVote || m.GetTerm() > t.floor.term
}

// limitAck reports whether a response may be sent. A suspect acknowledges only
// what is committed already, which lets it catch up and can commit nothing.
func (t *trust) limitAck(m *raftpb.Message, status raft.BasicStatus) bool {
	if t.trusted || m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return true
	}
	if m.GetTerm() != status.GetTerm() {
		return false
	}
	if t.floor == nil {
		m.Index = new(min(m.GetIndex(), status.GetCommit()))
	}
	return true
}
