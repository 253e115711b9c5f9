package replica_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// growLog puts that many bytes into the log.
func (c *cell) growLog(leader uint64, bytes int) {
	const orderBytes = 64 << 10
	for range bytes / orderBytes {
		admit := &wire.Admit{Tenant: "h1", Id: "o1", Request: make([]byte, orderBytes)}
		c.replicas[leader].Submit(replica.TaskRequest(admit))
		c.run(30 * time.Millisecond)
	}
}

// silence drops the messages that the filter picks.
func (c *cell) silence(picks func(from, to uint64) bool) {
	c.garble = func(from uint64, message *wire.PeerMessage) {
		for to, r := range c.replicas {
			if r != nil && r.Incarnation == message.ForIncarnation && picks(from, uint64(to)) {
				*message = wire.PeerMessage{Incarnation: message.Incarnation}
			}
		}
	}
}

// newCellSendingASnapshot has a leader that has asked for one.
func newCellSendingASnapshot(t *testing.T) (c *cell, leader uint64) {
	c = newCell(t)
	leader = c.leaderID()
	away := leader%replica.Size + 1
	c.silence(func(from, to uint64) bool { return from == away || to == away })
	c.growLog(leader, 2<<20)
	c.run(2 * time.Second)
	c.garble = nil
	if c.run(time.Second); len(c.snapshots) != 1 {
		t.Fatalf("%d snapshots were asked for", len(c.snapshots))
	}
	return c, leader
}

func TestTheFailureOfAnEarlierSnapshotDoesNotStartAThird(t *testing.T) {
	c, leader := newCellSendingASnapshot(t)
	c.silence(func(_, _ uint64) bool { return true })
	c.run(2 * time.Second)
	// Nobody hears another candidate, so the same leader is elected again.
	c.silence(func(from, to uint64) bool { return from != leader && to != leader })
	for began := c.now; len(c.snapshots) < 2; c.run(10 * time.Millisecond) {
		if c.now > began+10*time.Second {
			t.Fatal("no second snapshot was asked for")
		}
	}
	c.garble = nil

	c.replicas[leader].SnapshotSent(c.snapshots[0], false)
	if c.run(time.Second); len(c.snapshots) != 2 {
		t.Fatal("a third snapshot would break off the second")
	}
	c.replicas[leader].SnapshotSent(c.snapshots[1], false)
	if c.run(time.Second); len(c.snapshots) != 3 {
		t.Error("the latest snapshot failed, and is not tried again")
	}
}

func TestALeaderThatIsOutvotedDuringASnapshotDoesNotStandByIt(t *testing.T) {
	c, leader := newCellSendingASnapshot(t)
	if !c.replicas[leader].StandsBySnapshot() {
		t.Fatal("nobody contradicts it")
	}
	down := (leader+1)%replica.Size + 1
	c.silence(func(from, to uint64) bool { return from == down || to == down })
	c.replicas[leader].Engine().Settings().WindowMs /= 2
	c.run(2 * time.Second)
	if c.stopped[leader] != nil || c.replicas[leader].StandsBySnapshot() {
		t.Errorf("it must go on, and not stand by its state: %v", c.stopped[leader])
	}
}

func TestTheLogThatIsKeptForAPeerIsBoundedAndNeverStopsTheCell(t *testing.T) {
	c, leader := newCellSendingASnapshot(t)
	c.unverified = true
	needed := c.replicas[leader].Status().Applied
	expectKept := func(want bool) {
		t.Helper()
		c.run(2 * time.Second)
		if status, base := c.replicas[leader].Status(), c.heads[leader].BaseIndex; base <= needed != want || !status.Serving || status.Leader != leader {
			t.Fatalf("its log follows entry %d, the snapshot is of %d at the latest, and it has %+v", base, needed, status)
		}
	}
	c.growLog(leader, 180<<20)
	expectKept(true)
	c.expectFollowersKeep(leader, needed, true)
	c.growLog(leader, 20<<20)
	expectKept(false)
	c.expectFollowersKeep(leader, needed, false)

	c.replicas[leader].SnapshotSent(c.snapshots[0], false)
	c.run(2 * time.Second)
	if head := c.heads[leader]; head.LastIndex-head.BaseIndex > 100 {
		t.Errorf("it keeps entries that the next snapshot will cover: %v", head)
	}
}

// expectFollowersKeep checks the followers that are in touch and up to date.
func (c *cell) expectFollowersKeep(leader, after uint64, want bool) {
	c.t.Helper()
	c.run(2 * time.Second)
	for id := uint64(1); id <= replica.Size; id++ {
		if id == leader || id == leader%replica.Size+1 {
			continue
		}
		if status, base := c.replicas[id].Status(), c.heads[id].BaseIndex; base <= after != want || !status.Serving {
			c.t.Fatalf("the log of replica %d follows entry %d, a snapshot is of %d at the latest, and it has %+v", id, base, after, status)
		}
	}
}

func TestFollowersKeepTheLogForAPeersSnapshotOnlyWhileTheirLeaderDoes(t *testing.T) {
	c, leader := newCellSendingASnapshot(t)
	needed := c.replicas[leader].Status().Applied
	c.growLog(leader, 4<<20)
	c.expectFollowersKeep(leader, needed, true)

	c.silence(func(from, to uint64) bool { return from == c.snapshots[0].To || to == c.snapshots[0].To })
	c.replicas[leader].SnapshotSent(c.snapshots[0], false)
	c.expectFollowersKeep(leader, needed, false)
}

func TestNoLogIsKeptFromBeforeASnapshotChoosesItsCheckpoint(t *testing.T) {
	t.Parallel()
	c, leader := newCellSendingASnapshot(t)
	begun := c.replicas[leader].Status().Applied
	c.growLog(leader, 2<<20)
	c.run(2 * time.Second)
	c.replicas[leader].SnapshotPostponed(c.snapshots[0])
	chosen := c.replicas[leader].Status().Applied
	c.growLog(leader, 2<<20)
	c.expectFollowersKeep(leader, begun, false)
	c.expectFollowersKeep(leader, chosen, true)
}

func TestFollowersKeepTheLogThatFollowsTheirLeadersCheckpoint(t *testing.T) {
	c := newCell(t)
	leader := c.leaderID()
	c.noCheckpoints[leader] = true
	needed := c.replicas[leader].Status().Applied
	c.growLog(leader, 2<<20)
	c.expectFollowersKeep(leader, needed, true)
}

func TestALongLogIsKeptOnlyForAPeerThatLacksItAndMayReturn(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	for _, r := range c.replicas[1:] {
		r.KeepLogBytes = 512 << 20
	}
	leader := c.leaderID()
	away := leader%replica.Size + 1
	growsWhole := func() bool {
		from := c.replicas[leader].Status().Applied
		c.growLog(leader, 26<<20)
		c.run(2 * time.Second)
		return c.heads[leader].BaseIndex <= from
	}
	if growsWhole() {
		t.Error("it is kept though every peer has it")
	}
	c.silence(func(from, to uint64) bool { return from == away || to == away })
	if !growsWhole() {
		t.Error("it is not kept for a peer that has just gone")
	}
	kept := c.heads[leader].BaseIndex
	if c.run(30 * time.Second); c.heads[leader].BaseIndex == kept {
		t.Error("it is kept for a peer that has long been gone")
	}
}

func TestASnapshotThatRanOutOfPatienceIsFollowedByOneWithMore(t *testing.T) {
	c, leader := newCellSendingASnapshot(t)
	fail := func(after time.Duration) time.Duration {
		c.run(after)
		c.replicas[leader].SnapshotSent(c.snapshots[len(c.snapshots)-1], false)
		c.run(time.Second)
		return c.snapshots[len(c.snapshots)-1].Patience
	}
	first := c.snapshots[0].Patience
	if got := fail(time.Second); got != first {
		t.Errorf("a quick failure changed the patience from %v to %v", first, got)
	}
	if got := fail(first); got <= first {
		t.Errorf("after %v were not enough, it waits for %v", first, got)
	}
}
