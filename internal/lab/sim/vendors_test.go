package sim

import (
	"slices"
	"testing"
	"time"
)

func TestNoCallIsRedeliveredOnceItsKeyMayHaveExpired(t *testing.T) {
	setup := defaultSetup()
	described := &setup.systems[slices.IndexFunc(setup.systems, func(s systemSetup) bool { return s.name == "billing" })]
	described.ordered, described.settle, described.sockets = false, false, 4
	described.vendor = vendorSetup{errors: 1e-9, keyKept: time.Minute}
	play(t, setup, func(s scene) {
		billing := s.system("billing")
		billing.lostReplies = 1
		o := s.placed(plainDrug)
		s.await("it is billed", func() bool { return s.performed("billing", o) == 1 })
		s.cell.stopFor(10 * time.Minute)
		billing.lostReplies = 0
		s.start()
		s.expectTrueTime()
		s.wait(3 * setup.call)
		s.expect(s.performed("billing", o) == 1, "it was billed %d times", s.performed("billing", o))
	})
}

func TestAVoidFromBeforeARedeliveryBillsNobodyTwice(t *testing.T) {
	setup := defaultSetup()
	described := &setup.systems[slices.IndexFunc(setup.systems, func(s systemSetup) bool { return s.name == "billing" })]
	described.ordered, described.settle, described.sockets = false, false, 4
	described.vendor = vendorSetup{errors: 1e-9, keyKept: day}
	play(t, setup, func(s scene) {
		billing := s.system("billing")
		billing.refuses = []byte("{")
		o := s.placed(plainDrug)
		s.await("its bill is in doubt", func() bool { return len(s.cell.furthest().Doubts()) == 1 })
		listed := s.cell.furthest().Doubts()[0]
		s.wait(setup.call) // Each redelivery that the list counts has ended, so the void is true as of now.

		billing.refuses, billing.lostReplies = nil, 1
		s.await("a redelivery has billed it", func() bool { return s.performed("billing", o) == 1 })
		s.resolve(s.cell, listed, nil)
		s.wait(3 * setup.call)
		billing.lostReplies = 0
		s.awaitDispensed(o)
		s.expect(s.performed("billing", o) == 1, "it was billed %d times", s.performed("billing", o))
	})
}
