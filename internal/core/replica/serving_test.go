package replica_test

import (
	"errors"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAReplicaWhoseDiskCrawlsSendsClientsElsewhereUntilItRecovers(t *testing.T) {
	t.Parallel()
	for id := uint64(1); id <= replica.Size; id++ {
		c := newCell(t)
		c.stuck[id] = true
		c.run(800 * time.Millisecond)
		for other := uint64(1); other <= replica.Size; other++ {
			if status := c.replicas[other].Status(); status.Serving == (other == id) || status.Crawling != (other == id) {
				t.Errorf("with the disk of %d stuck, replica %d has %+v", id, other, status)
			}
		}
		c.stuck[id] = false
		c.run(3 * time.Second)
		c.wantServing()
	}
}

func TestAStallOfEveryDiskSendsNobodyAway(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.stuck = [...]bool{1: true, true, true, true, true}
	c.run(700 * time.Millisecond)
	for id := uint64(1); id <= replica.Size; id++ {
		c.stuck[id] = false
		c.run(20 * time.Millisecond)
		c.wantServing()
	}
}

func TestDisksThatAreAllSlowForLongSendNobodyAway(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{450 * time.Millisecond, 600 * time.Millisecond, time.Second} {
		c := newCell(t)
		for range 20 {
			c.stuck = [...]bool{1: true, true, true, true, true}
			c.run(sync)
			c.stuck = [replica.Size + 1]bool{}
			c.run(10 * time.Millisecond)
			for id, r := range c.replicas[1:] {
				if r.Status().Crawling {
					t.Fatalf("with every sync taking %v, replica %d crawls", sync, id+1)
				}
			}
		}
	}
}

func TestSlownessThatGoesRoundLeavesThreeReplicasServing(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	for turn := range uint64(20) {
		c.stuck = [replica.Size + 1]bool{}
		c.stuck[1+turn%replica.Size] = true
		c.run(650 * time.Millisecond)
		serving := 0
		for _, r := range c.replicas[1:] {
			if r.Status().Serving {
				serving++
			}
		}
		if serving < 3 {
			t.Fatalf("in turn %d, %d replicas serve", turn, serving)
		}
	}
}

// It would say that all is well, since by the time of those ticks no task has waited long.
func TestAReplicaThatReturnsToAStoppedCellDoesNotServeOnTicksFromBeforeTheStop(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	var away []uint64
	for id := uint64(1); len(away) < 3; id++ {
		if c.replicas[id].Status().Role != replica.Leader {
			away, c.stopped[id] = append(away, id), errors.New("down")
			c.run(300 * time.Millisecond)
		}
	}
	c.run(10 * time.Second)
	id, returned := away[0], c.replicas[away[0]]
	stoppedMS := returned.Engine().NowMS()
	c.stopped[id] = nil
	c.run(10 * time.Millisecond)
	for step := 0; !returned.Status().Serving; step++ {
		if step == 3000 {
			t.Fatal("it never serves")
		}
		c.stuck[id] = step%30 != 0 // A sync takes 0.3 s.
		c.run(10 * time.Millisecond)
	}
	if passedMS := returned.Engine().NowMS() - stoppedMS; passedMS < 10_000 {
		t.Errorf("it serves though it knows of only %d ms of the stop", passedMS)
	}
}

func TestAReplicaThatIsFarBehindAMajorityDoesNotTellAShimThatItKeepsUp(t *testing.T) {
	for ahead, want := range map[uint64]bool{2: true, 3: false} {
		c := newCell(t)
		c.garble = func(from uint64, message *wire.PeerMessage) {
			if message.Heartbeat != nil && from <= ahead && message.ForIncarnation == c.replicas[5].Incarnation {
				message.Heartbeat.Ticks += 100
			}
		}
		c.replicas[5].FromShim("shim", "cabinet", &wire.FromShim{})
		if c.run(200 * time.Millisecond); c.fresh[5] != want {
			t.Errorf("with %d peers 10 s ahead, it says %v", ahead, c.fresh[5])
		}
	}
}
