package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

const (
	minute = time.Minute
	hour   = time.Hour
	day    = 24 * time.Hour
)

func allOffBy(lead time.Duration) et.Clocks { return slices.Repeat(et.Clocks{lead}, 5) }

var rightClocks = allOffBy(0)

// wantLead checks how far the cell's time is ahead of the true one, and whether it serves.
func wantLead(t *testing.T, c *et.Cell, lead time.Duration, halt string) {
	t.Helper()
	if got := time.UnixMilli(c.NowMS()).Sub(c.Now); got != lead || c.Halt() != halt {
		t.Fatalf("the cell is %v ahead with halt %q, want %v and %q", got, c.Halt(), lead, halt)
	}
}

func confirm(t *testing.T, c *et.Cell, lead time.Duration, want engine.Refusal) {
	t.Helper()
	giveTime(t, c, lead, false, want)
}

func giveTime(t *testing.T, c *et.Cell, lead time.Duration, passed bool, want engine.Refusal) {
	t.Helper()
	kind := &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{TimeMs: c.Now.Add(lead).UnixMilli(), Passed: passed}}
	if got := c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: rand.Uint64(), Kind: kind}}}); got.Refusal != want {
		t.Fatalf("confirming a time %v ahead got %+v, want refusal %d", lead, got, want)
	}
}

func TestAHaltedCellKeepsTimeAndFailsWhatIsLateBeforeAnythingGoesOn(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.WantSent("formulary", "o1")
	c.TickWith(time.Second, et.Clocks{2 * hour, 2 * hour, 2 * hour, 0, 0})
	wantLead(t, c, 0, engine.HaltClock)
	c.Reply("formulary", "o1", et.Free)
	c.TickWith(minute, et.Clocks{2 * hour, -2 * hour, 0, 0, 0})
	wantLead(t, c, 0, "")
	c.Want("o1", "failed deadline")
	c.WantSent("cabinet")
}

func TestAMonotonicClockThatJumpsIsNotBelieved(t *testing.T) {
	c := et.New(t)
	c.TickWith(time.Second, rightClocks)
	c.MonotonicError = 8 * day
	c.TickWith(time.Second, rightClocks)
	wantLead(t, c, 0, "")
	c.TickWith(3*day, rightClocks) // The wall clocks bear out a long pause.
	wantLead(t, c, 0, "")
}

func TestAFastClockThatIsMendedDuringAnOutageDoesNotMakeItSeemShorter(t *testing.T) {
	c := et.New(t)
	c.TickWith(0, rightClocks)
	c.TickWith(0, et.Clocks{2 * minute, 0, 0, 0, 0})
	c.Outage(6*minute, et.Clocks{0, 0, 0})
	wantLead(t, c, 0, "")
}

func TestAnOutageCountsTowardADosesDayOnlyOnceItIsSaidToHavePassed(t *testing.T) {
	for name, end := range map[string]func(*et.Cell){
		"an operator says so":  func(c *et.Cell) { giveTime(t, c, 0, true, engine.Accepted) },
		"as long again passes": func(c *et.Cell) { c.Tick(time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			c.Dispense(c.Order("o1", "ann", "aspirin"))
			c.TickWith(day-10*minute, rightClocks)
			c.Outage(20*minute, rightClocks)
			giveTime(t, c, 0, false, engine.Accepted)
			c.Tick(10*minute - time.Millisecond)
			wantLead(t, c, 0, "")
			c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
			c.WantSent("cabinet")
			if doses := c.Doses("ann", c.LastPosition()).Doses; len(doses) != 1 || c.UnmeasuredMS() != (20*minute).Milliseconds() {
				t.Errorf("%d doses count, and %d ms are unmeasured", len(doses), c.UnmeasuredMS())
			}
			end(c)
			c.Place(c.Order("o3", "ann", "warfarin"), et.Clashing)
			c.WantSent("cabinet", "o3")
		})
	}
}

func TestAnOutageLengthensNeitherTheCheckOfADateNorTheDayOfALaterDose(t *testing.T) {
	c := et.New(t)
	old := c.Order("o1", "ann", "aspirin")
	c.TickWith(day-10*minute, rightClocks)
	c.Outage(20*minute, rightClocks)
	wantRefusal(t, c, old, engine.TooOld)
	c.Dispense(c.Order("o2", "ann", "aspirin"))
	c.Tick(day)
	c.Place(c.Order("o3", "ann", "warfarin"), et.Clashing)
	c.WantSent("cabinet", "o3")
}

func TestADoseThatAnOutageKeepsCountingOutlivesItsRetention(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.RetentionMs = s.WindowMs + s.AheadMs + s.DeadlineMs })
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Outage(50*minute, rightClocks)
	sweep(c, day-minute)
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	c.WantSent("cabinet")
}

func TestWhileTheMajorityIsUnderAnHourAwayNoDateThatEitherAllowsIsRefusedForGood(t *testing.T) {
	for _, lead := range []time.Duration{59 * minute, -59 * minute} {
		for offset, want := range map[time.Duration]engine.Refusal{
			min(0, lead) - day - 1: engine.TooOld, min(0, lead) - day: engine.Accepted,
			max(0, lead) + 5*minute: engine.Accepted, max(0, lead) + 5*minute + 1: engine.TooNew,
		} {
			c := et.New(t)
			c.TickWith(0, allOffBy(lead))
			order := c.Order("o1", "ann", "aspirin")
			order.OrderedAt = c.Now.Add(offset).Format(time.RFC3339Nano)
			wantRefusal(t, c, order, want)
		}
	}
}

func TestADoseThatIsDueByOneTimeAndNotTheOtherIsNeitherReleasedNorRefused(t *testing.T) {
	c := et.New(t)
	c.TickWith(0, allOffBy(30*minute))
	order := c.Order("o1", "ann", "aspirin")
	order.Validity.NotBeforeNS = c.Now.Add(30 * minute).UnixNano()
	wantRefusal(t, c, order, engine.TimeInDoubt)
}

func TestAnOperatorMayConfirmTheCellsOwnTimeAgainstItsClocks(t *testing.T) {
	c := et.New(t)
	c.TickWith(time.Second, allOffBy(10*hour))
	confirm(t, c, 5*hour, engine.Declined)
	wantLead(t, c, 0, engine.HaltClock)
	confirm(t, c, -time.Second, engine.Accepted)
	c.TickWith(hour, allOffBy(10*hour))
	wantLead(t, c, 0, "")

	// Clocks that were mended are heeded again.
	c.TickWith(time.Second, rightClocks)
	c.TickWith(time.Second, allOffBy(10*hour))
	wantLead(t, c, 0, engine.HaltClock)
}

func TestConfirmingALaterTimeAgesNothingThatTheCellLivedThrough(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "aspirin")
	c.Dispense(order)
	c.TickWith(time.Second, allOffBy(8*day))
	confirm(t, c, 8*day, engine.Accepted)
	wantLead(t, c, 8*day, "")
	clashing := func(id string) {
		later := c.Order(id, "ann", "warfarin")
		later.OrderedAt = c.Now.Add(8 * day).Format(time.RFC3339Nano)
		c.Place(later, et.Clashing)
	}

	c.TickWith(day-2*time.Second, allOffBy(8*day))
	clashing("o2")
	c.Want("o2", "rejected interaction")
	c.Want("o1", "dispensed")
	c.TickWith(time.Second, allOffBy(8*day))
	clashing("o3")
	c.WantSent("cabinet", "o3")
}

func TestConfirmingAnEarlierTimeKeepsDosesAndDeadlines(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Place(c.Order("out", "bob", "saline"), et.Free)
	c.WantSent("cabinet", "out")
	c.Open("cabinet", et.Settle)
	c.WantSent("cabinet", "settle out")
	c.TickWith(time.Second, allOffBy(-2*day))
	confirm(t, c, -2*day, engine.Accepted)
	wantLead(t, c, -2*day, "")
	earlier := func(id, patient string) pharmacy.Order {
		order := c.Order(id, patient, "warfarin")
		order.OrderedAt = c.Now.Add(-2 * day).Format(time.RFC3339Nano)
		return order
	}

	c.Place(earlier("o2", "ann"), et.Clashing)
	c.Want("o2", "rejected interaction")
	c.Offer(earlier("slow", "cy"))
	c.TickWith(et.Deadline, allOffBy(-2*day))
	c.Want("slow", "failed deadline")
	c.Reply("cabinet", "out", "")
	c.Want("out", "failed deadline")
}

func TestSettingARunningCellBackFailsItsWaitingOrdersAtOnce(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.TickWith(time.Second, allOffBy(-2*hour))
	confirm(t, c, -2*hour, engine.Accepted)
	c.Want("o1", "failed deadline")
}

func TestAStepOfTheWallClocksBringsNoDeadlineNearerOrFurther(t *testing.T) {
	for _, step := range []time.Duration{30 * minute, -30 * minute} {
		c := et.New(t)
		c.Close("formulary")
		c.Offer(c.Order("o1", "ann", "aspirin"))
		c.TickWith(et.Deadline-5*time.Second, rightClocks)
		c.TickWith(0, allOffBy(step))
		wantLead(t, c, step, "")
		c.TickWith(4*time.Second, allOffBy(step))
		c.Want("o1", "pending")
		c.TickWith(time.Second, allOffBy(step))
		c.Want("o1", "failed formulary_unavailable")
	}
}

// The order is dated 30 minutes ahead, and reads its chart once the correction for that has been taken back.
func TestAnOrderThatWaitsWhileAStepIsMendedStillFindsTheLastDaysDoses(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Tick(day - minute)
	c.TickWith(0, allOffBy(30*minute))
	c.Offer(c.Order("o2", "ann", "warfarin"))
	c.Tick(time.Second)
	c.Reply("formulary", "o2", et.Clashing)
	c.Want("o2", "rejected interaction")
}

func TestAnOutageOfHoursAgesADoseOnlyOnTheOperatorsWord(t *testing.T) {
	for passed, left := range map[bool]time.Duration{true: 14 * hour, false: day} {
		c := et.New(t)
		c.Dispense(c.Order("o1", "ann", "aspirin"))
		c.Outage(10*hour, rightClocks)
		wantLead(t, c, -10*hour, engine.HaltClock)
		giveTime(t, c, 0, passed, engine.Accepted)
		c.Tick(0)
		wantCountsFor(t, c, left)
	}
}

func TestAMovedDoseThatItsSourceDatedWhileBehindCountsForAWholeDay(t *testing.T) {
	for name, destinationToo := range map[string]bool{"the source was behind": false, "both cells were": true} {
		t.Run(name, func(t *testing.T) {
			a, b := twoCells(t)
			a.Dispense(a.Order("o1", "ann", "aspirin"))
			a.MonotonicError = -50 * minute
			if destinationToo {
				b.MonotonicError = -50 * minute
			}
			a.Tick(50 * minute)
			b.Tick(50 * minute)
			move(t, a, b)
			move(t, b, a)
			move(t, a, b)
			wantCountsFor(t, b, day)
		})
	}
}

func TestAShelterThatAMoveBringsLengthensNoLaterDoseAndOutlastsTheRetention(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(a.Order("o1", "ann", "aspirin"))
	a.Outage(2*et.Retention, rightClocks)
	confirm(t, a, 0, engine.Accepted)
	b.Tick(2 * et.Retention)
	move(t, a, b)
	b.Want("o1", "dispensed")
	wantCountsFor(t, b, day)
	b.Dispense(b.Order("later", "bob", "aspirin"))
	b.Tick(day)
	b.Place(b.Order("next-day", "bob", "warfarin"), et.Clashing)
	b.WantSent("cabinet", "next-day")
}

func TestACellIsNotSetBackToATimeWhoseDosesItHasForgotten(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.TickWith(time.Second, rightClocks)
	c.Outage(0, allOffBy(8*day))
	giveTime(t, c, 8*day, true, engine.Accepted) // The clocks and the operator are both wrong.
	c.TickWith(time.Second, rightClocks)
	confirm(t, c, 0, engine.Declined)
	c.TickWith(day, rightClocks)
	confirm(t, c, 0, engine.Accepted)
	wantLead(t, c, 0, "")
}

func TestAHospitalDoesNotMoveToACellWhoseTimeIsAhead(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(a.Order("o1", "ann", "saline"))
	b.Tick(2 * minute)
	m := begin(t, a, b)
	step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.OutOfStep)
	a.Tick(minute + 49*time.Second)
	step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.OutOfStep)
	a.Tick(time.Second)
	copyAll(t, m, a, b)
}

// thawed returns a cell whose machines were frozen for 15 minutes, in which its monotonic
// clock stood still.
func thawed(t *testing.T) *et.Cell {
	c := et.New(t)
	c.TickWith(0, rightClocks)
	c.MonotonicError = -15 * minute
	c.TickWith(15*minute, rightClocks)
	wantLead(t, c, 0, "")
	return c
}

func TestAfterAFreezeADoseIsDueIfItsSendersClockAgreesWithTheReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		ordered, sent, due time.Duration
		want               engine.Refusal
	}{
		"ordered now, for now":                 {0, 0, 0, engine.Accepted},
		"ordered hours ago, for now":           {-4 * hour, 0, 0, engine.Accepted},
		"the sender agrees with the cell":      {-4 * hour, -15 * minute, 0, engine.TimeInDoubt},
		"for later":                            {0, 0, 6 * minute, engine.NotDue},
		"for later, by a sender who is ahead":  {0, hour, hour, engine.NotDue},
		"for later than the sender's own time": {0, -4 * minute, 2 * minute, engine.TimeInDoubt},
	} {
		t.Run(name, func(t *testing.T) {
			c := thawed(t)
			order := c.Order("o1", "ann", "aspirin")
			order.OrderedAt = c.Now.Add(test.ordered).Format(time.RFC3339Nano)
			order.SendersClockNS, order.Validity.NotBeforeNS = c.Now.Add(test.sent).UnixNano(), c.Now.Add(test.due).UnixNano()
			wantRefusal(t, c, order, test.want)
		})
	}
}

func TestADoseCountsForAWholeDayAfterAFreeze(t *testing.T) {
	c := thawed(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.TickWith(day/2, rightClocks)
	c.TickWith(day/2-time.Second, rightClocks)
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	c.Want("o2", "rejected interaction")
	c.TickWith(2*time.Second, rightClocks)
	c.Place(c.Order("o3", "ann", "warfarin"), et.Clashing)
	c.WantSent("cabinet", "o3")
}

func TestARightDateIsNotTooOldWhileTheTimeWaitsForClocksThatWereSetBack(t *testing.T) {
	const window, lead = 2 * time.Second, 3 * time.Second
	for age, want := range map[time.Duration]engine.Refusal{0: engine.Accepted, window: engine.Accepted, window + 1: engine.TooOld} {
		c := et.New(t, func(s *wire.Settings) { s.WindowMs = window.Milliseconds() })
		c.TickWith(100*time.Millisecond, et.Clocks{lead, lead, lead, lead, lead})
		c.TickWith(100*time.Millisecond, rightClocks)
		order := c.Order("o1", "ann", "aspirin")
		order.OrderedAt = c.Now.Add(-age).Format(time.RFC3339Nano)
		if got := c.Offer(order).Refusal; got != want {
			t.Errorf("an order that is %v old got %v, want %v", age, got, want)
		}
	}
}

func TestARightDateIsServedOnceClocksThatWereFastAcrossARebootAreMended(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) {
		s.WindowMs, s.AheadMs, s.DeadlineMs, s.RetentionMs = 1000, 1000, 1000, minute.Milliseconds()
	})
	c.Outage(time.Second, allOffBy(30*minute))
	cancelAs(c, "ward", "o1")
	c.TickWith(2*minute, allOffBy(30*minute))
	c.Tick(time.Second)
	c.Tick(time.Second)
	wantRefusal(t, c, c.Order("o2", "ann", "aspirin"), engine.Accepted)
}

func TestClocksThatStepBackLetInNoOrderWhoseCancellationHasExpired(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) {
		s.WindowMs, s.AheadMs, s.DeadlineMs, s.RetentionMs = 1000, 1000, 1000, minute.Milliseconds()
	})
	order := c.Order("o1", "ann", "aspirin")
	cancelAs(c, "ward", "o1")
	sweep(c, 2*minute)
	c.TickWith(0, allOffBy(-2*minute))
	wantLead(t, c, -2*minute, "")
	wantRefusal(t, c, order, engine.TooOld) // Its date is the cell's time.
}
