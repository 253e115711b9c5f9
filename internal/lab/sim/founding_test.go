package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

func TestBlankDisksAreFencedThoughEveryWitnessIsLost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// copies is how many get a copy of their disk from before the first start.
		copies   int
		rebooted bool
	}{
		"all are blank":                     {rebooted: true},
		"two are from before the founding":  {copies: 2, rebooted: true},
		"all are, and the markers are left": {copies: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := atRest(t, defaultSetup())
			o := s.placed(controlledDrug)
			s.awaitDispensed(o)
			for i, r := range s.cell.replicas {
				if r.crash(); test.rebooted {
					r.losePower()
				}
				r.disk, r.diskLost, r.passedAsCurrent = blankDisk(), true, false
				r.disk.charter = i < test.copies
			}
			s.wait(100 * ms) // Or a message on its way would make a shim a witness again.
			s.cell.forget()
			s.loseEveryShimsMemory()
			s.start()
			r := s.cell.replicas[0]
			s.await("the cell is fenced", func() bool { return r.status().Halt == engine.Fenced })
			s.expectAnswer(o, r, http.StatusServiceUnavailable)

			// The fence is in the log, so no restart lifts it.
			for _, r := range s.cell.replicas {
				r.losePower()
			}
			s.start()
			s.wait(5 * time.Second)
			s.expectAnswer(o, r, http.StatusServiceUnavailable)

			s.cell.demandUnfenced()
			s.demandRest()
			s.expectAnswer(o, r, http.StatusOK)
			s.expectReleases(o, 1)
		})
	}
}

// Each seed cuts the power at other moments of the founding. The checker fails any fence.
func TestANewCellServesThoughTwoDisksWereEmptiedAndItsFoundingIsInterrupted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			w := newWorld(seed, defaultSetup(), nil)
			s := scene{w, t, w.cells[0]}
			for _, r := range shuffled(w.random, s.cell.replicas)[:2] {
				r.disk, r.diskLost = blankDisk(), true
			}
			for range 3 {
				s.start()
				for s.cell.leader() == nil {
					s.wait(ms)
				}
				s.wait(s.spread(ms/10, 100*ms))
				for _, r := range shuffled(w.random, s.cell.replicas)[:1+w.random.IntN(5)] {
					r.losePower()
				}
				s.wait(s.spread(ms, 500*ms))
			}
			s.start()
			s.demandRest()
			s.awaitDispensed(s.placed(plainDrug))
		})
	}
}

func TestANewCellWaitsForItsThirdCharter(t *testing.T) {
	t.Parallel()
	waited := 0
	for seed := range uint64(20) {
		w := newWorld(seed, defaultSetup(), nil)
		s := scene{w, t, w.cells[0]}
		replicas := shuffled(w.random, s.cell.replicas)
		for _, r := range replicas[:2] {
			r.disk, r.diskLost = blankDisk(), true
		}
		s.start()
		for s.cell.count(func(r *replicaNode) bool { return r.status().Term > 0 }) == 0 {
			s.wait(ms / 10)
		}
		replicas[2].crash()
		s.wait(2 * time.Second) // The checker fails any fence.
		if leader := s.cell.leader(); leader != nil && leader.engine().Settings() == nil {
			waited++
		}
		replicas[2].start()
		s.demandRest()
		s.awaitDispensed(s.placed(plainDrug))
	}
	if waited == 0 {
		t.Error("no leader was ever short of a charter")
	}
}
