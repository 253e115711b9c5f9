package etcdraft

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Where it can, a test first shows the library's behaviour without the workaround. If
// that half fails after an upgrade, the workaround may no longer be needed.

func TestOnlyTheCallerStartsElections(t *testing.T) {
	g := newGroup(t)
	g.cut[1] = true
	for range 10 * quorumTicks {
		g.nodes[2].Tick()
		g.settle()
	}
	if state := g.status(2).RaftState; state != raft.StateFollower {
		t.Fatalf("a follower became %v by itself", state)
	}

	g.must(g.nodes[2].Campaign())
	g.settle()
	if g.status(2).RaftState == raft.StateLeader {
		t.Fatal("followers that had not forgotten their leader elected another")
	}

	g.must(g.nodes[3].ForgetLeader())
	g.must(g.nodes[4].ForgetLeader())
	g.must(g.nodes[2].Campaign())
	g.settle()
	if g.status(2).RaftState != raft.StateLeader {
		t.Fatal("followers that had forgotten their leader did not elect another")
	}
}

func TestALeaderThatIsCutOffStepsDownAtAFixedTick(t *testing.T) {
	for range 20 { // The library's random timeout must play no part.
		g := newGroup(t)
		g.cut[1] = true
		ticks := 0
		for ; g.status(1).RaftState == raft.StateLeader && ticks < 10*quorumTicks; ticks++ {
			g.heartbeat()
		}
		if ticks != 2*quorumTicks {
			t.Fatalf("it stepped down after %d ticks", ticks)
		}
	}
}

func TestABeatSendsHeartbeatsAndDeposesNoLeader(t *testing.T) {
	g, heartbeats := newGroup(t), 0
	g.inspect = func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgHeartbeat {
			heartbeats++
		}
		return false
	}
	const beats = 10 * quorumTicks
	for range beats {
		g.nodes[1].Beat()
		g.settle()
	}
	if state := g.status(1).RaftState; state != raft.StateLeader || heartbeats != beats*(Size-1) {
		t.Fatalf("it sent %d heartbeats, and is %v", heartbeats, state)
	}
}

func TestAnAcknowledgmentCountsUntilItIsForgotten(t *testing.T) {
	for forget, want := range map[bool]uint64{false: 5, true: 4} {
		g := newGroup(t)
		g.cut[3], g.cut[4], g.cut[5] = true, true, true
		g.propose()
		if g.cut[2], g.cut[3] = true, false; forget {
			g.nodes[1].ForgetPromises(2)
		}
		g.heartbeat()
		g.heartbeat()
		g.wantCommit(want, 1)
	}
}

func TestAVoteCountsUntilItIsForgotten(t *testing.T) {
	for _, forget := range []bool{false, true} {
		g := newGroup(t)
		g.cut[1], g.cut[5] = true, true
		var lastVote *raftpb.Message
		g.inspect = func(m *raftpb.Message) bool {
			if m.GetType() == raftpb.MsgVoteResp && m.GetFrom() == 4 {
				lastVote = m
			}
			return m != lastVote
		}
		g.must(g.nodes[3].ForgetLeader())
		g.must(g.nodes[4].ForgetLeader())
		g.must(g.nodes[2].Campaign())
		if g.settle(); forget {
			g.nodes[2].ForgetPromises(3)
		}
		g.must(g.nodes[2].Step(lastVote))
		if status := g.status(2); (status.RaftState == raft.StateLeader) == forget || forget && status.Lead != raft.None {
			t.Errorf("with the first vote forgotten: %v, the candidate has %+v", forget, status)
		}
	}
}

func TestAWipedFollowerCatchesUpOnlyOnceItsMatchIsForgotten(t *testing.T) {
	g := newGroup(t)
	g.wipe(5)
	forget := false
	g.inspect = func(m *raftpb.Message) bool {
		if forget && m.GetType() == raftpb.MsgAppResp && m.GetReject() {
			g.nodes[1].ForgetLostMatch(m)
		}
		return Defuse(m, g.last(m.GetTo()))
	}
	g.propose()
	g.heartbeat()
	if g.last(5) != 0 {
		t.Fatal("the library sent acknowledged entries again by itself")
	}

	forget = true
	g.heartbeat()
	g.heartbeat()
	g.wantCommit(5, 1, 5)
	if status := g.nodes[1].Status(); len(status.Config.Voters[0]) != Size || len(status.Config.Voters[1]) != 0 || g.last(1) != 5 {
		t.Fatalf("it left the configuration %v, and %d entries", status.Config, g.last(1))
	}
}

func TestForgettingAMatchCommitsNothingThatOnlyTwoHave(t *testing.T) {
	g := newGroup(t)
	g.cut = [...]bool{3: true, true, true}
	g.propose()
	g.nodes[1].ForgetLostMatch(&raftpb.Message{From: new(uint64(5)), Term: new(g.status(1).GetTerm())})
	g.settle()
	if matches := g.nodes[1].Matches(); matches != [...]uint64{1: 5, 5, 4, 4, 0} {
		t.Fatalf("the matches are %v", matches)
	}
	g.wantCommit(4, 1, 2)
}

func TestAnAdoptedTermIsStoredAndShutsOutTheOldLeader(t *testing.T) {
	g := newGroup(t)
	g.nodes[5].AdoptTerm(2, 9)
	messages := g.nodes[5].Ready().Messages
	if len(messages) != 1 || messages[0].GetType() != raftpb.MsgStorageAppend || messages[0].GetTerm() != 9 || messages[0].GetVote() != raft.None {
		t.Fatalf("want only a write of term 9 with no vote, got %v", messages)
	}
	g.nodes[5].AdoptTerm(2, 3)
	g.propose()
	if status := g.status(5); status.GetTerm() != 9 || status.Lead != raft.None || g.last(5) != 4 {
		t.Fatalf("it has %d entries, and %+v", g.last(5), status)
	}
}

func TestASnapshotThatTravelledApartIsTakenEvenIfItIsLaterThanTheLeaderMeant(t *testing.T) {
	g := newGroup(t)
	g.cut[5] = true
	for range 3 {
		g.propose()
	}
	_, err := g.disks[1].CreateSnapshot(6, Members(), nil)
	g.must(err)
	g.must(g.disks[1].Compact(6))
	asked := false
	g.cut[5], g.inspect = false, func(m *raftpb.Message) bool {
		asked = asked || m.GetType() == raftpb.MsgSnap
		return Defuse(m, g.last(m.GetTo()))
	}
	g.heartbeat()
	if !asked || g.last(5) != 4 {
		t.Fatalf("a snapshot was asked for: %v; the follower has %d entries", asked, g.last(5))
	}

	term := g.status(1).GetTerm()
	g.nodes[5].OfferSnapshot(1, term, SnapshotAt(term, 7))
	g.nodes[1].ReportSnapshot(5, raft.SnapshotFinish)
	g.settle()
	g.wantCommit(7, 5)
	g.propose()
	g.heartbeat()
	g.wantCommit(8, 5)
}

func TestAStaleSnapshotIsNotTaken(t *testing.T) {
	for name, offer := range map[string]struct{ term, index uint64 }{
		"from an earlier term": {1, 50}, "with no term": {0, 50}, "of what is committed": {2, 3},
	} {
		g := newGroup(t)
		g.nodes[5].AdoptTerm(2, 2)
		g.nodes[5].OfferSnapshot(1, offer.term, SnapshotAt(1, offer.index))
		g.settle()
		if first, _ := g.disks[5].FirstIndex(); first != 1 {
			t.Errorf("a snapshot %s was taken", name)
		}
	}
}

func TestAnIdleLeaderSendsAnAppendOnlyWhenForced(t *testing.T) {
	g := newGroup(t)
	var commits []uint64
	g.inspect = func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgApp && m.GetTo() == 5 {
			commits = append(commits, m.GetCommit())
		}
		return true
	}
	if g.heartbeat(); len(commits) > 0 {
		t.Fatal("the library sent an append by itself")
	}
	g.nodes[1].ForceAppend(5)
	if g.heartbeat(); !slices.Contains(commits, 4) {
		t.Fatalf("the appends had the commit indexes %v", commits)
	}
}

func TestTheLibraryAsksForVotesBeforeItsTermIsSynced(t *testing.T) {
	g := newGroup(t)
	_ = g.nodes[2].Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(1))})
	requests, writes := 0, 0
	for _, m := range g.nodes[2].Ready().Messages {
		switch {
		case MustAwaitSync(m):
			requests++
		case m.GetType() == raftpb.MsgStorageAppend && m.GetTerm() == 2 && m.GetVote() == 2:
			writes++
		default:
			t.Errorf("a candidate also sent %v", m)
		}
	}
	if requests != Size-1 || writes != 1 {
		t.Fatalf("one Ready has %d requests and %d writes", requests, writes)
	}
}

func TestTheCommitIndexDoesNotWaitForTheNodesOwnDisk(t *testing.T) {
	for _, id := range []uint64{1, 2} {
		g := newGroup(t)
		g.stuck[id] = true
		g.propose()
		g.wantCommit(5, id)
		if applied := g.status(id).Applied; applied != 4 {
			t.Errorf("node %d counts entry %d as applied", id, applied)
		}
	}
}

// A replica that is not trusted lowers the index in its acknowledgments.
func TestAnAcknowledgmentCountsOnlyAsFarAsItsIndex(t *testing.T) {
	g := newGroup(t)
	g.inspect = func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgAppResp && m.GetFrom() > 2 {
			m.Index = new(min(m.GetIndex(), 4))
		}
		return true
	}
	g.propose()
	g.heartbeat()
	g.wantCommit(4, 1, 2, 3)
}

func TestWhatWouldPanicTheLibraryIsDefused(t *testing.T) {
	one, four, far := new(uint64(1)), new(uint64(4)), new(uint64(99))
	for name, c := range map[string]struct {
		from, to uint64
		message  *raftpb.Message
	}{
		"a commit index beyond the log": {1, 2, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Commit: far}},
		"entries out of place": {1, 2, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Index: four, LogTerm: one, Entries: []*raftpb.Entry{{Index: far, Term: one}},
		}},
		"an answer to a read that nobody made": {2, 1, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Context: []byte{1}}},
		"an empty proposal":                    {2, 1, &raftpb.Message{Type: raftpb.MsgProp.Enum()}},
	} {
		for _, defused := range []bool{false, true} {
			g, m := newGroup(t), proto.CloneOf(c.message)
			m.From, m.To, m.Term = &c.from, &c.to, one
			panicked := panics(func() {
				if !defused || Defuse(m, g.last(c.to)) {
					_ = g.nodes[c.to].Step(m)
				}
				g.propose()
			})
			if panicked == defused {
				t.Errorf("%s, defused: %v, panicked: %v", name, defused, panicked)
			}
		}
	}
}

func TestAnAcknowledgmentBeyondTheLogWouldBeBelieved(t *testing.T) {
	g := newGroup(t)
	ack := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(1)), Index: new(uint64(99))}
	if Defuse(ack, g.last(1)) {
		t.Error("it was let through")
	}
	if !panics(func() { _ = g.nodes[1].Step(ack) }) && g.nodes[1].Matches()[2] != 99 {
		t.Error("the library ignored it by itself")
	}
}

func TestALeaderStepsDownAtOnceThoughAMajorityHasJustAnswered(t *testing.T) {
	g := newGroup(t)
	g.heartbeat()
	term := g.status(1).GetTerm()
	g.nodes[1].StepDown()
	if status := g.status(1); status.RaftState != raft.StateFollower || status.Lead != raft.None || status.GetTerm() != term {
		t.Errorf("it led in term %d, and now has %+v", term, status)
	}
}

func TestAFollowerLearnsOfACommitThatItsLeaderHasNotSeen(t *testing.T) {
	g := newGroup(t)
	g.inspect = func(m *raftpb.Message) bool { return m.GetType() != raftpb.MsgAppResp }
	g.propose()
	g.wantCommit(4, 1, 2, 3, 4, 5)

	g.nodes[2].LearnCommit(5, g.status(2).GetTerm(), 5)
	g.heartbeat()
	g.wantCommit(5, 2)
	g.wantCommit(4, 1, 3, 4, 5)
}
