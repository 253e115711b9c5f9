package sim

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAResendAfterItsRecordHasExpiredIsRefused(t *testing.T) {
	setup := defaultSetup()
	setup.shortenMemory(2 * time.Second)
	play(t, setup, func(s scene) {
		o, leader := s.order(plainDrug), s.cell.leader()
		s.expectAnswer(o, leader, http.StatusOK)
		s.wait(setup.retention - time.Second)
		s.expectAnswer(o, leader, http.StatusOK)

		s.wait(2 * time.Second)
		for _, r := range s.cell.replicas {
			held := enginetest.Disk(r.disk.stored).Held()
			s.expect(len(held) == 0, "%s still stores %q", r, held)
			s.expectAnswer(o, r, http.StatusUnprocessableEntity)
		}
		s.expectReleases(o, 1)
	})
}

// flood places orders for one bin of the first hospital, until some are refused.
func (s scene) flood(orders int) {
	s.t.Helper()
	var flood []*order
	for range orders {
		flood = append(flood, s.placed(plainDrug))
	}
	s.await("some of the flood is refused", func() bool {
		return slices.ContainsFunc(flood, func(o *order) bool { return o.status == http.StatusTooManyRequests })
	})
}

func TestOneHospitalsFloodDoesNotStarveAnother(t *testing.T) {
	setup := defaultSetup()
	setup.maxInFlight = 64
	play(t, setup, func(s scene) {
		s.flood(400)
		for i, r := range s.cell.replicas {
			s.expect(s.cell.leader().engine().InFlight() > 16, "the flood is over too soon to show anything")
			s.expectAnswer(s.newOrder(1, fmt.Sprint("p", i), "c0", freeDrug), r, http.StatusOK)
		}
	})
}

func TestOneHotUnorderedBinDoesNotStarveAnother(t *testing.T) {
	setup := defaultSetup()
	for i := range setup.systems {
		setup.systems[i].ordered = false
	}
	play(t, setup, func(s scene) {
		s.flood(100)
		for i, r := range s.cell.replicas {
			s.expect(s.cell.leader().engine().InFlight() > 16, "the flood is over too soon to show anything")
			s.expectAnswer(s.newOrder(0, fmt.Sprint("q", i), "c1", plainDrug), r, http.StatusOK)
		}
	})
}

func TestWithBillingDownFreeDosesFlowAndNoOtherIsReleased(t *testing.T) {
	setup := defaultSetup()
	setup.deferrable = nil
	play(t, setup, func(s scene) {
		s.system("billing").crash()
		s.wait(100 * ms)
		early := s.placed(plainDrug)
		s.wait(s.setup.deadline / 2)
		late := s.placed(controlledDrug)
		s.expectAnswer(s.order(freeDrug), s.cell.leader(), http.StatusOK)

		s.await("the early order ends", func() bool { return early.final })
		s.expect(early.record.State == engine.Failed && early.record.Reason == "billing_unavailable", "it ended as %+v", early.record)
		s.expectReleases(early, 0)
		s.expectReleases(late, 0)

		s.system("billing").start()
		s.awaitDispensed(late)
	})
}

// crashShimAfterRelease places an order, and kills the cabinet's shim once the
// dose is out and before the reply is in.
func (s scene) crashShimAfterRelease() (*order, *shimNode) {
	s.t.Helper()
	o, leader := s.placed(plainDrug), s.cell.leader()
	s.await("its dose is released", func() bool { return s.performed("cabinet", o) > 0 })
	shim := s.shim(leader.engine().Epoch("cabinet").Shim)
	shim.crash()
	return o, shim
}

func TestAStandbyShimTakesOverAndSettlesTheDoubt(t *testing.T) {
	setup := defaultSetup()
	setup.systems[1].shims = 2
	play(t, setup, func(s scene) {
		o, crashed := s.crashShimAfterRelease()
		// On probation the question is repeated at each tick, so one that falls before the answer adds another.
		var ticksBefore uint64
		s.await("the doubt is settled", func() bool {
			e := s.cell.furthest()
			if e.Epoch("cabinet").Number == 1 {
				ticksBefore = e.Ticks()
			}
			return e.Epoch("cabinet").Number > 1 && e.InDoubt() == 0
		})
		ticks := int(s.cell.furthest().Ticks() - ticksBefore)
		s.expect(ticks <= 1, "the standby took %d ticks to settle the doubt", ticks)
		s.expect(s.cell.furthest().Epoch("cabinet").Shim != crashed.name, "the standby has not taken over")
		s.awaitDispensed(o)
		settled := s.reached["settled as performed"]
		s.expect(1 <= settled && settled <= 1+ticks, "the reply came from settle %d times in %d ticks", settled, ticks)
	})
}

// The dead shim's calls may turn up just after one of them is voided. None may then overtake another.
func TestCallsThatADeadShimLeftInItsConnectionKeepTheirOrder(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		cabinet := s.system("cabinet")
		for range 4 {
			for _, c := range cabinet.connections {
				c.stall(maxFault)
			}
			first, second := s.placed(plainDrug), s.placed(plainDrug)
			s.await("both calls are in the connection", func() bool {
				return slices.ContainsFunc(cabinet.connections, func(c *connection) bool { return !c.closed && len(c.unread) >= 2 })
			})
			cabinet.shims[0].crash()
			cabinet.shims[0].start()
			s.awaitDispensed(first)
			s.awaitDispensed(second)
		}
	})
}

func TestWithoutSettleADoubtWaitsForTheOperatorAndIsNeverResent(t *testing.T) {
	setup := defaultSetup()
	setup.systems[1].settle = false
	play(t, setup, func(s scene) {
		o, shim := s.crashShimAfterRelease()
		shim.start()
		s.await("its next epoch opens", func() bool { return s.cell.leader().engine().Epoch("cabinet").Number == 2 })
		behind := s.placed(plainDrug)
		s.awaitDispensed(s.placed(freeDrug))

		s.wait(setup.deadline + 2*time.Second)
		s.expect(o.record.State == inDoubt, "the order is %s", o.record.State)
		s.expect(behind.record.Reason == "blocked", "the next in its bin is %+v", behind.record)
		s.expectReleases(o, 1)
		s.expectReleases(behind, 0)

		s.reconcile(s.cell, s.system("cabinet"), false)
		s.awaitDispensed(o)
	})
}

func TestWithBillingDownForLongerThanTheDeadlinePricedDosesAreReleasedAtOnce(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.system("billing").crash()
		for range 4 {
			o := s.placed(controlledDrug)
			s.wait(2 * time.Second)
			s.expectReleases(o, 1)
			s.expect(o.record != nil && o.record.Parked, "order %s is %+v", o.ID, o.record)
			s.wait(s.setup.deadline / 3)
		}
		s.system("billing").start()
		for _, o := range s.jobs {
			s.awaitDispensed(o)
		}
	})
}
