package celltime_test

import (
	"math/rand/v2"
	"testing"

	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/core/wire"
)

// A search plays random histories, and holds each dose against the true time. In all of them any two
// machines may be down, machines reboot, and the cell stops for minutes. A dose may be late by the gaps that no counters measured.
type search struct {
	// fault changes the clocks. It is given two machines that stay the same for a whole history.
	fault func(r *rand.Rand, w *world, two []int)
	// lateMS is the most that a link takes each way.
	lateMS int64
	// twoFaulty keeps the machines that are down among those two.
	twoFaulty bool

	mostEarlyMS, mostLateMS, mostOffMS int64
	// mostExcusedMS is how much longer still a dose may count, if most wall clocks have stepped back by that much since.
	mostExcusedMS int64
	mayHalt       bool
}

const searchWindowMS = 600_000

func jump(r *rand.Rand) int64 {
	return (r.Int64N(2001) - 1000) * []int64{1, 10, 30, 1000, 100_000}[r.IntN(5)]
}

func twoDoAnything(r *rand.Rand, w *world, two []int) {
	m, byMS := &w.machines[two[r.IntN(2)]], jump(r)
	switch r.IntN(5) {
	case 0:
		m.wallMS += byMS
	case 1:
		m.counterMS += byMS
	case 2:
		m.wallMS, m.counterMS = m.wallMS+byMS, m.counterMS+byMS
	case 3:
		for _, i := range two {
			w.machines[i].wallMS, w.machines[i].counterMS = byMS, byMS
		}
	default:
		m.wallMS = 0
	}
}

func oneDoesAnything(r *rand.Rand, w *world, two []int) { twoDoAnything(r, w, []int{two[0], two[0]}) }

// stepsOf has a time server go wrong by up to that much, or be mended. Each machine follows it in its own time.
func stepsOf(mostMS int64) func(*rand.Rand, *world, []int) {
	return func(r *rand.Rand, w *world, _ []int) {
		if r.IntN(20) == 0 {
			w.serverMS = (r.Int64N(2*mostMS+1) - mostMS) * r.Int64N(2)
		}
		for _, i := range r.Perm(5)[:1+r.IntN(5)] {
			w.machines[i].wallMS = w.serverMS
		}
	}
}

// creep has the wall clocks gain in steps that are each too short to be noticed.
func creep(r *rand.Rand, w *world, _ []int) {
	w.serverMS += r.Int64N(900)
	for _, i := range r.Perm(5)[:3+r.IntN(3)] {
		w.machines[i].wallMS = w.serverMS
	}
}

func TestDosesCountForATrueWindowWhateverTheClocksDo(t *testing.T) {
	const stepMS = 120_000
	for name, s := range map[string]search{
		"right clocks":                   {},
		"right clocks, late links":       {lateMS: 2000, mostEarlyMS: 1000, mostLateMS: 45_000, mostOffMS: 5000},
		"two faulty machines":            {fault: twoDoAnything, lateMS: 2000, twoFaulty: true, mostEarlyMS: 1000, mostLateMS: 45_000, mostOffMS: 5000},
		"one wrong, and two others down": {fault: oneDoesAnything, lateMS: 900, mayHalt: true, mostEarlyMS: 1000, mostLateMS: 45_000, mostOffMS: 5000},
		"two wrong, and two others down": {fault: twoDoAnything, lateMS: 900, mayHalt: true, mostEarlyMS: 1000, mostLateMS: 45_000, mostOffMS: 5000},
		"a time server steps":            {fault: stepsOf(stepMS), lateMS: 900, mayHalt: true, mostEarlyMS: 30_000, mostLateMS: 45_000, mostExcusedMS: 4 * stepMS, mostOffMS: 5000 + 2*stepMS},
		"a time server gains by and by":  {fault: creep, lateMS: 900, mayHalt: true, mostEarlyMS: 30_000, mostLateMS: 45_000, mostOffMS: 120_000},
		"a time server steps by seconds": {fault: stepsOf(8000), lateMS: 900, mayHalt: true, mostEarlyMS: 30_000, mostLateMS: 45_000, mostExcusedMS: 4 * 8000, mostOffMS: 5000 + 2*8000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var worst result
			for seed := range uint64(*searchSeeds) {
				got := s.play(rand.New(rand.NewPCG(seed, 1)))
				if got.earlyMS > s.mostEarlyMS || got.lateMS > s.mostLateMS || got.offMS > s.mostOffMS || got.halts > 0 && !s.mayHalt {
					t.Errorf("seed %d: %+v", seed, got)
				}
				worst = result{max(worst.earlyMS, got.earlyMS), max(worst.lateMS, got.lateMS), max(worst.offMS, got.offMS), worst.halts + got.halts}
			}
			t.Logf("worst: %+v", worst)
		})
	}
}

type result struct {
	earlyMS, lateMS, offMS int64
	halts                  int
}

func (s search) play(r *rand.Rand) (got result) {
	type dose struct{ trueMS, datedMS, backMS, unmeasuredMS int64 }
	var doses []dose
	var wallsMS, backMS int64
	w, two := newWorld(), r.Perm(5)[:2]
	gaps := gapMeter{last: *w}
	for range 1500 {
		s.disturb(r, w, two)
		if w.tick(100 + r.Int64N(2000)); w.Halted() {
			got.halts++
			continue
		}
		gaps.follow(w)
		if w.State == wire.Timekeeping_BY_WALLS {
			backMS, wallsMS = backMS+max(0, wallsMS-w.mostWallsMS()), w.mostWallsMS()
		}
		startMS, kept := w.Before(w.nowMS, searchWindowMS), doses[:0]
		for _, d := range doses {
			if overMS := w.trueMS - d.trueMS - searchWindowMS; d.datedMS > startMS {
				got.lateMS, kept = max(got.lateMS, overMS-(gaps.sumMS-d.unmeasuredMS)-min(backMS-d.backMS, s.mostExcusedMS)), append(kept, d)
			} else {
				got.earlyMS = max(got.earlyMS, -overMS)
			}
		}
		doses, got.offMS = append(kept, dose{w.trueMS, w.nowMS, backMS, gaps.sumMS}), max(got.offMS, w.nowMS-w.trueMS, w.trueMS-w.nowMS)
		w.Forget(startMS, startMS)
	}
	return got
}

// A gapMeter adds up the gaps that the cell takes to be unmeasured, as far as the machines bear that out.
type gapMeter struct {
	// last is the world at the last tick that told the time.
	last world
	// wrong marks the counters that have ever jumped.
	wrong [5]bool
	sumMS int64
}

// follow takes a tick that has told the time. Its gap is measured if a right counter ran through it, and no wrong ones can outvote that.
func (g *gapMeter) follow(w *world) {
	right, wrong := 0, 0
	for i, m := range w.machines {
		g.wrong[i] = g.wrong[i] || m.counterMS != 0
		switch was := g.last.machines[i]; {
		case m.down:
		case g.wrong[i]:
			wrong++
		case !was.down && m.boot == was.boot:
			right++
		}
	}
	var mostMS int64
	if right < wrong {
		mostMS = celltime.WrongMS // The wall clocks might have gained that much unseen before the gap.
	}
	if right < wrong || right == 0 {
		mostMS += w.trueMS - g.last.trueMS
	}
	g.sumMS, g.last = g.sumMS+min(mostMS, w.UnmeasuredSince(g.last.nowMS)), *w
}

func (s search) disturb(r *rand.Rand, w *world, two []int) {
	switch x := r.IntN(200); {
	case x < 8:
		down := r.Perm(5)
		if s.twoFaulty {
			down = []int{two[x%2], two[1-x%2]}
		}
		w.onlyDown(down[:r.IntN(3)]...)
	case x < 16:
		w.machines[r.IntN(5)].delayMS = r.Int64N(s.lateMS+1) * r.Int64N(2)
	case x < 18:
		w.machines[r.IntN(5)].boot++
	case x < 19:
		w.trueMS += r.Int64N(200_000)
		if r.IntN(2) == 0 {
			w.rebootAll()
		}
	case x < 40 && s.fault != nil:
		s.fault(r, w, two)
	}
}
