package sim

import "time"

// An ambush is a run of faults that is aimed at one of the design's known traps.
// Single faults would line up like this too seldom.

// loseDisk restarts the replica on a blank disk or an old one.
func (r *replicaNode) loseDisk() {
	r.swapDisk(oneOf(r.w.random, append([]*disk{blankDisk()}, r.backups...)...))
	r.start()
}

// forgetfulMajority lets three replicas commit alone. Then one of them forgets,
// and is left with the two that never knew.
func forgetfulMajority(w *world) {
	replicas := w.anyCell().leaderFirst()
	knowing, forgetful, ignorant := replicas[:2], replicas[2], replicas[3:]
	forgetful.backUp()
	mend := w.isolate(processesOf(ignorant...)...)
	w.later(w.between(50*ms, time.Second), func() {
		mend()
		w.undo(w.isolate(processesOf(knowing...)...))
		forgetful.loseDisk()
	})
}

// staleLeader freezes a leader while three others elect the next. Then one of
// them forgets, and is left with the old leader and its last follower.
func staleLeader(w *world) {
	replicas := w.anyCell().leaderFirst()
	stale, forgetful, current := replicas[:2], replicas[2], replicas[3:]
	forgetful.backUp()
	mend := w.isolate(processesOf(stale...)...)
	stale[0].pause()
	w.later(w.between(w.setup.election, 3*w.setup.election), func() {
		mend()
		w.undo(w.isolate(processesOf(current...)...))
		forgetful.loseDisk()
		stale[0].resume()
	})
}

// blackoutWithLostDisks lets three replicas commit alone. Then all lose power,
// and two of the three their disks, so that one copy is left.
func blackoutWithLostDisks(w *world) {
	replicas := w.anyCell().leaderFirst()
	mend := w.isolate(processesOf(replicas[3:]...)...)
	w.later(w.between(50*ms, time.Second), func() {
		mend()
		for _, r := range replicas {
			r.losePower()
			w.later(w.spread(ms, 500*ms), r.start)
		}
		for _, r := range shuffled(w.random, replicas[:3])[:2] {
			r.loseDisk()
		}
	})
}

// rollbackToMarker lets three replicas commit alone. One crashes between a sync
// and its marker, runs for a moment, and returns with the disk that the marker
// describes.
func rollbackToMarker(w *world) {
	replicas := w.anyCell().leaderFirst()
	r := replicas[1]
	w.undo(w.isolate(processesOf(replicas[3:]...)...))
	var watch func()
	watch = func() {
		if r.logWrite == nil {
			w.later(ms, watch)
			return
		}
		marked := r.disk.clone()
		r.crash()
		r.start()
		w.later(w.between(0, 100*ms), func() {
			r.swapDisk(marked)
			r.start()
		})
	}
	watch()
}

// deadSender lets calls pile up in a connection, and then kills their shim.
func deadSender(w *world) {
	s := w.anySystem()
	for _, c := range s.connections {
		c.stall(w.between(time.Second, maxFault))
	}
	w.later(w.between(100*ms, time.Second), func() {
		for _, shim := range s.shims {
			shim.crash()
			w.later(w.spread(ms, 500*ms), shim.start)
		}
	})
}
