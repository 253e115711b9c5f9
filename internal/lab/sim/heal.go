package sim

import (
	"slices"

	"larchfield.example/unidose/internal/core/replica"
)

// healAll undoes every fault.
func (w *world) healAll() {
	for _, c := range w.cells {
		c.recallHosts()
	}
	w.heal(w.processes)
	for _, c := range w.cells {
		for _, r := range c.replicas {
			r.mendClocks()
		}
	}
}

// healThree heals all but two replicas of each cell, whose faults stay as they are
// for good. The contract says that three trusted replicas are enough, so it does
// nothing unless each cell has three, or three whose markers will make them so.
// It returns those that it has left.
func (w *world) healThree() (left []*replicaNode) {
	for _, c := range w.cells {
		fit := slices.DeleteFunc(shuffled(w.random, c.replicas), func(r *replicaNode) bool { return r.marker == nil || r.diskLost })
		if len(fit) <= replica.Size/2 {
			return nil
		}
		three := fit[:replica.Size/2+1]
		if c.mostWereWrong() || w.longOff() || c.count(func(r *replicaNode) bool { return r.hasServed }) == 0 {
			// Two wrong clocks stay wrong, unless three must agree on the time.
			for _, r := range three {
				r.mendClocks()
			}
		} else if !c.uptimesAreSound() {
			c.mendClocksOnAHalt(three)
		}
		left = append(left, slices.DeleteFunc(slices.Clone(c.replicas), func(r *replicaNode) bool { return slices.Contains(three, r) })...)
	}
	healing := w.allBut(processesOf(left...)...)
	for _, p := range healing {
		// All three votes are needed now, and a wrong one stands until a restart.
		if r, ok := p.program.(*replicaNode); ok && r.wrongVoteStands {
			r.crash()
		}
	}
	w.heal(healing)
	return left
}

// mendClocksOnAHalt plays an operator who is paged. With two replicas away, a wrong clock makes a third
// faulty machine, and a cell that lacks three sound uptimes may then halt. One that does not must serve as it is.
func (c *cell) mendClocksOnAHalt(three []*replicaNode) {
	if !c.time.halted {
		c.w.after(100*ms, func() { c.mendClocksOnAHalt(three) })
		return
	}
	for _, r := range three {
		r.mendClocks()
	}
}

// heal undoes the faults of the processes, and of the links among them.
func (w *world) heal(processes []*process) {
	w.logf("HEAL %v", processes)
	w.healed, w.network.weather = true, weather{}
	for _, p := range processes {
		for _, to := range processes {
			w.network.link(p, to).cuts = 0
		}
		p.drag = drag{}
		p.program.mend()
		p.resume()
		p.start()
	}
}

func (r *replicaNode) mend() {
	if r.leaving {
		r.crash()
	}
	if r.endFaults(); r.host != nil {
		r.host.mend()
	}
}

func (r *replicaNode) endFaults() {
	r.slowDisk, r.slowEngine, r.slowness, r.lying = 0, 0, slowness{}, false
	fillDisks([]*replicaNode{r}, false)
}

func (s *shimNode) mend() {
	if s.leaving {
		s.crash()
	}
}

func (s *system) mend() {
	s.lostReplies, s.lateReplies, s.badReplies, s.drops, s.refuses = 0, 0, 0, nil, nil
}
