package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/pharmacy"
)

// Slowness that every replica shares leaves nowhere better to go, and must cost only time.

// expectOrdersServed places an order each second, and wants them all dispensed.
func (s scene) expectOrdersServed(count int) {
	s.t.Helper()
	var orders []*order
	for n := range count {
		orders = append(orders, s.newOrder(0, fmt.Sprint("p", n), fmt.Sprint("c", n), plainDrug))
		s.place(orders[n])
		s.wait(time.Second)
	}
	for _, o := range orders {
		s.awaitDispensed(o)
	}
}

func TestOrdersAreServedWhileEveryLinkIsSlow(t *testing.T) {
	t.Parallel()
	setup := defaultSetup()
	setup.patientClients = true
	for _, late := range []time.Duration{250 * ms, 1200 * ms} {
		t.Run(late.String(), func(t *testing.T) {
			play(t, setup, func(s scene) {
				for _, p := range s.processes {
					p.drag.late = late
				}
				s.wait(20 * late)
				s.await("a replica leads", func() bool { return s.cell.leader() != nil })
				former := s.cell.leader()
				former.crash()
				s.awaitSuccessor(former, 20*late)
				s.expectOrdersServed(3)
			})
		})
	}
}

// A deaf replica answers nothing, so the last round trips that were measured to it stay quick.
func TestOrdersAreServedOnSlowLinksWhileTwoReplicasAreDeaf(t *testing.T) {
	setup := defaultSetup()
	setup.patientClients = true
	play(t, setup, func(s scene) {
		s.cut(s.processes, processesOf(shuffled(s.random, s.cell.replicas)[:2]...))
		s.wait(time.Second)
		for _, p := range s.processes {
			p.drag.late = 250 * ms
		}
		s.wait(10 * time.Second)
		term := s.term()
		s.expectOrdersServed(3)
		s.expect(s.term() == term, "the term rose from %d to %d", term, s.term())
	})
}

func TestOrdersAreServedOnOneSlowDiskWhileTwoReplicasAreDeaf(t *testing.T) {
	setup := defaultSetup()
	setup.patientClients = true
	play(t, setup, func(s scene) {
		replicas := shuffled(s.random, s.cell.replicas)
		s.cut(s.processes, processesOf(replicas[:2]...))
		replicas[2].slowness.log = 2 * time.Second
		s.wait(15 * time.Second)
		s.expectOrdersServed(2)
	})
}

func TestOrdersAreServedWhileMostProcessorsAreSlow(t *testing.T) {
	t.Parallel()
	setup := defaultSetup()
	setup.patientClients = true
	for _, test := range []struct {
		slow  int
		stall time.Duration
	}{{3, 480 * ms}, {5, 480 * ms}, {5, 1500 * ms}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			play(t, setup, func(s scene) {
				for i, r := range shuffled(s.random, s.cell.replicas)[:test.slow] {
					r.drag.stall = test.stall + time.Duration(i)*7*ms
				}
				s.wait(20 * test.stall)
				s.expectOrdersServed(5)

				// The timeouts are soon as short as they were.
				s.healAll()
				s.wait(25 * time.Second)
				leader := s.cell.leader()
				s.isolate(leader.process)
				s.awaitSuccessor(leader, 200*ms)
			})
		})
	}
}

func TestAClientThatWaitsIsAnsweredWhileMostDisksAreVerySlow(t *testing.T) {
	setup := slowDisksSetup()
	setup.deadline = time.Hour
	const sync = 12 * time.Second
	play(t, setup, func(s scene) {
		replicas := shuffled(s.random, s.cell.replicas)
		slowDown(replicas[:3], slowness{log: sync})
		s.wait(s.between(sync, 2*sync))
		term, o, done := s.term(), s.order(freeDrug), false
		s.put(o, replicas[s.random.IntN(len(replicas))], 10*sync, func() { done = true })
		s.until(10*sync, func() bool { return done })
		s.expect(o.status == http.StatusOK && o.record.State == pharmacy.Dispensed, "the order has %d", o.status)
		s.expect(s.term() == term, "the lead moved, though most disks are as slow")
		slowDown(replicas, slowness{})
	})
}

func TestARollCallOnSlowDisksWaitsForALiveShimAndNotForADeadOne(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{500 * ms, slowSync} {
		t.Run(sync.String(), func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				const dead = "register-shim1"
				s.shim(dead).crash()
				slowDown(s.cell.replicas, slowness{log: sync})
				for _, r := range s.cell.replicas {
					r.crash()
					r.start()
				}
				s.await("the roll is called", func() bool { return s.cell.furthest().InRollCall() })
				s.expect(s.until(20*sync, func() bool {
					e := s.cell.furthest()
					for _, shim := range s.shims() {
						if shim.name != dead && e.Summons(shim.name) != 0 {
							s.expect(!s.until(10*ms, func() bool { return !s.cell.furthest().InRollCall() }), "%s was not waited for", shim)
						}
					}
					return !s.cell.furthest().InRollCall()
				}), "the roll call has lasted %v", 20*sync)
			})
		})
	}
}

func TestOrdersAreServedWhileTheOnlyThreeReplicasStallInStep(t *testing.T) {
	setup := defaultSetup()
	setup.patientClients = true
	play(t, setup, func(s scene) {
		replicas := s.cell.leaderFirst()
		replicas[0].crash()
		replicas[1].crash()
		s.wait(time.Second)
		for _, r := range replicas[2:] {
			r.drag.stall = 700 * ms
		}
		s.wait(14 * time.Second)
		s.expectOrdersServed(5)
	})
}
