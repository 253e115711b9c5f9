package sim

import (
	"flag"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/pharmacy"
)

// The scenarios are the pharmacy's.
type order = job

const (
	plainDrug      = pharmacysim.PlainDrug
	freeDrug       = pharmacysim.FreeDrug
	controlledDrug = pharmacysim.ControlledDrug
)

func defaultSetup() setup { return calmSetup(pharmacysim.Workload) }

var (
	trace      = flag.Bool("story", false, "print all that happens in each scenario")
	sceneSeeds = flag.Uint64("scenario-seeds", 0, "how many seeds each scenario is played under (default: a few, or one with -short)")
)

// A scene is a world that a test scripts. All its times are simulated.
type scene struct {
	*world
	t    *testing.T
	cell *cell
}

// play runs the script on a cell at rest, under a few seeds. Each run ends like
// any other: it is healed, must make progress and is audited. The seeds run side by
// side, so a script must change nothing outside its scene.
func play(t *testing.T, setup setup, script func(scene)) {
	t.Parallel()
	for seed := range *sceneSeeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			var story io.Writer
			if *trace {
				story = t.Output()
			}
			w := newWorld(seed, setup, story)
			s := scene{w, t, w.cells[0]}
			w.start()
			w.demandRest()
			s.wait(time.Second)
			script(s)
			w.finish()
			s.expect(true, "")
		})
	}
}

// atRest starts a cell under one seed, for a script that does not end like any other run.
func atRest(t *testing.T, setup setup) scene {
	w := newWorld(1, setup, nil)
	w.start()
	w.demandRest()
	return scene{w, t, w.cells[0]}
}

func (s scene) expect(ok bool, format string, args ...any) {
	s.t.Helper()
	if s.err != nil {
		s.t.Fatal(s.err)
	}
	if !ok {
		s.t.Fatalf("at %v: %s", s.now, fmt.Sprintf(format, args...))
	}
}

func (s scene) wait(duration time.Duration) {
	s.t.Helper()
	s.run(duration)
	s.expect(true, "")
}

func (s scene) await(what string, condition func() bool) {
	s.t.Helper()
	s.expect(s.until(s.recoveryLimit(), condition), "gave up waiting until %s", what)
}

// newOrder is for one dose, is dated now, and is not yet sent.
func (s scene) newOrder(hospital int, patient, cabinet, drug string) *order {
	return s.newOrderOf(1, hospital, patient, cabinet, drug)
}

func (s scene) newOrderOf(quantity, hospital int, patient, cabinet, drug string) *order {
	return s.newJob(pharmacysim.Order(history.Request{
		Hospital: s.tenant(hospital), OrderID: s.nextID(), Patient: patient, Cabinet: cabinet,
		Drug: drug, Quantity: quantity, OrderedAt: s.clock().Format(time.RFC3339Nano),
	}))
}

// order is for a patient of its own in the first hospital, and is not yet sent.
func (s scene) order(drug string) *order {
	return s.newOrder(0, fmt.Sprint("p", len(s.jobs)), "c0", drug)
}

// placed is an order that its client keeps resending.
func (s scene) placed(drug string) *order {
	o := s.order(drug)
	s.place(o)
	return o
}

// expectAnswer makes one attempt, which waits for a second.
func (s scene) expectAnswer(o *order, r *replicaNode, want int) {
	s.t.Helper()
	done := false
	s.put(o, r, time.Second, func() { done = true })
	s.await("the attempt ends", func() bool { return done })
	s.expect(o.status == want, "%s answered order %s with %d, not %d", r, o.ID, o.status, want)
}

func (s scene) awaitDispensed(o *order) {
	s.t.Helper()
	s.await("order "+o.ID+" is final", func() bool { return o.final })
	s.expect(o.record != nil && o.record.State == pharmacy.Dispensed, "order %s ended as %d %+v", o.ID, o.status, o.record)
	s.expectReleases(o, 1)
}

// expectReleases counts the order's lines in the cabinet's log.
func (s scene) expectReleases(o *order, want int) {
	s.t.Helper()
	got := s.performed("cabinet", o)
	s.expect(got == want, "the cabinet acted %d times on order %s, not %d", got, o.ID, want)
}

func (s scene) performed(system string, o *order) (count int) {
	for _, action := range s.system(system).log {
		if strings.Contains(string(action.Request), `"order_id":"`+o.ID+`"`) {
			count++
		}
	}
	return count
}

func (s scene) expectNoService() {
	s.t.Helper()
	serving := s.cell.count(func(r *replicaNode) bool { return r.status().Serving })
	s.expect(serving == 0, "%d replicas are serving", serving)
}
