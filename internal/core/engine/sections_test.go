package engine_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// awaitingHolder returns a cell whose order o1 awaits the formulary's shim, and that call's short name.
func awaitingHolder(t *testing.T) (*et.Cell, batch.CallName) {
	c := et.New(t)
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "formulary", Number: 2, Nonce: 77, Shim: "holder"}}})
	c.Offer(c.Order("o1", "ann", "d1"))
	return c, batch.NameCall(0, 77, 1, c.Call("formulary", "o1", 1))
}

func replyShort(c *et.Cell, shim, system string, name batch.CallName) (answered bool) {
	var b wire.Batch
	b.AddReply(batch.Reply{Call: name, Body: []byte(et.Free)})
	sections := b.Take()
	wire.Stamp(sections, shim, system)
	c.CommitSections(sections)
	return hasListing(c)
}

// The cell restores a second engine before each entry, so the name survives a checkpoint too.
func TestAShortNameFindsItsCallUntilTheAttemptEnds(t *testing.T) {
	c, name := awaitingHolder(t)
	c.Close("formulary")
	c.Open("formulary", et.Neither)
	if !replyShort(c, "holder", "formulary", name) || c.Leftovers.Unplaced != nil {
		t.Fatalf("the reply was not placed after its epoch had closed: %+v", c.Leftovers)
	}
	replyShort(c, "holder", "formulary", name)
	if want := []engine.Unplaced{{Shim: "holder", Call: name}}; !slices.Equal(c.Leftovers.Unplaced, want) || c.Leftovers.Refusals > 0 {
		t.Errorf("a reply to an attempt that is over left %+v", c.Leftovers)
	}
}

func TestAShortNameThatDiffersInAnyPartAnswersNothing(t *testing.T) {
	c, name := awaitingHolder(t)
	id := c.Call("formulary", "o1", 1)
	for part, wrong := range map[string]batch.CallName{
		"instance":         batch.NameCall(1, 77, 1, id),
		"epoch":            batch.NameCall(0, 78, 1, id),
		"number":           batch.NameCall(0, 77, 2, id),
		"epoch and number": batch.NameCall(0, 76, 2, id),
		"forgotten call":   batch.NameCall(0, 77, 1, "a:1:h1:forgotten:formulary:1"),
	} {
		if replyShort(c, "holder", "formulary", wrong) || len(c.Leftovers.Unplaced) != 1 {
			t.Fatalf("with another %s, the reply left %+v", part, c.Leftovers)
		}
	}
	for _, source := range [][2]string{{"holder", "cabinet"}, {"holder", "unknown"}, {"", ""}, {"standby", "formulary"}} {
		if replyShort(c, source[0], source[1], name) {
			t.Fatalf("%q answered the call", source)
		}
	}
	if want := (engine.RefusedReport{Shim: "standby", Kind: "reply", Position: 1}); c.Leftovers.Refused != want {
		t.Errorf("the standby's reply left %+v", c.Leftovers)
	}
}

func TestAShimCanAdmitNothingAndSpeakForNoOtherShim(t *testing.T) {
	c, _ := awaitingHolder(t)
	admit, _ := pharmacytest.Admit(c.Order("o2", "bob", "d1"))
	sections := wire.SectionsOf(
		&wire.Command{Kind: &wire.Command_Admit{Admit: admit}},
		&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: c.Call("formulary", "o1", 1), Body: []byte(et.Free), Shim: "holder"}}},
		&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{}}},
	)
	wire.Stamp(sections, "standby", "formulary")
	c.CommitSections(sections)
	if c.InFlight() != 1 || hasListing(c) || c.Leftovers.Refusals != 3 {
		t.Errorf("%d orders are in flight, after %+v", c.InFlight(), c.Leftovers)
	}
}

func TestAMalformedItemCostsNoOther(t *testing.T) {
	c, _ := awaitingHolder(t)
	open := &wire.OpenEpoch{System: "cabinet", Number: 2, Nonce: wire.NonceOf(7), Secret: 7, Shim: "shim"}
	sections := wire.SectionsOf(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
	sections[0].Items = slices.Concat([]byte{1, 0xff}, sections[0].Items, []byte{99})
	sections = append([]*wire.Section{{Kind: 99, Items: []byte{0}}, {Kind: wire.Section_REPLIES, Items: []byte{0}}}, sections...)
	wire.Stamp(sections, "shim", "cabinet")
	if c.CommitSections(sections); c.Epoch("cabinet").Number != 2 || c.Leftovers.Refusals != 4 {
		t.Errorf("the epoch is %v, after %+v", c.Epoch("cabinet"), c.Leftovers)
	}
	if receipt := c.CommitSections([]*wire.Section{{Kind: wire.Section_ADMISSIONS, Items: []byte{0}}}); receipt.Refusal != engine.Malformed {
		t.Errorf("a malformed admission got %+v", receipt)
	}
}

// hasListing reports whether order o1 has had the formulary's reply, without which it takes no position.
func hasListing(c *et.Cell) bool { return c.Lookup("o1").Position != 0 }
