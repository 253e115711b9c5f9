package replica_test

import (
	"errors"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// A replica that outlives a restore of its cell may have a checkpoint at the same index
// as one of the new log's. It must stay up to testify, and not take itself to be broken.
func TestOnlyADigestFromTheSameStretchShowsDivergence(t *testing.T) {
	for _, otherStretch := range []bool{false, true} {
		c := newCell(t)
		c.garble = func(_ uint64, message *wire.PeerMessage) {
			for _, digest := range message.Heartbeat.GetDigests() {
				if digest.Value++; otherStretch {
					digest.Stretch++
				}
			}
		}
		c.run(200 * time.Millisecond)
		if diverged := errors.Is(errors.Join(c.stopped[:]...), replica.ErrDiverged); diverged == otherStretch {
			t.Errorf("with another stretch: %v, diverged: %v", otherStretch, diverged)
		}
	}
}

func TestAReplicaWhoseCheckpointsAreStuckGoesOnForMinutesButNotForEver(t *testing.T) {
	t.Parallel()
	const stuck, healthy = 2, 3
	c := newCell(t)
	c.noCheckpoints[stuck] = true
	ticks := func(id int) uint64 { return c.replicas[id].Engine().AllTicks() }
	runTo := func(tick uint64) {
		for ticks(healthy) < tick {
			c.now += replica.TickInterval
			c.run(time.Millisecond)
		}
	}
	runTo(2400)
	c.wantServing()
	runTo(2700)
	if status := c.replicas[stuck].Status(); ticks(stuck) > 2600 || status.Serving {
		t.Errorf("it has applied %d ticks, and has %+v", ticks(stuck), status)
	}
}

func TestAJobThatCatchesUpHoldsOnlyOneSavedEngine(t *testing.T) {
	const late, healthy = 2, 3
	c := newCell(t)
	c.noCheckpoints[late] = true
	for c.replicas[healthy].Engine().AllTicks() < c.replicas[late].Engine().AllTicks()+50 {
		c.now += replica.TickInterval
		c.run(time.Millisecond)
	}
	c.replicas[late].CheckpointWritten()
	c.noCheckpoints[late], c.enginesStall = false, true
	for most := 0; most < 3; {
		c.step(late)
		job := c.jobs[late]
		job.Run()
		taken, whole := job.Checkpoints()
		if most = max(most, taken); whole != min(taken, 1) {
			t.Fatalf("of %d checkpoints, %d hold an engine", taken, whole)
		}
		c.jobs[late] = nil
		c.replicas[late].JobDone()
	}
}
