// Copy to: internal/core/engine

package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// The register never read these calls, and takes 0.2 s for each question about one.
func TestManyCallsThatARegisterLostInOneLaneFailNoOrderBehindThem(t *testing.T) {
	const lost = 160
	c := et.New(t)
	for n := range lost {
		id := fmt.Sprint("o", n)
		c.Place(c.Order(id, id, "morphine"), et.Controlled)
		c.WantSent("cabinet", id)
		c.Reply("cabinet", id, et.Released)
	}
	c.Open("register", et.Ordered|et.Settle)
	c.Place(c.Order("behind", "ann", "morphine"), et.Controlled)
	for range lost {
		c.Tick(200 * time.Millisecond)
		epoch := c.Epoch("register")
		votes := slices.Clone(epoch.Stream())
		c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
			System: "register", Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(votes)),
		}}})
		for _, vote := range votes {
			if len(vote.Request) == 0 {
				c.ReplyTo(vote.Call, et.Void)
			}
		}
		if c.InDoubt() == 0 {
			break
		}
	}
	c.Want("behind", "pending")
}
