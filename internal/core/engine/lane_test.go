package engine_test

import (
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAPatientsUnrelatedDrugsRunSideBySide(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("slow", "ann", "aspirin"), et.Free)
	c.WantSent("cabinet", "slow")
	c.Dispense(c.Order("quick", "ann", "saline"))
	c.Want("slow", "pending")
}

func TestAnOrderWaitsToHearHowAnEarlierInteractingOneEnds(t *testing.T) {
	for reply, want := range map[string]string{et.Released: "rejected interaction", et.Empty: "pending"} {
		c := et.New(t)
		c.Place(c.Order("first", "ann", "aspirin"), et.Priced)
		c.Place(c.Order("second", "ann", "warfarin"), et.Clashing)
		c.WantSent("cabinet", "first")
		c.Reply("cabinet", "first", reply) // It need not wait for billing.
		c.Want("second", want)
	}
}

func TestAnOrderIgnoresADoseFromALaterPosition(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("earlier", "ann", "heparin"), et.Free)
	c.WantSent("cabinet", "earlier")
	placeAtOnce(c, c.Order("first", "ann", "warfarin"), strings.Replace(et.Clashing, `"aspirin"`, `"aspirin","heparin"`, 1))
	c.Dispense(c.Order("second", "ann", "aspirin"))
	c.Reply("cabinet", "earlier", et.Empty)
	c.WantSent("cabinet", "first")
}

func TestABinsCallsArePipelinedInPositionOrderToAnOrderedCabinet(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("earlier", "ann", "heparin"), et.Free)
	c.WantSent("cabinet", "earlier")
	placeAtOnce(c, c.Order("first", "ann", "aspirin"), strings.Replace(et.Clashing, "aspirin", "heparin", 1))
	c.Place(c.Order("second", "bob", "aspirin"), et.Free)
	c.WantSent("cabinet")
	c.Reply("cabinet", "earlier", et.Empty)
	c.WantSent("cabinet", "first", "second")
}

func TestABinsCallsGoOneAtATimeToACabinetThatIsNotOrdered(t *testing.T) {
	c := et.New(t)
	c.Open("cabinet", et.Neither)
	c.Place(c.Order("first", "ann", "aspirin"), et.Free)
	c.Place(c.Order("second", "bob", "aspirin"), et.Free)
	c.Place(c.Order("other-bin", "cat", "saline"), et.Free)
	c.WantSent("cabinet", "first", "other-bin")
	c.Reply("cabinet", "first", et.Released)
	c.WantSent("cabinet", "second")
}

func TestTheRegisterHearsOfABinInPositionOrder(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("first", "ann", "morphine"), et.Controlled)
	c.Place(c.Order("second", "bob", "morphine"), et.Controlled)
	c.Reply("cabinet", "second", et.Released)
	c.WantSent("billing", "second")
	c.WantSent("register")
	c.Reply("cabinet", "first", et.Released)
	c.WantSent("register", "first", "second")
}

func TestTotalOrderingCallsAndFinishesInPositionOrder(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Total = true })
	c.Offer(c.Order("first", "ann", "aspirin"))
	c.WantSent("formulary", "first")
	c.Place(c.Order("second", "bob", "saline"), et.Free)
	c.WantSent("cabinet")
	c.Reply("formulary", "first", et.Free)
	c.WantSent("cabinet", "first", "second")
	c.Reply("cabinet", "second", et.Released)
	c.Want("second", "pending")
	c.Reply("cabinet", "first", et.Released)
	c.Want("second", "dispensed")
}
