package sim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/correction"
	"larchfield.example/unidose/internal/lab/workload"
)

const (
	day = 24 * time.Hour
	// clocksAgree is how far apart the product lets two clocks be that agree.
	clocksAgree = 10 * time.Second
)

// timeWatch holds a cell's time against the true one, which only the simulator knows.
type timeWatch struct {
	// unsteady are the replicas whose clocks may go wrong, and wrong and fast those that have.
	unsteady    []*replicaNode
	wrong, fast map[*replicaNode]bool
	anySlow     bool
	// These two speak of the counters from which both clocks of a machine are read.
	anyWrongCounter, anySlowCounter bool
	// byUnsteadiness has all five, the unsteady ones first.
	byUnsteadiness []*replicaNode
	// misfounded says that three clocks were wrong before every replica had the time.
	misfounded bool
	// hadGap says that the cell has had to ask the wall clocks how much time had passed.
	// outages is its own count of such gaps, and boots are those whose uptimes it last knew.
	hadGap  bool
	outages uint64
	boots   [replica.Size]uint64
	// told says that the operator has tried to set the time, and confirmed that it may have been wrong then.
	told, confirmed bool

	// applied is the furthest entry that was checked, and lead is how far the cell's time
	// was ahead of the true one then.
	applied uint64
	lead    time.Duration
	// nowMS is the cell's time at that entry, and corrections are all that it had made by then.
	nowMS       int64
	corrections correction.Spans
	// slews has a thousandth of each long stop that a slewed correction covers, which is what that shelters.
	slews  correction.Spans
	hidden hiddenTime
	// worstError is the most that it was off, either way, while the cell was not halted.
	worstError time.Duration
	// worstSlew is the most that it was off by no more than a slew. The worst error won't do for that:
	// a tick from before an outage may be applied after it, and then seems wrong by the whole outage.
	worstSlew time.Duration
	// leastLead is the least by which a task's admitted_at followed its first sending, corrections aside.
	leastLead *time.Duration
}

func (c *cell) drawUnsteadyClocks() {
	count := oneOf(c.w.random, 1, 2, 2, 3, 3, 4, 5)
	if c.w.setup.minority {
		count = min(count, 2)
	}
	replicas := shuffled(c.w.random, c.replicas)
	c.time = timeWatch{byUnsteadiness: replicas, unsteady: replicas[:count], wrong: map[*replicaNode]bool{}, fast: map[*replicaNode]bool{}}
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
		r.noteWrongClock(clockError > 0)
	}
}

func (r *replicaNode) noteWrongClock(fast bool) {
	c, t := r.cell, &r.cell.time
	if t.wrong[r] = true; fast {
		t.fast[r] = true
	} else {
		t.anySlow = true
	}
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
	c.w.skipped += duration
}

// longOff reports whether a cell was off for so long that a gap may need its operator.
func (w *world) longOff() bool { return w.skipped > 59*time.Minute }

func (c *cell) mayNeedItsOperator() bool { return c.w.longOff() && c.hadGap() }

// hadGap reports whether the wall clocks may have made the cell's time step. Three of them can
// also bear out what a wrong counter claims.
func (c *cell) hadGap() bool {
	t := &c.time
	return t.hadGap || len(t.wrong) > 2 && t.anyWrongCounter || c.count(func(r *replicaNode) bool { return !r.hasServed }) > 2
}

// checkGaps fails a gap in a cell that knew every machine's boot, and whose counters were right.
func (c *cell) checkGaps(k *wire.Timekeeping) {
	t := &c.time
	unknown := func(r *replicaNode) bool { return t.boots[r.id-1] != r.bootName() }
	if k.Outages > t.outages && c.count(unknown) == 0 && len(t.wrong) <= 2 && !t.anyWrongCounter && !c.forgetful {
		c.w.fail("cell %s asks the wall clocks how much time has passed, though no machine has rebooted", c.name)
	}
	t.hadGap, t.outages = t.hadGap || k.Outages > 0, k.Outages
	for i, uptime := range k.Uptimes {
		if t.boots[i] = uptime.Boot; uptime.Unknown {
			t.boots[i] = 0
		}
	}
}

// misled reports whether the cell had no way to know that its time was running ahead.
func (c *cell) misled() bool { return c.time.misfounded || len(c.time.fast) > 2 && c.hadGap() }

// checkTime follows each entry that a replica is the first to apply.
func (c *cell) checkTime(r *replicaNode) {
	w, t, e := c.w, &c.time, r.core.Engine()
	if r.last.Applied <= t.applied || r.tampered || e.AllTicks() == 0 {
		return
	}
	if c.forgetful && e.LastAdmission() == 0 && t.leastLead != nil {
		// It was restored with no task. Those that it rebuilds are dated by the action logs, which have the true time.
		*t.leastLead = max(*t.leastLead, -t.unagedBy(w.clock().UnixMilli()))
	}
	c.checkGaps(e.Timekeeping())
	c.noteHiddenTime(r.last.Applied)
	c.checkCorrections(e, t.nowMS)
	t.applied, t.nowMS, t.lead = r.last.Applied, e.NowMS(), time.UnixMilli(e.NowMS()).Sub(w.clock())
	if e.Halt() == engine.HaltClock {
		w.reached["entries applied while halted for the clock"]++
		// A new cell must wait for three clocks that agree.
		if founded := e.NowMS() > day.Milliseconds(); founded && len(t.wrong) <= 2 && !c.mayNeedItsOperator() {
			w.fail("cell %s is halted, though only %d of its clocks were ever wrong", c.name, len(t.wrong))
		}
		return
	}

	t.worstError = max(t.worstError, t.lead.Abs())
	if c.withinSlew() {
		t.worstSlew = max(t.worstSlew, t.lead.Abs())
	}

	// The slew allows a thousandth, and an admission is dated by the tick before it.
	slack := w.now/1000 + 500*ms
	if len(t.wrong) > 0 && c.hadGap() {
		slack += clocksAgree
	}
	if c.misled() || t.confirmed {
		return
	}
	if len(t.wrong) > 2 && c.hadGap() {
		// It may date tasks by a wrong clock, but only three fast ones can age an entry.
		hidden := time.UnixMilli(e.WindowStartMS(e.NowMS())).Sub(w.clock().Add(-w.setup.window))
		if hidden > slack+clocksAgree && w.setup.window > time.Hour && !c.mayNeedItsOperator() {
			w.fail("cell %s stops counting entries %v early", c.name, hidden)
		}
		return
	}
	if len(t.fast) > 2 {
		slack += w.skipped / 1000 // The slew goes on while a cell is off, and three clocks can lead it astray.
	}
	if t.lead > slack+clocksAgree {
		w.fail("the time of cell %s is %v ahead, so all that it holds expires early", c.name, t.lead)
	}
	if lead := t.lead - t.unagedBy(e.NowMS()); t.leastLead != nil && lead-*t.leastLead > slack {
		w.fail("cell %s takes a task to be %v older than it is", c.name, lead-*t.leastLead)
	}
}

// noteAdmission is told of every record that a client gets.
func (w *world) noteAdmission(j *job) {
	t, lead := &w.cell(j.record.Cell).time, time.UnixMilli(j.record.AdmittedMs).Sub(j.sentAt)
	if lead -= t.unagedBy(j.record.AdmittedMs); t.leastLead == nil || lead < *t.leastLead {
		t.leastLead = &lead
	}
}

// checkRefusedDate fails if a task got a final refusal for a date that was right.
// A majority of wrong clocks is an excuse only if it set the cell's time.
func (w *world) checkRefusedDate(j *job, r *replicaNode, refusal engine.Refusal, sentAt time.Time) {
	datedAt := time.Unix(0, j.program.Plan().DatedNS)
	t := &r.cell.time
	// A replica whose own clock is wrong goes by its peers', whose readings come too late
	// for a limit of under a second.
	unaided := t.wrong[r] && refusal == engine.TooNew && w.setup.ahead < time.Second
	if unaided || r.cell.mayMisjudgeDates() {
		return
	}
	if refusal == engine.TooNew && datedAt.Before(sentAt.Add(w.setup.ahead)) {
		w.fail("%s refused task %s as too new, and it is not", r, j.ID)
	}
	if refusal == engine.TooOld && w.clock().Sub(datedAt) < w.setup.window-clocksAgree && w.setup.retention > day {
		w.fail("%s refused task %s as too old, and it is not", r, j.ID)
	}
}

// mayMisjudgeDates reports whether three wrong clocks may have set the cell's time.
func (c *cell) mayMisjudgeDates() bool {
	return len(c.time.wrong) > 2 && (c.time.misfounded || c.hadGap())
}

// unheardClock names a healed replica whose clock, as it is now, the last tick did not carry.
// Until there is none, a cell that may misjudge dates can rightly refuse a new task.
func (w *world) unheardClock(broken []*replicaNode) string {
	for _, c := range w.cells {
		if !c.mayMisjudgeDates() {
			continue
		}
		clocks := c.furthest().Timekeeping().Clocks
		for i, r := range c.replicas {
			heard := i < len(clocks) && clocks[i].Heard && (time.Duration(clocks[i].OffsetMs)*ms+c.time.lead-r.clockError).Abs() < 500*ms
			if !heard && !slices.Contains(broken, r) {
				return "no tick carries the clock of " + r.name
			}
		}
	}
	return ""
}

// mayBeWrong reports whether the cell can have been left with a time that is not the true one.
// One slow clock can make an outage seem short. It takes three fast ones to make it seem long.
func (c *cell) mayBeWrong() bool { return c.mayHaveSteppedAstray() || c.slewedAstray() }

func (c *cell) mayHaveSteppedAstray() bool {
	return c.time.misfounded || (len(c.time.wrong) > 2 || c.time.anySlow) && c.hadGap()
}

// slewedAstray reports whether the cell's time has been wrong, by no more than three wrong clocks
// may have slewed it while the cell was off.
func (c *cell) slewedAstray() bool {
	return len(c.time.wrong) > 2 && c.time.worstSlew > clocksAgree && c.withinSlew()
}

func (c *cell) withinSlew() bool { return c.time.lead.Abs() <= c.w.skipped/1000+time.Second }

// attendToClocks plays an operator who, from now on, confirms the true time to a cell that
// has lost it. Any other cell must recover by itself.
func (w *world) attendToClocks() {
	for _, c := range w.cells {
		if c.time.lead.Abs() > clocksAgree && (c.mayNeedItsOperator() || c.mayBeWrong()) {
			w.confirmTime(c, w.clock(), func(*replica.Answer) {})
		}
	}
	w.after(time.Second, w.attendToClocks)
}

func (w *world) confirmTime(c *cell, stated time.Time, done func(*replica.Answer)) {
	c.time.told, c.time.confirmed = true, c.time.confirmed || c.mayBeWrong()
	confirm := &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{TimeMs: stated.UnixMilli()}}
	act := &wire.Act{Id: w.random.Uint64(), By: "operator", Why: "the clock on the wall", Kind: confirm}
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}}
	w.ask(oneOf(w.random, c.replicas...), request, time.Second, func(answer *replica.Answer) {
		if answer != nil && !answer.Unavailable && answer.Refusal == engine.Accepted {
			w.logf("the operator has confirmed the time of cell %s", c.name)
			w.reached["time confirmed"]++
		}
		done(answer)
	})
}

// allowForWrongTime relaxes the audit only for the cells that had an excuse, and only by
// as much as their time was seen to be off.
func (w *world) allowForWrongTime(evidence *workload.Evidence) {
	var worst time.Duration
	for _, c := range w.cells {
		if c.mayHaveSteppedAstray() || c.time.anySlowCounter {
			worst = max(worst, c.time.worstError)
		} else if c.slewedAstray() {
			worst = max(worst, c.time.worstSlew)
		}
	}
	evidence.WrongBy, evidence.Longer = worst, 2*worst
	w.allowForCorrections(evidence)
	if slices.ContainsFunc(w.cells, func(c *cell) bool { return len(c.time.fast) > 2 }) {
		evidence.Longer += min(w.setup.window, w.now)/1000 + ms // The slew toward fast clocks ages no entry.
	}
	if w.setup.moving.moves > 0 || w.timeWasCorrected() {
		// An entry may have been judged by another time than the one that admitted it.
		evidence.Shorter = 2 * worst
	}
}

func (w *world) timeWasCorrected() bool {
	return slices.ContainsFunc(w.cells, func(c *cell) bool { return c.time.confirmed })
}
