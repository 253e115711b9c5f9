package sim

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/correction"
	"larchfield.example/unidose/internal/lab/workload"
)

// These are the bounds of docs/guarantees.md on how long an entry of a history counts.
const (
	mostEarly          = time.Second
	mostEarlyAfterStep = 30 * time.Second
	mostLate           = 45 * time.Second
)

// wrongBeyond is the error of a clock that makes its machine faulty.
const wrongBeyond = 500 * ms

// longestRequest is more than any client waits for one answer.
const longestRequest = 10 * time.Minute

// timeWatch holds a cell's time against the true one, which only the simulator knows.
type timeWatch struct {
	// unsteady are the replicas whose clocks may go wrong, and wrong those that have.
	unsteady []*replicaNode
	wrong    map[*replicaNode]bool
	// byUnsteadiness has all five, the unsteady ones first.
	byUnsteadiness []*replicaNode
	// Both clocks of a machine are read from its counter.
	anyWrongCounter, anyReboot bool
	// misfounded says that three clocks were wrong before every replica had the time.
	misfounded bool
	// boots are those of the machines whose uptime the cell last knew.
	boots [replica.Size]uint64
	// wrongAtGap says that the time was wrong at a tick that reboots had left with under three uptimes to go by, and has yet to recover.
	wrongAtGap bool
	// wrongAt is when the time was last seen to be wrong.
	wrongAt time.Time
	// told says that the operator has tried to set the time.
	told bool
	// halted says that the cell can't tell the time.
	halted bool
	// lastTold is the last tick that told the time, and unmeasured the sum of the gaps between such ticks that no counters have measured.
	lastTold   *wire.Entry
	unmeasured time.Duration

	// applied is the furthest entry that was checked, and lead is how far the cell's time was ahead of the true one then.
	applied uint64
	lead    time.Duration
	// tick is the latest of those entries that is one.
	tick *wire.Entry
	// kept is a copy of what the cell knew of the time after that entry.
	kept *wire.Timekeeping
	// worstError is the most that it was off, either way, while the cell was not halted.
	worstError time.Duration
	// sheltered is the most by which its shelters could have lengthened a window, and margin the most by which its margin could.
	sheltered, margin time.Duration
	// corrections has each by its end. They say all unless the time, last seen as nowMS, was ever set back.
	corrections map[int64]*wire.Shelter
	nowMS       int64
	setBack     bool
	// Since most clocks were wrong: the latest that the time has been, and what it was while a cancellation was under way.
	latestMS     int64
	cancellingMS []int64
	// sent has, for each admitted_at that the cell has given since restoredAt, the latest first sending of such a task.
	sent       map[int64]time.Time
	restoredAt time.Time
}

func (c *cell) mostWereWrong() bool { return len(c.time.wrong) > 2 }

// uptimesAreSound reports whether the cell has known every machine's uptime all along, and none has been wrong.
func (c *cell) uptimesAreSound() bool {
	t := &c.time
	return !t.anyReboot && !t.anyWrongCounter && !slices.Contains(t.boots[:], 0)
}

// byThree returns the most that three of the cell's wall clocks have each been off, by some measure.
func (c *cell) byThree(measure func(*machine) time.Duration) time.Duration {
	var errors []time.Duration
	for _, r := range c.replicas {
		r.counter()
		errors = append(errors, measure(&r.machine))
	}
	slices.Sort(errors)
	return errors[len(errors)-3]
}

// forgetDates follows a restore, after which the cell knows nothing of the dates that it gave in the lost time.
func (c *cell) forgetDates() {
	c.time.applied, c.time.kept, c.time.sent, c.time.restoredAt = 0, nil, nil, c.w.clock()
}

// checkTime follows each entry that a replica is the first to apply.
func (c *cell) checkTime(r *replicaNode) {
	w, t, e := c.w, &c.time, r.engine()
	if r.last.Applied <= t.applied || r.tampered || e.AllTicks() == 0 {
		return
	}
	ticked := c.noteTicks(r.last.Applied)
	if t.kept == nil {
		c.takeUnseenGaps(e.Timekeeping())
		c.noteTimeAtGap(celltime.Clock{Timekeeping: e.Timekeeping()}, e.NowMS())
	}
	t.kept = proto.CloneOf(e.Timekeeping())
	t.applied, t.lead = r.last.Applied, time.UnixMilli(e.NowMS()).Sub(w.clock())
	t.nowMS, t.setBack = e.NowMS(), t.setBack || e.NowMS() < t.nowMS
	t.halted = e.Halt() == engine.HaltClock
	c.noteBoots(e.Timekeeping())
	c.noteCancellingAt(e.NowMS())
	c.checkShelters(t.kept)
	if t.halted {
		w.reached["entries applied while halted for the clock"]++
		if ticked && c.faulty() <= 2 && !c.mayNeedItsOperator() {
			w.fail("cell %s is halted, though only %d of its machines are faulty", c.name, c.faulty())
		}
		return
	}
	c.checkLead(t.lead)
	if ticked {
		c.checkAges(e)
	}
}

// noteTicks goes through the ticks among the entries that are new, and reports whether there is one.
// A replica may apply many at once, and date tasks by a time that is gone again when it has finished.
// So those before the last are played again, to find how far off that time was.
func (c *cell) noteTicks(through uint64) bool {
	t := &c.time
	var ticks []*wire.Entry
	for index := through; index > t.applied; index-- {
		if entry := c.committed(index); entry.TickMs != 0 {
			ticks = append(ticks, entry)
		}
	}
	if len(ticks) == 0 {
		return false
	}
	t.tick = ticks[0]
	if t.kept == nil {
		return true
	}
	clock, nowMS := celltime.Clock{Timekeeping: t.kept}, t.nowMS
	for i, tick := range slices.Backward(ticks) {
		lastMS, markedMS, isGap := nowMS, clock.UnmeasuredSince(0), lacksUptimes(clock, tick)
		if nowMS, _ = clock.Tick(nowMS, tick.Clocks); clock.Halted() {
			continue
		}
		if isGap {
			c.noteTimeAtGap(clock, nowMS)
		}
		t.wrongAtGap = t.wrongAtGap && (c.mayBeWrong(clock, nowMS) || c.w.clock().Sub(t.wrongAt) < longestRequest)
		if lastMS != 0 {
			c.noteGap(tick, time.Duration(max(0, nowMS-lastMS))*ms, time.Duration(clock.UnmeasuredSince(0)-markedMS)*ms)
		}
		t.lastTold = tick
		if i > 0 {
			c.checkLead(time.UnixMilli(nowMS).Sub(c.w.clock()))
		}
	}
	return true
}

// lacksUptimes reports whether a tick hears a machine in a new boot, and under three whose uptime the cell knows.
func lacksUptimes(clock celltime.Clock, tick *wire.Entry) bool {
	known, rebooted := 0, false
	for i, m := range clock.Machines {
		if reading := tick.Clocks[i]; reading.WallMs > 0 && reading.Boot != m.Boot {
			rebooted = true
		} else if reading.WallMs > 0 && m.Set {
			known++
		}
	}
	return rebooted && known < 3
}

// noteTimeAtGap follows such a tick.
func (c *cell) noteTimeAtGap(clock celltime.Clock, nowMS int64) {
	c.time.wrongAtGap = c.time.wrongAtGap || c.time.anyReboot && c.mostWereWrong() && c.mayBeWrong(clock, nowMS)
}

// mayBeWrong counts the time without its recent steps too, since the cell can't tell if one was undone meanwhile.
func (c *cell) mayBeWrong(clock celltime.Clock, nowMS int64) bool {
	isWrong := func(ms int64) bool { return time.UnixMilli(ms).Sub(c.w.clock()).Abs() > wrongBeyond }
	earliestMS, latestMS := clock.Range(nowMS)
	return isWrong(earliestMS) || isWrong(latestMS)
}

// noteGap takes a tick that has moved the time on. It is measured if a counter ran through it, and no wrong ones can outvote that.
// But a step that fewer than three counters deny reads just as if those had stood still, so the cell may have marked it as a gap.
func (c *cell) noteGap(tick *wire.Entry, gap, marked time.Duration) {
	t, ranThrough, measured := &c.time, 0, gap
	for _, r := range c.replicas {
		if is := tick.Clocks[r.id-1]; t.lastTold != nil && is.WallMs > 0 && !r.machine.hadWrongCounter {
			if was := t.lastTold.Clocks[r.id-1]; is.Boot == was.Boot {
				ranThrough, measured = ranThrough+1, min(measured, time.Duration(is.UptimeMs-was.UptimeMs)*ms)
			}
		}
	}
	wrong := c.count(func(r *replicaNode) bool { return tick.Clocks[r.id-1].WallMs > 0 && r.machine.hadWrongCounter })
	switch {
	case wrong > ranThrough:
		t.unmeasured += gap + celltime.WrongMS*ms
	case ranThrough == 0:
		t.unmeasured += gap
	case ranThrough < 3 && marked > celltime.WrongMS*ms && c.mayHaveStepped(marked):
		t.unmeasured += min(marked, gap-measured+celltime.WrongMS*ms)
	}
}

// mayHaveStepped reports whether three wall clocks have swung enough for a correction of that length.
func (c *cell) mayHaveStepped(length time.Duration) bool {
	swing := c.byThree(func(m *machine) time.Duration { return m.fastest + m.slowest })
	if c.time.anyWrongCounter && c.mostWereWrong() {
		swing += c.w.now // Two slow counters can lengthen a step that a third clock bears out.
	}
	return swing != 0 && length <= 2*swing+2*clocksAgree
}

// takeUnseenGaps is for the first entries of a restored cell, which can't be played again.
func (c *cell) takeUnseenGaps(k *wire.Timekeeping) {
	t := &c.time
	t.lastTold, t.unmeasured = nil, max(t.unmeasured, time.Duration(celltime.Clock{Timekeeping: k}.UnmeasuredSince(0))*ms)
}

// checkLead is told how far ahead of the true time a cell that is not halted has got.
func (c *cell) checkLead(lead time.Duration) {
	if c.time.worstError = max(c.time.worstError, lead.Abs()); lead.Abs() > wrongBeyond {
		c.time.wrongAt = c.w.clock()
	}
	if lead > c.byThree(func(m *machine) time.Duration { return m.fastest })+500*ms {
		c.w.fail("the time of cell %s is %v ahead, which no three of its clocks have been", c.name, lead)
	}
}

// committed returns the entry that most disks have at an index.
func (c *cell) committed(index uint64) *wire.Entry {
	entry, most := &wire.Entry{}, 0
	for _, r := range c.replicas {
		term := r.disk.term(index)
		if holders := c.count(func(other *replicaNode) bool { return other.disk.term(index) == term }); term != 0 && holders > most {
			entry, most = &wire.Entry{}, holders
			if entry.UnmarshalVT(r.disk.entries[index-r.disk.head.GetBaseIndex()-1].Data) != nil {
				entry.Reset()
			}
		}
	}
	return entry
}

// faulty counts the machines that the last tick did not hear, or that have had a wrong clock.
func (c *cell) faulty() int {
	return c.count(func(r *replicaNode) bool { return c.time.wrong[r] || c.time.tick.Clocks[r.id-1].WallMs == 0 })
}

func (c *cell) noteBoots(k *wire.Timekeeping) {
	for i, m := range k.Machines {
		if c.time.boots[i] = m.Boot; !m.Set {
			c.time.boots[i] = 0
		}
	}
}

// misledSince reports whether the cell may have had nothing but wrong clocks to go by, at some moment from that one on.
// A gap is an excuse only if the time was wrong then, and only while it is wrong.
func (c *cell) misledSince(since time.Time) bool {
	t := &c.time
	isWrong := t.lead.Abs() > wrongBeyond || !t.wrongAt.Before(since)
	return t.misfounded || c.mostWereWrong() && t.anyWrongCounter || t.wrongAtGap && isWrong
}

// checkAges fails if the cell takes a task to be older than it truly is, and so would end its entries early.
func (c *cell) checkAges(e *engine.Engine) {
	allowed := mostEarly
	if c.mostWereWrong() {
		allowed = mostEarlyAfterStep
	}
	if c.mostWereWrong() && c.time.anyWrongCounter {
		allowed += c.byThree(func(m *machine) time.Duration { return m.fastest }) + c.byThree(func(m *machine) time.Duration { return m.slowest })
	}
	clock, worst := celltime.Clock{Timekeeping: e.Timekeeping()}, int64(0)
	for admittedMS, sentAt := range c.time.sent {
		if age := c.w.clock().Sub(sentAt) + allowed; age <= c.w.setup.window {
			worst = max(worst, clock.Before(e.NowMS(), age.Milliseconds())-admittedMS)
		}
	}
	if worst > 0 {
		c.w.fail("cell %s takes a task to be %v older than it is", c.name, allowed+time.Duration(worst)*ms)
	}
}

// checkShelters fails if entries would count for longer than the clocks' faults excuse. The audit then holds the cell to its shelters.
func (c *cell) checkShelters(k *wire.Timekeeping) {
	t := &c.time
	margin, corrected := time.Duration(k.Margin.GetLengthMs())*ms, time.Duration(0)
	if margin > 0 {
		c.w.reached["window widened for late readings"]++
	}
	if margin > mostLate {
		c.w.fail("cell %s widens its window by %v", c.name, margin)
	}
	for _, made := range k.Corrections {
		c.w.reached["time corrected"]++
		length := time.Duration(made.LengthMs) * ms
		t.corrections[made.ThroughMs], corrected = made, corrected+length
		if !made.Unmeasured && !t.told && !c.mayHaveStepped(length) {
			c.w.fail("cell %s lets %v age nothing, though it could tell that they had passed", c.name, length)
		}
	}
	if gaps := time.Duration(celltime.Clock{Timekeeping: k}.UnmeasuredSince(0)) * ms; !t.told && gaps > t.unmeasured {
		c.w.fail("cell %s takes %v to be unmeasured, though counters have measured all but %v", c.name, gaps, t.unmeasured)
	}
	t.sheltered, t.margin = max(t.sheltered, margin+corrected), max(t.margin, margin)
}

// checkPassed follows an operator's word that the time has passed, and fails if an earlier gap still ages nothing.
func (c *cell) checkPassed(stated time.Time) {
	clock := celltime.Clock{Timekeeping: c.time.kept}
	if c.time.kept == nil || c.mostWereWrong() || c.time.restoredAt.After(stated) || c.w.clock().Sub(stated) > clocksAgree {
		return
	}
	if clock.UnmeasuredSince(0) > clock.UnmeasuredSince(stated.UnixMilli()) {
		c.w.fail("cell %s lets a gap age nothing, though its operator has said that it passed", c.name)
	}
}

// noteAdmission is told of every record that a client gets.
func (w *world) noteAdmission(j *job) {
	t := &w.cell(j.record.Cell).time
	if t.sent == nil {
		t.sent = map[int64]time.Time{}
	}
	if j.sentAt.After(t.restoredAt) && j.sentAt.After(t.sent[j.record.AdmittedMs]) {
		t.sent[j.record.AdmittedMs] = j.sentAt
	}
}

// checkRefusedDate fails if a task got a final refusal for a date that was right.
// A majority of wrong clocks is an excuse only if the cell had nothing else to go by.
func (w *world) checkRefusedDate(j *job, r *replicaNode, answer *replica.Answer, sentAt time.Time) {
	refusal, datedAt := answer.Refusal, time.Unix(0, j.program.Plan().DatedNS)
	if answer.Why == engine.MayHaveEnded && slices.ContainsFunc(w.cells, func(c *cell) bool { return datedAt.Before(c.fencedUntil) }) {
		return
	}
	// A replica whose own clock is wrong goes by its peers', whose readings come too late
	// for a limit of under a second.
	unaided := r.cell.time.wrong[r] && refusal == engine.TooNew && w.setup.ahead < time.Second
	if unaided || r.cell.misledSince(sentAt) {
		return
	}
	if refusal == engine.TooNew && datedAt.Before(sentAt.Add(w.setup.ahead)) {
		w.fail("%s refused task %s as too new, and it is not", r, j.ID)
	}
	if refusal == engine.TooOld && w.clock().Sub(datedAt) < w.setup.window-2*clocksAgree && w.setup.retention > day {
		w.fail("%s refused task %s as too old, and it is not", r, j.ID)
	}
}

// unheardClock names a healed replica whose clock, as it is now, the last tick did not carry.
// Until there is none, a cell that was misled can rightly refuse a new task.
func (w *world) unheardClock(broken []*replicaNode) string {
	for _, c := range w.cells {
		if !c.misledSince(time.Time{}) {
			continue
		}
		machines := c.furthest().Timekeeping().Machines
		for i, r := range c.replicas {
			heard := i < min(len(machines), len(c.time.tick.GetClocks())) && c.time.tick.Clocks[i].GetWallMs() > 0 &&
				(time.Duration(machines[i].OffsetMs)*ms+c.time.lead-r.clockError).Abs() < 500*ms
			if !heard && !slices.Contains(broken, r) {
				return "no tick carries the clock of " + r.name
			}
		}
	}
	return ""
}

// allowForWrongTime has the audit lengthen the window by the corrections in it, and by the margin. Where it can't know
// which of them an entry has lived through, it allows for any, and for as much as the time was seen to be off.
func (w *world) allowForWrongTime(evidence *workload.Evidence) {
	for _, c := range w.cells {
		if c.mostWereWrong() {
			evidence.WrongBy = max(evidence.WrongBy, c.time.worstError)
		}
	}
	if t := &w.cells[0].time; len(w.cells) == 1 && t.correctionsSayAll() {
		evidence.Longer = t.margin
		for _, throughMS := range slices.Sorted(maps.Keys(t.corrections)) {
			// The walls may have gained this much of it before the step, while the cell gave dates.
			made := t.corrections[throughMS]
			gainedMS := min(made.LengthMs, celltime.WrongMS)
			if made.Unmeasured && len(t.wrong) == 0 {
				gainedMS = 0
			}
			evidence.Longer += time.Duration(gainedMS) * ms
			evidence.Corrections = append(evidence.Corrections, correction.Span{FromUS: (throughMS - made.LengthMs + gainedMS) * 1000, ToUS: throughMS * 1000})
		}
		return
	}
	// An entry may have been judged by another time than the one that admitted it.
	evidence.Longer, evidence.Shorter = 2*evidence.WrongBy, 2*evidence.WrongBy
	for _, c := range w.cells {
		evidence.Longer += c.time.sheltered
	}
}

// correctionsSayAll is false of a restored cell with a gap, which may span tasks that its lost history decided with none.
func (t *timeWatch) correctionsSayAll() bool {
	hasGap := slices.ContainsFunc(slices.Collect(maps.Values(t.corrections)), (*wire.Shelter).GetUnmeasured)
	if t.told || t.setBack || hasGap && !t.restoredAt.IsZero() {
		return false
	}
	return len(t.corrections) < celltime.MaxCorrections
}

// mayLag reports whether the cell is behind the other by about all that a move allows.
func (c *cell) mayLag(other *cell) bool { return other.time.lead-c.time.lead > 9*time.Second }

func (w *world) anyCellMayLag() bool {
	return slices.ContainsFunc(w.cells, func(c *cell) bool { return slices.ContainsFunc(w.cells, c.mayLag) })
}
