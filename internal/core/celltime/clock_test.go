package celltime_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
)

const (
	second = 1000
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
)

// A move is one tick of a script.
type move struct {
	after int64
	// walls and counters say how far ahead each machine's clocks are from now on.
	walls, counters [5]int64
	down            []int
	reboot          bool
	// rebooted are the machines that reboot, if not all do.
	rebooted []int
}

func all(ms int64) [5]int64 { return [5]int64{ms, ms, ms, ms, ms} }

// losing has two counters stand still for that many ticks.
func losing(eachMS, ticks int64, down []int) (moves []move) {
	for n := range ticks {
		moves = append(moves, move{after: eachMS, counters: [5]int64{-(n + 1) * eachMS, -(n + 1) * eachMS}, down: down})
	}
	return moves
}

func (w *world) play(m move) {
	for i := range w.machines {
		w.machines[i].wallMS, w.machines[i].counterMS = m.walls[i], m.counters[i]
	}
	if w.onlyDown(m.down...); m.reboot {
		w.rebootAll()
	}
	for _, i := range m.rebooted {
		w.machines[i].boot++
	}
	w.tick(m.after)
}

func TestWhatTheCellMakesOfItsClocks(t *testing.T) {
	const walls, uptimes = wire.Timekeeping_BY_WALLS, wire.Timekeeping_BY_UPTIMES
	two, outage := []int{3, 4}, int64(20*minute)
	stoodStill := [5]int64{-outage, -outage}
	for name, test := range map[string]struct {
		moves []move
		state wire.Timekeeping_State
		// lead is how far the time is ahead in the end, and early how much older than it is the first date looks.
		lead, early int64
	}{
		"two walls are fast":                            {[]move{{walls: [5]int64{day, day}}}, walls, 0, 0},
		"two of the only three are":                     {[]move{{after: minute, walls: [5]int64{day, day}, down: two}}, uptimes, 0, 0},
		"one of the only three is 5 s slow":             {[]move{{after: minute, walls: [5]int64{-5 * second}, down: two}}, uptimes, 0, 0},
		"so is its counter":                             {[]move{{after: minute, walls: [5]int64{-5 * second}, counters: [5]int64{-5 * second}, down: two}}, wire.Timekeeping_NO_AGREEMENT, -minute, -minute},
		"all walls step":                                {[]move{{after: second, walls: all(50 * minute)}}, walls, 50 * minute, 0},
		"and are mended":                                {[]move{{walls: all(50 * minute)}, {after: hour, walls: all(50 * minute)}, {}}, walls, 0, 0},
		"they step back":                                {[]move{{walls: all(-50 * minute)}}, walls, -50 * minute, -50 * minute},
		"they step by over an hour":                     {[]move{{after: minute, walls: all(61 * minute)}}, wire.Timekeeping_LONG_STEP, 0, 0},
		"and that is mended":                            {[]move{{after: minute, walls: all(61 * minute)}, {after: day}}, walls, 0, 0},
		"all counters jump":                             {[]move{{after: second, counters: all(8 * day)}, {after: day, counters: all(8 * day)}}, walls, 0, 0},
		"two of the only three counters stand still":    {[]move{{after: outage, counters: stoodStill, down: two}}, walls, 0, -outage},
		"and a fourth machine returns":                  {[]move{{after: outage, counters: stoodStill, down: two}, {counters: stoodStill, down: []int{4}}}, walls, 0, -outage},
		"two of the only three counters lose by and by": {losing(3*second, 3, two), walls, 0, 0},
		"and lose more":                                 {losing(3*second, 4, two), walls, 0, -12 * second},
		"walls step as one of the only three reboots":   {[]move{{walls: all(outage), down: two, rebooted: []int{2}}}, walls, outage, 0},
		"and a third counter denies it":                 {[]move{{walls: all(outage), down: two, rebooted: []int{2}}, {walls: all(outage)}}, walls, outage, 0},
		"four reboot as the fifth counter stands still": {[]move{{after: outage, counters: [5]int64{-outage}, rebooted: []int{1, 2, 3, 4}}}, walls, 0, -outage},
		"four reboot as the fifth counter runs on":      {[]move{{after: outage, rebooted: []int{1, 2, 3, 4}}}, walls, 0, 0},
		"a stop of days":                                {[]move{{after: 3 * day}}, walls, 0, 0},
		"an outage":                                     {[]move{{after: outage, reboot: true}}, walls, 0, -outage},
		"an outage of over an hour":                     {[]move{{after: 2 * hour, reboot: true}}, wire.Timekeeping_LONG_OUTAGE, -2 * hour, -2 * hour},
		"an outage, and two of three fast":              {[]move{{after: outage, reboot: true, walls: [5]int64{hour, hour}, down: two}}, wire.Timekeeping_NO_AGREEMENT, -outage, -outage},
		"and then the other two return":                 {[]move{{after: outage, reboot: true, walls: [5]int64{hour, hour}, down: two}, {walls: [5]int64{hour, hour}}}, walls, 0, -outage},
		"an outage, and all fast":                       {[]move{{after: outage, reboot: true, walls: all(30 * minute)}}, walls, 30 * minute, -outage},
		"an outage, and all fast till mended":           {[]move{{after: outage, reboot: true, walls: all(30 * minute)}, {}}, walls, 0, -outage},
		"an outage, and all as fast as before":          {[]move{{walls: all(30 * minute)}, {after: outage, reboot: true, walls: all(30 * minute)}}, walls, 30 * minute, -outage},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			firstMS := w.nowMS
			w.tick(second)
			for _, m := range test.moves {
				w.play(m)
			}
			early := w.Before(w.nowMS, w.trueMS-firstMS) - firstMS
			if w.State != test.state || w.nowMS-w.trueMS != test.lead || early != test.early {
				t.Errorf("it is %v and %d ms ahead, and the first date looks %d ms older than it is", w.State, w.nowMS-w.trueMS, early)
			}
		})
	}
}

func TestANewCellWaitsForThreeWallClocksThatAgree(t *testing.T) {
	w := blankWorld()
	if w.play(move{walls: [5]int64{day, day}, down: []int{4}}); !w.Halted() {
		t.Errorf("it took the time %d", w.nowMS)
	}
	if w.play(move{walls: [5]int64{day, day}}); w.Halted() || w.nowMS != w.trueMS {
		t.Errorf("it is %v, and %d ms ahead", w.State, w.nowMS-w.trueMS)
	}
}

func TestAnUnmeasuredGapAgesNothingUntilAnOperatorSaysThatItHasPassed(t *testing.T) {
	for name, gap := range map[string]move{
		"a reboot":                       {after: 20 * minute, reboot: true},
		"a reboot that halts the cell":   {after: 3 * hour, reboot: true},
		"a reboot with fast wall clocks": {after: 20 * minute, reboot: true, walls: all(4 * minute)},
		"two counters that stood still":  {after: minute, counters: [5]int64{-minute, -minute}, down: []int{3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			firstMS := w.nowMS
			w.play(gap)
			for _, step := range []struct {
				passed bool
				lateMS int64
			}{{false, gap.after}, {true, 0}, {true, 0}} {
				stepMS, err := w.Choose(w.nowMS, w.trueMS)
				if err != nil {
					t.Fatal(err)
				}
				w.Confirm(w.nowMS, stepMS, &wire.ConfirmTime{TimeMs: w.trueMS, Passed: step.passed})
				w.nowMS += stepMS
				w.tick(100)
				if lateMS := firstMS - w.Before(w.nowMS, w.trueMS-firstMS); w.Halted() || lateMS != step.lateMS {
					t.Errorf("passed is %v: it is %v, and the first date looks %d ms younger than it is", step.passed, w.State, lateMS)
				}
			}
		})
	}
}

func TestAnUnmeasuredGapCastsNoDoubtOnTheWallClocks(t *testing.T) {
	w := newWorld()
	w.play(move{after: 20 * minute, reboot: true})
	if earliestMS, latestMS := w.Range(w.nowMS); earliestMS != w.trueMS || latestMS != w.trueMS {
		t.Errorf("the time may be from %d to %d ms off", earliestMS-w.trueMS, latestMS-w.trueMS)
	}
	if _, wrong := w.Offset(0); wrong {
		t.Error("a right clock is named")
	}
}

func TestAStepThatOnlyTwoCountersDenyIsTakenForAGap(t *testing.T) {
	const byMS = 54 * second
	// The two histories give the same readings. A rebooted machine's counter may start anywhere.
	three, stepped, stoodStill := []int{2, 3, 4}, newWorld(), newWorld()
	firstMS := stepped.nowMS
	stepped.play(move{after: second, walls: all(byMS), rebooted: three})
	stoodStill.play(move{after: second + byMS, counters: all(-byMS), rebooted: three})
	if !proto.Equal(stepped.Timekeeping, stoodStill.Timekeeping) || stepped.UnmeasuredSince(0) != byMS {
		t.Errorf("it makes %v of a step, and %v of counters that stood still", stepped.Timekeeping, stoodStill.Timekeeping)
	}
	if earlyMS := stepped.Before(stepped.nowMS, second) - firstMS; earlyMS != 0 {
		t.Errorf("after the step the first date looks %d ms older than it is", earlyMS)
	}

	proven := newWorld()
	if proven.play(move{after: second, walls: all(byMS), rebooted: []int{3, 4}}); proven.UnmeasuredSince(0) != 0 || proven.SteppedMs != byMS {
		t.Errorf("it makes %v of a step that three counters deny", proven.Timekeeping)
	}
}

func TestEndlessStepsKeepTheStateSmallAndAgeNothing(t *testing.T) {
	w := newWorld()
	firstMS := w.nowMS
	for i := range int64(1000) {
		w.play(move{after: second, walls: all(i * minute)})
	}
	if len(w.Corrections) > 64 || w.Before(w.nowMS, w.trueMS-firstMS) != firstMS {
		t.Errorf("there are %d corrections, and the first date looks %d ms older than it is", len(w.Corrections), w.Before(w.nowMS, w.trueMS-firstMS)-firstMS)
	}
}

func TestADateGivenJustBeforeTheNextTickLooksAtMostASecondTooOld(t *testing.T) {
	w, slow := newWorld(), [5]int64{-950}
	w.play(move{after: minute, walls: slow, down: []int{3, 4}})
	dateMS := w.nowMS
	w.play(move{after: 150, walls: slow})
	if w.Before(w.nowMS, second+1) >= dateMS {
		t.Error("it is taken to be over a second old already")
	}
}
