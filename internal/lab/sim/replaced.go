package sim

import (
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// An oldMachine is what a replica leaves behind when its name is given to another.
type oldMachine struct {
	disk   *disk
	marker *wire.Marker
	acted  *wire.Digest
	name   uint64
}

// moveToNewMachine leaves the replica stopped, with a copy of its disk. It returns the old machine, which has not rebooted.
func (r *replicaNode) moveToNewMachine() oldMachine {
	r.crash()
	old := oldMachine{r.disk.clone(), r.marker, r.acted, r.machine.name}
	r.w.logf("%s gets a new machine", r)
	r.resetUptime()
	r.marker, r.machine.name = nil, r.machine.boots
	return old
}

// mayLoseDisk reports whether the cell has yet to lose as many as it may.
func (r *replicaNode) mayLoseDisk() bool {
	return r.cell.count(func(peer *replicaNode) bool { return peer.diskLost && peer != r }) < maxLostDisks
}

// replace starts the name on a new machine, and returns the old one, which has not rebooted.
func (r *replicaNode) replace() oldMachine {
	old := r.moveToNewMachine()
	r.disk, r.diskLost, r.passedAsCurrent = blankDisk(), true, false
	r.start()
	return old
}

// bringBack ends the new machine, and starts the old one. That counts as one lost disk.
func (r *replicaNode) bringBack(old oldMachine) {
	r.crash()
	r.w.logf("%s gets its old machine back, with head {%v}", r, old.disk.head)
	r.w.reached["replaced machine came back"]++
	r.disk, r.marker, r.acted, r.diskLost, r.replaced = old.disk, old.marker, old.acted, true, true
	r.machine.name, r.passedAsCurrent = old.name, false
	r.resetUptime()
	r.start()
}

// replacedMachineReturns lets a new machine commit with two others alone. Then the old one
// comes back, and is left with the two that never knew.
func replacedMachineReturns(w *world) {
	replicas := w.anyCell().leaderFirst()
	knowing, r, ignorant := replicas[:2], replicas[2], replicas[3:]
	if r.diskLost || !r.mayLoseDisk() {
		return
	}
	old := r.replace()
	var watch func()
	watch = func() {
		if r.diskLost {
			w.later(10*ms, watch)
			return
		}
		mend := w.isolate(processesOf(ignorant...)...)
		w.later(w.spread(ms, time.Second), func() {
			if mend(); r.mayLoseDisk() {
				w.undo(w.isolate(processesOf(knowing...)...))
				r.bringBack(old)
			}
		})
	}
	watch()
}
