package engine_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func controlledAt(c *et.Cell, hospital string, ids ...string) {
	for _, id := range ids {
		order := c.Order(id, id, id)
		order.Hospital = hospital
		c.Offer(order)
		answerOnlyVote(c, "formulary", id, et.Controlled)
	}
}

// probingByEast has had every shim restarted. The register's probe is out at the cabinet east.
func probingByEast(t *testing.T) *et.Cell {
	c := eastAndWest(t)
	controlledAt(c, "h1", "first")
	answerOnlyVote(c, "cabinet/east", "first", et.Empty) // A void counts only from a controller that is known by a reply.
	for _, label := range []string{"register", "cabinet/east", "cabinet/west"} {
		c.Close(label)
		c.Open(label, et.Neither)
	}
	controlledAt(c, "h1", "probe", "e1", "e2", "e3")
	c.WantSent("cabinet/east", "probe")
	return c
}

func TestAProbeAtADeadCabinetYieldsToOneDoseOfAnother(t *testing.T) {
	c := probingByEast(t)
	c.Close("cabinet/east")
	controlledAt(c, "h2", "w1", "w2")
	tick(c, et.CallTicks-1)
	c.WantSent("cabinet/west")
	tick(c, 1)
	answerOnlyVote(c, "cabinet/west", "w1", et.Released)
	answerOnlyVote(c, "billing", "w1", et.Done)

	tick(c, 10*et.CallTicks) // The register hangs too.
	c.WantSent("cabinet/west")
	answerOnlyVote(c, "register", "w1", et.Done)
	c.WantSent("cabinet/west", "w2")
}

func TestAHungCabinetsEverLongerTurnsHoldUpNoOtherCabinet(t *testing.T) {
	c := probingByEast(t)
	tick(c, 14*et.CallTicks)
	c.WantSent("cabinet/east", "e1", "e2")
	controlledAt(c, "h2", "w1")
	c.WantSent("cabinet/west", "w1")
}

func TestAProbeAtACabinetThatGivesOnlyBadRepliesYields(t *testing.T) {
	c := eastAndWest(t)
	c.Close("register")
	c.Open("register", et.Neither)
	controlledAt(c, "h1", "probe", "e1")
	answerOnlyVote(c, "cabinet/east", "probe", `{"released":"maintenance"}`)
	controlledAt(c, "h2", "w1")
	tick(c, et.CallTicks)
	c.WantSent("cabinet/west", "w1")
}

func TestAProbeThatCallsAgainNoLongerYields(t *testing.T) {
	c := probingByEast(t)
	c.Close("cabinet/east")
	tick(c, et.CallTicks)
	c.Open("cabinet/east", et.Ordered|et.Settle)
	tick(c, 1)
	c.WantSent("cabinet/east", "settle probe")
	c.Reply("cabinet", "probe", et.Void)
	c.WantSent("cabinet/east", "probe")
	controlledAt(c, "h2", "w1")
	c.WantSent("cabinet/west")
}

func TestAProbeThatIsDeniedLikeItsHospitalsLastCallYields(t *testing.T) {
	c := eastAndWest(t)
	releaseAndDeny := func(id string) {
		controlledAt(c, "h1", id)
		answerOnlyVote(c, "cabinet/east", id, et.Released)
		answerOnlyVote(c, "billing", id, et.Done)
		epoch := c.Epoch("register")
		news := &wire.Forwarded{System: "register", Nonce: epoch.Nonce, Denied: epoch.Stream()[0].Call}
		c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: news}})
		c.WantSent("register", id)
		tick(c, et.CallTicks)
	}
	c.Open("register", et.Neither)
	releaseAndDeny("first")
	releaseAndDeny("probe")
	controlledAt(c, "h2", "w1", "w2")
	c.WantSent("cabinet/west", "w1")
}

// dropAtRegister has the register drop two attempts, and void each when it is asked. No dose may leave meanwhile.
func dropAtRegister(c *et.Cell, id string) {
	for range 2 {
		c.WantSent("register", id)
		tickUntilAsked(c, "register")
		answerOnlyVote(c, "register", "settle "+id, et.Void)
	}
	c.WantSent("cabinet/east")
	c.WantSent("cabinet/west")
}

func TestAProbeThatTheRegisterKeepsDroppingLetsNoOtherDoseOut(t *testing.T) {
	const callTicks = 30
	c := eastAndWest(t, func(s *wire.Settings) { s.CallTicks = callTicks })
	c.Close("register")
	c.Open("register", et.Settle)
	controlledAt(c, "h1", "probe", "e1")
	answerOnlyVote(c, "cabinet/east", "probe", et.Released)
	answerOnlyVote(c, "billing", "probe", et.Done)
	dropAtRegister(c, "probe")
	controlledAt(c, "h2", "w1", "w2")
	tick(c, 1)
	c.WantSent("cabinet/east")
	c.WantSent("cabinet/west")
}
