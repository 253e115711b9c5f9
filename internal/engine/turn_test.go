package engine_test

import (
	"testing"

	et "unidose/internal/engine/enginetest"
	"unidose/internal/wire"
)

func TestSerialStartsAnOrderOnceTheLastHasEnded(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Schedule = wire.Settings_SERIAL })
	c.Place(c.Order("first", "ann", "aspirin"), et.Free)
	c.Offer(c.Order("second", "bob", "saline"))
	c.WantSent("formulary")
	c.Reply("cabinet", "first", et.Released)
	c.WantSent("formulary", "second")
}

func TestASlowReplyStallsTheRound(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Schedule = wire.Settings_ROUND_ROBIN })
	c.Offer(c.Order("slow", "ann", "aspirin"))
	c.Offer(c.Order("quick", "bob", "saline"))
	c.WantSent("formulary", "slow", "quick")
	c.Reply("formulary", "quick", et.Free)
	c.WantSent("cabinet")
	c.Reply("formulary", "slow", et.Free)
	c.WantSent("cabinet", "slow", "quick")
}
