package sim

import (
	"fmt"
	"testing"
	"time"
)

// After an outage of over a deadline, the oldest order that waits has less time left than a message takes.
func TestASystemThatReturnsOverSlowLinksIsUsedWhileOrdersKeepComing(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ system, queue string }{
		{"formulary", "many bins"}, {"formulary", "total"},
		{"cabinet", "many bins"}, {"cabinet", "one patient"}, {"cabinet", "total"},
		{"register", "one bin"},
	} {
		t.Run(test.system+"/"+test.queue, func(t *testing.T) {
			setup := defaultSetup()
			setup.deadline, setup.total, setup.patientClients = 10*time.Second, test.queue == "total", true
			play(t, setup, func(s scene) {
				keepOrdering := func(span time.Duration) {
					for end := s.now + span; s.now < end; s.wait(100 * ms) {
						patient, cabinet := fmt.Sprint("p", len(s.jobs)), fmt.Sprint("c", len(s.jobs))
						switch test.queue {
						case "one bin":
							cabinet = "c"
						case "one patient":
							patient = "p"
						}
						s.place(s.newOrder(0, patient, cabinet, controlledDrug))
					}
				}
				for _, p := range s.processes {
					p.drag.late = 100 * ms
				}
				s.wait(3 * time.Second)
				system := s.system(test.system)
				system.shims[0].crash()
				s.wait(3 * time.Second)
				keepOrdering(setup.deadline + 2*time.Second)
				system.shims[0].start()
				keepOrdering(5 * time.Second)
				away := s.cell.leader().engine().Epoch(test.system).Health.Probation
				s.expect(!away, "%s is still on probation, and has performed %d calls", system, len(system.log))
				s.awaitDispensed(s.placedApart(1, controlledDrug))
			})
		})
	}
}

// Over these links a call needs more than a quarter of the deadline to reach its shim, and yet orders are served.
func TestASystemThatReturnsOverVerySlowLinksIsUsedAgain(t *testing.T) {
	t.Parallel()
	setup := defaultSetup()
	setup.deadline, setup.patientClients = 10*time.Second, true
	s := atRest(t, setup)
	keepOrdering := func(span time.Duration) {
		for end := s.now + span; s.now < end; s.wait(200 * ms) {
			s.place(s.newOrder(0, fmt.Sprint("p", len(s.jobs)), fmt.Sprint("c", len(s.jobs)), plainDrug))
		}
	}
	for _, p := range s.processes {
		p.drag.late = 700 * ms
	}
	s.wait(10 * time.Second)
	cabinet := s.system("cabinet")
	cabinet.shims[0].crash()
	keepOrdering(setup.deadline + 5*time.Second)
	cabinet.shims[0].start()
	keepOrdering(2 * setup.deadline)
	s.expect(len(cabinet.log) > 1, "the cabinet has performed %d calls", len(cabinet.log))
}
