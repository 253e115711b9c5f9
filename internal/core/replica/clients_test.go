package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func TestAResolutionIsTakenWhileOrdersAreRefused(t *testing.T) {
	r := newCell(t).replicas[1]
	order := &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: "h1"}}}
	for range 5000 {
		r.Submit(&replica.Request{Tenant: "h1", Command: order})
	}
	resolution := &replica.Request{Tenant: "h1", Command: &wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{}}}}
	r.Submit(resolution)

	refused := 0
	for _, answer := range r.Flush().Answers {
		if answer.Refusal == engine.Overloaded {
			refused++
		}
		if answer.Request == resolution {
			t.Errorf("the resolution was turned away: %+v", answer)
		}
	}
	if refused == 0 {
		t.Error("no order was refused")
	}
}

func TestAnOverloadOutlastsAnEmptyQueueUntilNothingIsRefused(t *testing.T) {
	c := newCell(t)
	refusedOf := func(burst int) (refused int) {
		for i := range burst {
			hospital := fmt.Sprint("h", i)
			c.replicas[1].Submit(&replica.Request{Tenant: hospital, Command: &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: hospital}}}})
		}
		for _, answer := range c.step(1) {
			if answer.Refusal == engine.Overloaded {
				refused++
			}
		}
		c.run(300 * time.Millisecond)
		return refused
	}
	if got := refusedOf(4000) + refusedOf(4000); got != 0 {
		t.Errorf("%d were refused of bursts that the cell cleared", got)
	}
	if got := refusedOf(5000); got != 5000-4096 {
		t.Errorf("%d were refused of a burst too large", got)
	}
	for range 5 {
		if got := refusedOf(4000); got != 4000-512 {
			t.Errorf("%d were refused in the overload", got)
		}
	}
	c.run(time.Second)
	if got := refusedOf(4000); got != 0 {
		t.Errorf("%d were refused after it", got)
	}
}

func TestAFullCellRefusesANewOrderAloneButTakesAResendAndAnotherHospitals(t *testing.T) {
	c := newCell(t)
	r, orderedAt := c.replicas[1], time.Unix(1_800_000_000, 0).Add(c.now/2).Format(time.RFC3339Nano)
	place := func(hospital string, number int) *replica.Request {
		id := fmt.Sprint("o", number)
		admit, err := pharmacytest.Admit(pharmacy.Order{Hospital: hospital, OrderID: id, Patient: id, Cabinet: id, Drug: "d", Quantity: 1, OrderedAt: orderedAt})
		if err != nil {
			t.Fatal(err)
		}
		request := &replica.Request{Tenant: hospital, Command: &wire.Command{Kind: &wire.Command_Admit{Admit: admit}}}
		r.Submit(request)
		return request
	}
	const share = 50 // There are no shims, so these stay in flight.
	for number := range share {
		place("h1", number)
	}
	c.run(100 * time.Millisecond)
	if got := r.Engine().InFlight(); got != share {
		t.Fatalf("%d orders are in flight", got)
	}

	place("h1", 0)
	place("h2", 0)
	excess := place("h1", share)
	if answers := r.Flush().Answers; len(answers) != 1 || answers[0].Request != excess || answers[0].Refusal != engine.Overloaded {
		t.Errorf("without asking its peers, it answered %+v", answers)
	}
}

func TestABurstFromOneHospitalDoesNotGetAnotherRefused(t *testing.T) {
	c := newCell(t)
	for _, hospital := range append(slices.Repeat([]string{"loud"}, 3000), "quiet") {
		c.replicas[1].Submit(&replica.Request{Tenant: hospital, Command: &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: hospital}}}})
	}
	refused := map[string]int{}
	for _, answer := range c.step(1) {
		if answer.Refusal == engine.Overloaded {
			refused[answer.Request.Tenant]++
		}
	}
	if refused["loud"] != 3000-2048 || refused["quiet"] != 0 {
		t.Errorf("these were refused: %v", refused)
	}
}

func TestAFloodOfReadsGetsNeitherAnOrderNorAnotherReaderRefused(t *testing.T) {
	c := newCell(t)
	read := func(reader, hospital string) *replica.Request {
		return &replica.Request{Reader: reader, Tenant: hospital, Read: func(*engine.Engine, uint64) bool { return true }}
	}
	for range 5000 {
		c.replicas[1].Submit(read("loud", "h1"))
		c.replicas[1].Submit(read("loud", ""))
	}
	order := &replica.Request{Tenant: "h1", Command: &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: "h1"}}}}
	for _, request := range []*replica.Request{order, read("quiet", "h1"), read("quiet", "")} {
		c.replicas[1].Submit(request)
	}
	for _, answer := range c.step(1) {
		if answer.Refusal == engine.Overloaded && answer.Request.Reader != "loud" {
			t.Errorf("refused %+v", answer.Request)
		}
	}
}

func TestOneReaderCannotTakeEveryPlaceAmongTheReadsThatWait(t *testing.T) {
	c := newCell(t)
	tries := map[string]int{}
	wait := func(reader string) {
		c.replicas[1].Submit(&replica.Request{Reader: reader, Tenant: reader, Read: func(*engine.Engine, uint64) bool {
			tries[reader]++
			return false
		}})
	}
	for range 2048 {
		wait("loud")
	}
	c.run(100 * time.Millisecond)
	wait("quiet")
	c.run(500 * time.Millisecond)
	if tries["quiet"] < 2 {
		t.Errorf("the other reader's read was tried %d times, and not kept waiting", tries["quiet"])
	}
}
