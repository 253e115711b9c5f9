package replica_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAShimSpeaksOnlyInItsOwnNameAndOnlyOfItsOwnEpoch(t *testing.T) {
	const secret, thiefsSecret = 7, 8
	owner := wire.OwnerOf(secret)
	c := newCell(t)
	r, reports := c.replicas[1], uint64(0)
	report := func(shim string, command *wire.Command) {
		reports++
		r.FromShim(shim, "cabinet", &wire.FromShim{Owner: owner, Reports: []*wire.Report{{Id: reports, Commands: []*wire.Command{command}}}})
		for _, peer := range c.replicas[1:] {
			peer.FromShim("shim", "cabinet", &wire.FromShim{Owner: owner})
		}
		c.run(100 * time.Millisecond)
	}
	open := func(number, owner, secret uint64, name string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "cabinet", Number: number, Owner: owner, Secret: secret, Shim: name}}}
	}
	closing := func(secret uint64) *wire.Command {
		return &wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "cabinet", Number: 1, Owner: owner, Secret: secret, Forwarded: new(uint64(0))}}}
	}
	report("shim", open(1, owner, secret, "shim"))

	// A thief has the shim's name, and the owner that replicas tell to every shim.
	report("shim", closing(thiefsSecret))
	report("shim", closing(owner))
	report("shim", &wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "cabinet", Owner: owner, Through: 1}}})
	report("shim", open(2, owner, thiefsSecret, "shim"))
	report("standby", open(2, wire.OwnerOf(thiefsSecret), thiefsSecret, "shim"))
	if epoch := r.Engine().Epoch("cabinet"); epoch.Number != 1 || !epoch.Open || r.RefusedReports() != 5 {
		t.Fatalf("the epoch is %v, after %d refusals", epoch, r.RefusedReports())
	}
	if report("shim", closing(secret)); r.Engine().Epoch("cabinet").Open {
		t.Error("its holder could not close it")
	}
}
