package sim

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	day = 24 * time.Hour
	// clocksAgree is how far a cell's time may be from the true one.
	clocksAgree = 5 * time.Second
)

func (c *cell) drawUnsteadyClocks() {
	count := oneOf(c.w.random, 1, 2, 2, 3, 3, 4, 5)
	if c.w.setup.minority {
		count = min(count, 2)
	}
	replicas := shuffled(c.w.random, c.replicas)
	c.time = timeWatch{byUnsteadiness: replicas, unsteady: replicas[:count], wrong: map[*replicaNode]bool{}, corrections: map[int64]*wire.Shelter{}, kept: &wire.Timekeeping{}}
}

var clocksJump = fault{name: "clocks jump", strike: func(w *world) { w.anyCell().jumpClocks() }}

// jumpClocks is often one bad time server, which puts several clocks wrong alike.
func (c *cell) jumpClocks() {
	w, unsteady := c.w, c.time.unsteady
	draw := func() time.Duration {
		return oneOf[time.Duration](w.random, -1, 1) * oneOf(w.random, w.spread(100*ms, 365*day), w.spread(time.Minute, 10*day))
	}
	alike, shared := w.chance(0.7), draw()
	for _, r := range shuffled(w.random, unsteady)[:oneOf(w.random, 1, len(unsteady), len(unsteady))] {
		if r.setClock(shared); !alike {
			shared = draw()
		}
		if w.chance(0.5) {
			w.undo(func() { r.setClock(0) })
		}
	}
}

// clocksJumpUnseen strikes while there is no leader, so that the next one can't tell the
// jump from time that has passed. If every machine has rebooted, those with the unsteady
// clocks come back first, and two others much later.
var clocksJumpUnseen = fault{name: "ambush: clocks jump between two leaders", strike: func(w *world) {
	c := w.anyCell()
	c.jumpClocks()
	if leader := c.leader(); leader != nil && w.chance(0.5) {
		leader.crash()
		w.undo(leader.start)
		return
	}
	for _, r := range c.replicas {
		r.crash()
		r.resetUptime()
		w.later(w.between(time.Second, maxFault), r.start)
	}
	for _, r := range c.time.byUnsteadiness[:3] {
		w.later(w.spread(ms, 100*ms), r.start)
	}
}}

func (r *replicaNode) setClock(clockError time.Duration) {
	r.counter()
	if r.clockError = clockError; clockError != 0 {
		r.w.logf("the clock of %s is off by %v", r, clockError)
		r.noteWrongClock()
	}
}

func (r *replicaNode) noteWrongClock() {
	c, t := r.cell, &r.cell.time
	t.wrong[r] = true
	r.noteClockError()
	t.misfounded = t.misfounded || len(t.wrong) > 2 && c.count(func(r *replicaNode) bool { return !r.hasServed }) > 0
}

// cellIsOff needs a world of one cell, since no other would have lived through the time.
var cellIsOff = fault{name: "cell is off for minutes or days", strike: func(w *world) {
	if len(w.cells) == 1 {
		rebooted := oneOf(w.random, 0, 0.4, 1, 1)
		w.cells[0].stopFor(w.spread(time.Minute, 10*day))
		for _, r := range w.cells[0].replicas {
			if w.chance(rebooted) {
				r.resetUptime()
			}
			w.later(w.spread(ms, time.Second), r.start)
		}
	}
}}

// stopFor kills every replica, and lets that much true time pass at once.
func (c *cell) stopFor(duration time.Duration) {
	for _, r := range c.replicas {
		r.crash()
	}
	c.w.logf("%v pass", duration)
	c.w.endRequestsUnderKeys(duration)
	c.w.skipped += duration
}

// longOff reports whether a cell was off for so long that a gap may need its operator.
func (w *world) longOff() bool { return w.skipped > 59*time.Minute }

// mayNeedItsOperator is false if any three of the cell's uptimes could have measured a long stop.
func (c *cell) mayNeedItsOperator() bool { return c.w.longOff() && !c.uptimesAreSound() }

// attendToClocks plays an operator who, from now on, confirms the true time to a cell that
// has lost it. Any other cell must recover by itself.
func (w *world) attendToClocks() {
	for _, c := range w.cells {
		if c.time.lead.Abs() > clocksAgree && (c.mayNeedItsOperator() || c.mostWereWrong()) {
			// The time has passed if the cell gave no date by wrong clocks. Not every operator says so.
			w.confirmTime(c, w.clock(), !c.mostWereWrong() && w.chance(0.5), func(*replica.Answer) {})
		}
	}
	w.after(time.Second, w.attendToClocks)
}

func (w *world) confirmTime(c *cell, stated time.Time, passed bool, done func(*replica.Answer)) {
	c.time.told = true
	confirm := &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{TimeMs: stated.UnixMilli(), Passed: passed}}
	act := &wire.Act{Id: w.random.Uint64(), By: "operator", Why: "the clock on the wall", Kind: confirm}
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}}
	w.ask(oneOf(w.random, c.replicas...), request, time.Second, func(answer *replica.Answer) {
		if answer != nil && !answer.Unavailable && answer.Refusal == engine.Accepted {
			w.logf("the operator has confirmed the time of cell %s", c.name)
			w.reached["time confirmed"]++
			if passed {
				c.checkPassed(stated)
			}
		}
		done(answer)
	})
}
