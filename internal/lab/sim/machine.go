package sim

import (
	"slices"
	"time"
)

// A machine has one counter, from which both of its clocks are read. If that jumps, or runs
// fast or slow, they go wrong together. Only the wall clock can be set right again.
type machine struct {
	// name is zero for the replica's first machine.
	name uint64
	// boots names the present boot, which began when the counter stood at bootedAt.
	boots    uint64
	bootedAt time.Duration
	// countedAtStart is where the counter stood when the replica last started.
	countedAtStart time.Duration
	// gained is how far it was ahead of the true time at gainedAt. Since then it has
	// gained that share of the time.
	gained, gainedAt time.Duration
	share            float64
	hadWrongCounter  bool
	// fastest and slowest are the most that its wall clock has been ahead and behind.
	fastest, slowest time.Duration
}

// counter brings the machine's clocks up to date, and reads the monotonic one.
func (r *replicaNode) counter() time.Duration {
	m := &r.machine
	r.gain(time.Duration(m.share * float64(r.w.now-m.gainedAt)))
	m.gainedAt = r.w.now
	return r.w.skipped + r.w.now + m.gained
}

func (r *replicaNode) gain(by time.Duration) {
	r.machine.gained += by
	r.clockError += by
	r.noteClockError()
}

func (r *replicaNode) bootName() uint64 { return r.id<<32 | r.machine.boots }

// resetUptime is all that a reboot does to the clocks.
func (r *replicaNode) resetUptime() {
	r.machine.boots, r.machine.bootedAt = r.machine.boots+1, r.counter()
	r.cell.time.anyReboot = true
}

func (r *replicaNode) jumpCounter(by time.Duration) {
	r.w.logf("the counter of %s jumps by %v", r, by)
	r.gain(by)
	r.noteWrongCounter()
}

// setRate makes the counter run that many times as fast as it should.
func (r *replicaNode) setRate(rate float64) {
	r.counter()
	if r.machine.share = rate - 1; rate != 1 {
		r.w.logf("the counter of %s runs at %.2f", r, rate)
		r.noteWrongCounter()
	}
}

func (r *replicaNode) noteWrongCounter() {
	r.cell.time.anyWrongCounter, r.machine.hadWrongCounter = true, true
	r.noteWrongClock()
}

func (r *replicaNode) noteClockError() {
	m := &r.machine
	m.fastest, m.slowest = max(m.fastest, r.clockError), max(m.slowest, -r.clockError)
}

// counterGoesWrong strikes at most two machines of a cell. Three could not be told from the truth.
var counterGoesWrong = fault{name: "a machine's counter goes wrong", strike: func(w *world) {
	c := w.anyCell()
	machines := c.time.unsteady[:min(2, len(c.time.unsteady))]
	if w.setup.minority {
		machines = machines[:1] // Two that jump among the only three fail the tasks in flight.
	}
	r := oneOf(w.random, machines...)
	switch w.random.IntN(3) {
	case 0:
		r.jumpCounter(w.spread(100*ms, 10*day))
	case 1:
		r.setRate(oneOf(w.random, 1.15, 1.5, 2))
	default:
		r.setRate(oneOf(w.random, 0.85, 0.5))
	}
	if w.chance(0.5) {
		w.undo(r.mendClocks)
	}
}}

// machineFreezes stops both clocks of a machine with its replica, which is the leader if that one's may go wrong.
var machineFreezes = fault{name: "a machine is frozen", strike: func(w *world) {
	c := w.anyCell()
	r := c.time.unsteady[0]
	if leader := c.leader(); !w.setup.minority && slices.Contains(c.time.unsteady[:min(2, len(c.time.unsteady))], leader) {
		r = leader
	}
	r.pause()
	frozenAt, incarnation, flushedAt := w.now, r.incarnation, r.flushedAt
	w.undo(func() {
		if r.paused && r.incarnation == incarnation && r.flushedAt == flushedAt {
			r.jumpCounter(frozenAt - w.now)
		}
		r.resume()
		w.later(w.spread(ms, time.Second), r.mendClocks)
	})
}}

func (r *replicaNode) mendClocks() {
	r.setRate(1)
	r.setClock(0)
}
