package sim

import (
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
)

// disksFill leaves some of a cell's replicas with no room to spare, often until the world is healed.
var disksFill = fault{name: "disks fill", strike: func(w *world) {
	replicas := shuffled(w.random, w.anyCell().replicas)[:oneOf(w.random, 1, 2, 3, 3, 5)]
	w.logf("the disks of %v are full", replicas)
	fillDisks(replicas, true)
	if w.chance(0.7) {
		w.undo(func() { fillDisks(replicas, false) })
	}
}}

// drawFullDisks adds that fault to one run in eight. In a third of those, three disks are full from the start,
// unless a spare could bring room.
func (s *setup) drawFullDisks(seed uint64) {
	if random := rand.New(rand.NewPCG(seed, 490)); random.IntN(8) == 0 {
		s.faults, s.beginsFull = append(s.faults, disksFill), random.IntN(3) == 0 && len(s.spareZones) == 0
	}
}

// beginFull comes before the replicas start, so that none has ever said that three have room.
func (w *world) beginFull() {
	if c := w.cells[0]; w.setup.beginsFull {
		replicas := shuffled(w.random, c.replicas)[:3]
		fillDisks(replicas, true)
		c.neverHadRoom = true
		w.later(w.between(time.Second, w.setup.storm), func() { fillDisks(replicas, false) })
	}
}

func fillDisks(replicas []*replicaNode, full bool) {
	for _, r := range replicas {
		r.diskFull = full
		r.cell.wasFull, r.cell.neverHadRoom = r.cell.wasFull || full, r.cell.neverHadRoom && full
	}
}

// checkRoom follows each answer.
func (c *cell) checkRoom(answer replica.Answer) {
	switch {
	case answer.Created && c.neverHadRoom:
		c.w.fail("cell %s admitted a task, though three of its disks have always been full", c.name)
	case answer.Why != engine.CauseDisk:
	case c.wasFull:
		c.w.reached["task refused for full disks"]++
	default:
		c.w.fail("cell %s refused a task for want of room, though no disk has been full", c.name)
	}
}
