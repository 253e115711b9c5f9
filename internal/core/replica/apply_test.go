package replica_test

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// The replica that made a proposal applies it an item at a time, and its peers apply it
// whole. Only the tasks that run before the epoch closes get a call.
func TestAllReplicasRunTheEngineAtTheSamePlacesInALongProposal(t *testing.T) {
	c := newCell(t)
	submit := func(command *wire.Command) { c.replicas[2].Submit(&replica.Request{Tenant: "h1", Command: command}) }
	for range 60 {
		submit(&wire.Command{})
	}
	submit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "formulary", Number: 1, Nonce: 1}}})
	orderedAt := time.Unix(1_800_000_000, 0).Add(c.now / 2).Format(time.RFC3339Nano)
	for i := range 10 {
		id := fmt.Sprint("o", i)
		admit, _ := pharmacytest.Admit(pharmacy.Order{Hospital: "h1", OrderID: id, Patient: id, Cabinet: id, Drug: "d", Quantity: 1, OrderedAt: orderedAt})
		c.replicas[2].Submit(replica.TaskRequest(admit))
	}
	submit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "formulary", Number: 1, Nonce: 1}}})
	c.run(100 * time.Millisecond)

	for _, r := range c.replicas[1:] {
		if e := r.Engine(); e.InFlight() != 10 || e.InDoubt() != 3 {
			t.Errorf("replica %d made calls for %d of %d orders, want the 3 among the first 64 commands", r.ID, e.InDoubt(), e.InFlight())
		}
	}
}
