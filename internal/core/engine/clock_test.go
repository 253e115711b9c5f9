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
	"larchfield.example/unidose/pharmacy/pharmacytest"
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
	kind := &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{TimeMs: c.Now.Add(lead).UnixMilli()}}
	if got := c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: rand.Uint64(), Kind: kind}}}); got.Refusal != want {
		t.Fatalf("confirming a time %v ahead got %+v, want refusal %d", lead, got, want)
	}
}

func TestAMajorityOfClocksSlewsTheTimeByAThousandthAndTwoDoNotAtAll(t *testing.T) {
	c := et.New(t)
	c.TickWith(time.Second, rightClocks)
	c.TickWith(1000*time.Second, et.Clocks{50 * minute, 50 * minute, 0})
	wantLead(t, c, 0, "")
	c.TickWith(1000*time.Second, allOffBy(50*minute))
	wantLead(t, c, time.Second, "")
	c.TickWith(5000*time.Second, rightClocks)
	wantLead(t, c, 0, "")
}

func TestAHaltedCellKeepsTimeAndFailsWhatIsLateBeforeAnythingGoesOn(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.WantSent("formulary", "o1")
	c.TickWith(time.Second, et.Clocks{2 * hour, -2 * hour, 9 * day, 0, 0})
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

func TestHowAnOutageOfTwentyMinutesIsMadeUpFor(t *testing.T) {
	for name, test := range map[string]struct {
		before, after et.Clocks
		lead          time.Duration
		halt          string
	}{
		"right clocks":                     {rightClocks, rightClocks, 0, ""},
		"two of three fast":                {rightClocks, et.Clocks{30 * minute, 30 * minute, 0}, 0, ""},
		"two of three days slow":           {rightClocks, et.Clocks{-day, -day, 0}, 0, ""},
		"two of three a little slow":       {rightClocks, et.Clocks{-minute, -minute, 0}, -minute, ""},
		"two of three mended meanwhile":    {et.Clocks{day, day, 0}, et.Clocks{0, 0, 0}, 0, ""},
		"all as fast as they were before":  {allOffBy(30 * minute), allOffBy(30 * minute), 0, ""},
		"all earlier than the cell's time": {rightClocks, allOffBy(-30 * minute), -20 * minute, ""},
		"three over an hour fast":          {rightClocks, et.Clocks{hour, hour, hour, 0, 0}, -20 * minute, engine.HaltClock},
		"three days slow":                  {rightClocks, et.Clocks{-day, -day, -day, 0, 0}, -20 * minute, engine.HaltClock},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			c.TickWith(0, test.before)
			c.Outage(20*minute, test.after)
			wantLead(t, c, test.lead, test.halt)
			if test.halt != "" {
				c.TickWith(0, rightClocks)
				wantLead(t, c, 0, "")
			}
		})
	}
}

func TestLateReadingsJustBeforeAnOutageDoNotMakeItSeemLonger(t *testing.T) {
	const lag = 5 * time.Second
	c := et.New(t)
	c.TickWith(0, rightClocks)
	c.Outage(minute, et.Clocks{-lag, 0, 0})
	c.TickWith(0, rightClocks)
	wantLead(t, c, -lag, "")

	// Tasks are dated by the time that lags, so to make up the lag now would age them.
	c.TickWith(0, et.Clocks{0, -lag, -lag, -lag, 0})
	c.Outage(minute, rightClocks)
	wantLead(t, c, -lag, "")
}

func TestAFastClockThatIsMendedDuringAnOutageDoesNotMakeItSeemShorter(t *testing.T) {
	c := et.New(t)
	c.TickWith(0, rightClocks)
	c.TickWith(0, et.Clocks{2 * minute, 0, 0, 0, 0})
	c.Outage(6*minute, et.Clocks{0, 0, 0})
	wantLead(t, c, 0, "")
}

func TestClocksUnheardSinceAnOutageDoNotMakeARightClockSeemFast(t *testing.T) {
	const lag = 10 * minute
	c := et.New(t)
	c.TickWith(0, rightClocks)
	c.Outage(2*lag, et.Clocks{-lag, -lag, 0})
	wantLead(t, c, -lag, "")
	c.Outage(time.Second, et.Clocks{0, 0, 0})
	wantLead(t, c, -lag, "")
}

func TestAnOutageThatFewerThanThreeClocksBearOutFailsWaitingOrdersAndAgesNoDose(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.TickWith(day-10*minute, rightClocks)
	c.Offer(c.Order("waiting", "bob", "aspirin"))
	c.WantSent("formulary", "waiting")
	c.Outage(time.Second, et.Clocks{-day, -day, 30 * minute})
	c.Want("waiting", "failed deadline")
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	c.Want("o2", "rejected interaction")
}

func TestAnOutageThatTheClocksBearOutCountsTowardADosesDay(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.TickWith(day-10*minute, rightClocks)
	c.Outage(20*minute, rightClocks)
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	c.WantSent("cabinet", "o2")
}

func TestANewCellWaitsForThreeClocksThatAgree(t *testing.T) {
	e, err := engine.Restore("a", pharmacytest.Rules, et.Disk{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	const rightMS, wrongMS = 1_800_000_000_000, 1_900_000_000_000
	booted := slices.Repeat([]*wire.Uptime{{Boot: 7}}, 5)
	e.Begin(&wire.Entry{Settings: &wire.Settings{}, Uptimes: booted, TickMs: 1, ClocksMs: []int64{wrongMS, wrongMS, rightMS, rightMS, 0}})
	if e.Halt() != engine.HaltClock {
		t.Errorf("it took the time %d", e.NowMS())
	}
	e.Begin(&wire.Entry{Uptimes: booted, TickMs: 101, ClocksMs: []int64{wrongMS, wrongMS, rightMS, rightMS, rightMS}})
	if e.Halt() != "" || e.NowMS() != rightMS {
		t.Errorf("it has the time %d and the halt %q", e.NowMS(), e.Halt())
	}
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
	c.TickWith(time.Second, allOffBy(-30*minute))
	confirm(t, c, -30*minute, engine.Accepted)
	c.Want("o1", "failed deadline")
}

func TestACellIsNotSetBackToATimeWhoseDosesItHasForgotten(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.TickWith(time.Second, rightClocks)
	c.Outage(0, allOffBy(8*day))
	confirm(t, c, 8*day, engine.Accepted) // The clocks and the operator are both wrong.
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

func TestAHospitalDoesNotMoveToACellThatIsAheadBecauseItWasCorrected(t *testing.T) {
	for name, sourceToo := range map[string]bool{"and the source still lags": false, "earlier than the source was": true} {
		t.Run(name, func(t *testing.T) {
			a, b := twoCells(t)
			correct := func(c *et.Cell) {
				c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ConfirmTime{
					ConfirmTime: &wire.ConfirmTime{TimeMs: c.NowMS() + (50 * minute).Milliseconds()},
				}}}})
			}
			correct(b)
			a.Tick(20 * time.Hour)
			b.Tick(20 * time.Hour)
			a.Dispense(a.Order("o1", "ann", "saline")) // In b it would look 50 minutes old.
			if sourceToo {
				correct(a)
			}
			begin(t, a, b)
			step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.OutOfStep)
		})
	}
}

// thawed returns a cell whose machines were frozen for 15 minutes, in which its monotonic
// clock stood still.
func thawed(t *testing.T) *et.Cell {
	c := et.New(t)
	c.TickWith(0, rightClocks)
	c.MonotonicError = -15 * minute
	c.TickWith(15*minute, rightClocks)
	wantLead(t, c, -15*minute, "")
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

func TestADoseCountsForAWholeDayWhileTheCellMakesUpForAFreeze(t *testing.T) {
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
