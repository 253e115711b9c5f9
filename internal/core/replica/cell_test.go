package replica_test

import (
	"cmp"
	"io"
	"log"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// A cell is five replicas with a perfect network and perfect disks. Faults are
// for package sim.
type cell struct {
	t        *testing.T
	replicas [replica.Size + 1]*replica.Replica
	disks    [replica.Size + 1]enginetest.Disk
	now      time.Duration
	// stopped has why each replica that has stopped did so.
	stopped [replica.Size + 1]error
	// stuck says whose disk finishes no write, and writing who waits for one.
	stuck, writing [replica.Size + 1]bool
	// noCheckpoints says whose disk never finishes one.
	noCheckpoints [replica.Size + 1]bool
	// snapshots has those that were asked for. None is ever sent.
	snapshots []replica.SnapshotSend
	// heads has the head of each replica's last write of its log.
	heads [replica.Size + 1]*wire.LogHead
	// written has the entries of all those writes.
	written [replica.Size + 1][]*raftpb.Entry
	// unverified leaves out Verify, which recounts the log at each new entry.
	unverified bool
	// dequeued counts the requests that any replica has dequeued.
	dequeued int
	// committedReports has the ids that any replica has acknowledged to a shim.
	committedReports []uint64
	// acks has the messages to shims that say what became of a report.
	acks []*wire.ToShim
	// streams counts those that shims have been sent.
	streams int
	// fresh says what each replica last told a shim of itself.
	fresh [replica.Size + 1]bool
	// While enginesStall, jobs has those that wait to be run.
	enginesStall bool
	jobs         [replica.Size + 1]*replica.Job
	// garble, unless nil, changes a message on its way.
	garble func(from uint64, message *wire.PeerMessage)
}

func newCell(t *testing.T) *cell { return newCellPreferring(t, 0) }

func newCellPreferring(t *testing.T, preferred uint64) *cell {
	c := &cell{t: t}
	for id := uint64(1); id <= replica.Size; id++ {
		var err error
		c.disks[id] = enginetest.Disk{}
		c.replicas[id], err = replica.New(replica.Config{
			ID: id, Cell: "a", Rules: pharmacytest.Rules, Incarnation: 100 + id, Preferred: func([replica.Size + 1]bool) uint64 { return preferred },
			Settings: &wire.Settings{WindowMs: 1000, DeadlineMs: 1000, RetentionMs: 10_000, MaxInFlight: 100, CallTicks: 10},
			Election: 400 * time.Millisecond, Silence: time.Second, KeepLogBytes: 1 << 20,
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		}, replica.Saved{Disk: c.disks[id], Charter: true})
		if err != nil {
			t.Fatal(err)
		}
	}
	c.run(time.Second)
	c.wantServing()
	return c
}

// restartAll starts each replica again from that, and no stored values.
func (c *cell) restartAll(saved replica.Saved) {
	c.now = 0
	for id := uint64(1); id <= replica.Size; id++ {
		var err error
		c.disks[id] = enginetest.Disk{}
		saved.Disk = c.disks[id]
		if c.replicas[id], err = replica.New(c.replicas[id].Config, saved); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *cell) run(d time.Duration) {
	for end := c.now + d; c.now < end; c.now += 10 * time.Millisecond {
		for id := uint64(1); id <= replica.Size; id++ {
			if c.stopped[id] == nil {
				c.step(id)
			}
		}
	}
}

func (c *cell) step(id uint64) []replica.Answer {
	r := c.replicas[id]
	r.Advance(c.now, time.Unix(1_800_000_000, 0).Add(c.now))
	effects := r.Flush()
	if c.stopped[id] = effects.Stop; effects.Stop == nil && !c.unverified {
		r.Verify()
	}
	c.snapshots = append(c.snapshots, effects.Snapshots...)
	if effects.Log != nil {
		c.heads[id] = effects.Log.Head
		c.written[id] = append(c.written[id], effects.Log.Entries...)
	}
	c.dequeued += len(effects.Dequeued)
	for _, out := range effects.Shims {
		c.committedReports = append(c.committedReports, out.Message.Committed...)
		c.streams += len(out.Message.Streams)
		c.fresh[id] = out.Message.Fresh
		if len(out.Message.Committed)+len(out.Message.Unplaced) > 0 {
			c.acks = append(c.acks, out.Message)
		}
	}
	for _, out := range effects.Peers {
		message := &wire.PeerMessage{}
		if err := message.UnmarshalVT(wire.Marshal(out.Message)); err != nil {
			c.t.Fatal(err)
		}
		if c.garble != nil {
			c.garble(id, message)
		}
		if c.stopped[out.To] == nil {
			c.replicas[out.To].FromPeer(id, message)
		}
	}
	if c.writing[id] = c.writing[id] || effects.Log != nil; c.writing[id] && !c.stuck[id] {
		c.writing[id] = false
		r.LogWritten()
	}
	if checkpoint := effects.Checkpoint; checkpoint != nil && !c.noCheckpoints[id] {
		c.disks[id].Write(checkpoint.Writes)
		r.CheckpointWritten()
	}
	answers := slices.Clone(effects.Answers)
	if c.jobs[id] = cmp.Or(effects.Job, c.jobs[id]); c.jobs[id] != nil && !c.enginesStall {
		c.jobs[id].Run()
		c.jobs[id] = nil
		r.JobDone()
		answers = append(answers, c.step(id)...)
	}
	return answers
}

func (c *cell) wantServing() {
	c.t.Helper()
	for id, r := range c.replicas[1:] {
		if !r.Status().Serving || c.stopped[id+1] != nil {
			c.t.Fatalf("replica %d is not serving: %+v, %v", id+1, r.Status(), c.stopped[id+1])
		}
	}
}
