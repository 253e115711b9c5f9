package sim

import "time"

// replicaFaults each harm one replica.
var replicaFaults = []fault{
	{name: "replica crashes", harm: func(r *replicaNode, over func()) {
		r.crash()
		r.restartLater(over)
	}},
	{name: "replica loses power", harm: func(r *replicaNode, over func()) {
		r.losePower()
		r.restartLater(over)
	}},
	{name: "replica's disk is wiped", harm: func(r *replicaNode, over func()) {
		r.swapDisk(blankDisk())
		r.restartLater(over)
	}},
	{name: "replica's disk is rolled back", harm: func(r *replicaNode, over func()) {
		r.backUp()
		r.w.later(r.w.spread(ms, time.Second), func() {
			if len(r.backups) == 0 { // Its machine has erased the disk meanwhile, and the copies with it.
				r.backUp()
			}
			r.swapDisk(oneOf(r.w.random, r.backups...))
			r.restartLater(over)
		})
	}},
	{name: "replica leaves", harm: func(r *replicaNode, over func()) {
		r.leaving = r.up
		r.do(func() { r.core.Leave() })
		if r.up {
			r.after(r.w.spread(ms, time.Second), func() { r.core.Stop() })
		}
		r.w.later(r.w.spread(ms, time.Second), func() {
			r.crash()
			r.restartLater(over)
		})
	}},
	{name: "replica pauses", harm: func(r *replicaNode, over func()) {
		r.pause()
		r.w.undo(func() { r.resume(); over() })
	}},
	{name: "replica is cut off", harm: func(r *replicaNode, over func()) {
		mend := r.w.cutOff(r.process)
		r.w.undo(func() { mend(); over() })
	}},
	{name: "replica's disk is slow", harm: func(r *replicaNode, over func()) {
		r.slowDisk = r.w.spread(10*ms, 2*time.Second)
		r.w.undo(func() { r.slowDisk = 0; over() })
	}},
	processorTurnsSlow,
	linksTurnSlow,
	clocksJump,
	counterGoesWrong,
	machineFreezes,
}

func (r *replicaNode) restartLater(over func()) { r.w.undo(func() { r.start(); over() }) }

// cutOff parts a process from the rest in one direction or both.
func (w *world) cutOff(p *process) (mend func()) {
	switch w.random.IntN(3) {
	case 0:
		return w.cut([]*process{p}, w.allBut(p))
	case 1:
		return w.cut(w.allBut(p), []*process{p})
	}
	return w.isolate(p)
}

// cellFaults can take away a majority.
var cellFaults = []fault{
	{name: "partition", strike: func(w *world) {
		processes := shuffled(w.random, w.processes)
		side := 1 + w.random.IntN(len(processes)-1)
		w.undo(oneOf(w.random, w.cut, w.part)(processes[:side], processes[side:]))
	}},
	{name: "links are cut", strike: func(w *world) {
		for range 1 + w.random.IntN(8) {
			w.undo(w.cut(processesOf(oneOf(w.random, w.anyCell().replicas...)), shuffled(w.random, w.processes)[:3]))
		}
	}},
	{name: "links seem broken", strike: func(w *world) {
		for range 1 + w.random.IntN(30) {
			told, lost := oneOf(w.random, w.processes...), oneOf(w.random, w.processes...)
			told.do(func() { hintLost(told, lost) })
		}
	}},
	{name: "many replicas crash", strike: func(w *world) {
		for _, r := range w.someReplicas() {
			r.crash()
			w.later(w.spread(ms, time.Second), r.start)
		}
	}},
	{name: "many replicas lose power", strike: func(w *world) {
		for _, r := range w.someReplicas() {
			r.losePower()
			w.later(w.spread(ms, time.Second), r.start)
		}
	}},
	cellIsOff,
	disksTurnSlow,
	{name: "restart with machines missing", strike: restartWithMachinesMissing},
	buildsChange,
	{name: "replicas vote wrongly", strike: func(w *world) {
		for _, r := range w.anyCell().liars {
			r.lying, r.hasLied = true, true
			w.undo(func() { r.lying = false })
		}
	}},
	{name: "ambush: forgetful majority", strike: forgetfulMajority},
	{name: "ambush: rollback to the marker", strike: rollbackToMarker},
	clocksJumpUnseen,
	{name: "ambush: replaced machine returns", strike: replacedMachineReturns},
	{name: "ambush: stale leader", strike: staleLeader},
	{name: "ambush: blackout with lost disks", strike: blackoutWithLostDisks},
}

func (w *world) someReplicas() []*replicaNode {
	return shuffled(w.random, w.anyCell().replicas)[:oneOf(w.random, 2, 3, 4, 5, 5)]
}

func restartWithMachinesMissing(w *world) {
	replicas := shuffled(w.random, w.anyCell().replicas)
	for i, r := range replicas {
		r.losePower()
		if i < 2 {
			w.undo(r.start)
			continue
		}
		r.start()
		w.later(w.spread(ms, time.Second), r.vouch)
	}
}

var shimFaults = []fault{
	{name: "shim crashes", strike: func(w *world) {
		s := w.anyShim()
		s.crash()
		w.undo(s.start)
	}},
	{name: "shim's journal is lost or rolled back", strike: func(w *world) {
		s := w.anyShim()
		s.crash()
		s.journals = append(s.journals, oneOf(w.random, s.journals...))
		s.memory, s.oldMemory = s.oldMemory, s.memory
		w.undo(s.start)
	}},
	{name: "shim pauses", strike: func(w *world) {
		s := w.anyShim()
		s.pause()
		w.undo(s.resume)
	}},
	{name: "shim is cut off", strike: func(w *world) { w.undo(w.cutOff(w.anyShim().process)) }},
	{name: "shim leaves", strike: func(w *world) {
		s := w.anyShim()
		s.leave(func() { w.undo(s.start) })
	}},
	{name: "ambush: dead sender", strike: deadSender},
}

var systemFaults = []fault{
	{name: "system loses replies", strike: func(w *world) {
		s := w.anySystem()
		s.lostReplies = oneOf(w.random, 0.1, 0.5, 1)
		w.undo(func() { s.lostReplies = 0 })
	}},
	{name: "system replies late", strike: func(w *world) {
		s := w.anySystem()
		s.lateReplies = oneOf(w.random, 0.1, 0.5, 1)
		w.undo(func() { s.lateReplies = 0 })
	}},
	{name: "system resets its connections", strike: func(w *world) {
		for _, c := range w.anySystem().connections {
			c.reset()
		}
	}},
	{name: "system's connections stall", strike: func(w *world) {
		for _, c := range w.anySystem().connections {
			c.stall(w.between(0, maxFault))
		}
	}},
	{name: "system hangs", strike: func(w *world) {
		s := w.anySystem()
		s.pause()
		w.undo(s.resume)
	}},
	longHang,
	spoilReplies,
	{name: "system restarts", strike: func(w *world) {
		s := w.anySystem()
		s.crash()
		w.undo(s.start)
	}},
	{name: "operator reconciles", strike: func(w *world) {
		for _, s := range w.systems {
			if !s.spec.Settle {
				w.reconcile(w.anyCell(), s, w.chance(0.7))
			}
		}
	}},
}
