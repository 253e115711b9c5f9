package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

var searches = flag.Int("searches", 150, "how many histories of two wrong machines to play")

// A search plays ticks that hear changing sets of machines, of which the first two may be wrong.
type search struct {
	*et.Cell
	random *rand.Rand
	story  string
}

func searchHistories(t *testing.T, play func(*search) (failure string)) {
	for seed := range uint64(*searches) {
		s := &search{Cell: et.New(t), random: rand.New(rand.NewPCG(seed, 68))}
		s.TickWith(0, rightClocks)
		if failure := play(s); failure != "" {
			t.Errorf("in history %d %s:\n%s", seed, failure, s.story)
		}
	}
}

// length draws from so few values that wrong machines often agree.
func (s *search) length() time.Duration {
	return []time.Duration{0, 0, 100 * time.Millisecond, 3 * time.Second, 8 * time.Second, minute, minute}[s.random.IntN(7)]
}

// redraw often changes which machines are heard, and returns how many were heard before too.
func (s *search) redraw() (steady int) {
	was := s.Machines
	if s.random.IntN(2) == 0 {
		heard := []int{3, 3, 3, 3, 4, 5}[s.random.IntN(6)]
		for place, i := range s.random.Perm(len(s.Machines)) {
			s.Machines[i].Down = place >= heard
		}
	}
	for i := range s.Machines {
		if !was[i].Down && !s.Machines[i].Down {
			steady++
		}
	}
	return steady
}

func (s *search) tick(by time.Duration) {
	s.TickWith(by, rightClocks)
	s.story += fmt.Sprintf("after %v, %v: the cell is %v ahead, and has aged %v too much\n",
		by, s.Machines, time.UnixMilli(s.NowMS()).Sub(s.Now), s.overaged())
}

// overaged is by how much a dose from before the search looks older than it is.
func (s *search) overaged() time.Duration {
	return time.UnixMilli(s.WindowStartMS(s.NowMS())).Sub(s.Now.Add(-day))
}

func TestTwoWrongMachinesEndNoDoseEarlyWhoeverComesAndGoes(t *testing.T) {
	searchHistories(t, func(s *search) string {
		began, least := s.Now, time.Duration(0)
		for range 12 {
			s.redraw()
			by := s.length()
			for i := range s.Machines[:2] {
				s.Machines[i].Error += []time.Duration{0, 0, -by, s.length()}[s.random.IntN(4)]
			}
			if s.random.IntN(10) == 0 {
				s.Machines[s.random.IntN(len(s.Machines))].Boot++
			}
			s.tick(by)
			if s.Halt() == engine.HaltClock {
				continue
			}
			allowed := time.Second + s.Now.Sub(began)/1000
			if s.Timekeeping().Outages > 0 {
				allowed += 10 * time.Second // Wall clocks that differ by less agree.
			}
			if least = min(least, s.overaged()); s.overaged()-least > allowed {
				return fmt.Sprintf("a dose ends %v early", s.overaged()-least)
			}
		}
		return ""
	})
}

func TestAFastMachineHoldsTheTimeBackOnlyIfItComesOrGoesWithOthers(t *testing.T) {
	searchHistories(t, func(s *search) string {
		began, fast, excused := s.Now, s.Machines[:1+s.random.IntN(2)], time.Duration(0)
		for range 12 {
			was := slices.Clone(fast)
			steady, by := s.redraw(), s.length()
			var hidden time.Duration
			for i := range fast {
				if steady < 3 && (was[i].Down || fast[i].Down) {
					hidden += was[i].Error
				}
				fast[i].Error += []time.Duration{0, s.length()}[s.random.IntN(2)]
			}
			excused += min(by, hidden)
			s.tick(by)
			if late := -s.overaged(); late > excused+s.Now.Sub(began)/1000 || s.Timekeeping().Outages > 0 {
				return fmt.Sprintf("a dose ends %v late, after %d gaps", late, s.Timekeeping().Outages)
			}
		}
		return ""
	})
}
