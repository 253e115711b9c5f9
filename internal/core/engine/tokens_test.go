package engine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func mergeTokens(c *enginetest.Cell, by string, tokens ...*wire.Token) engine.Refusal {
	act := &wire.Act{Id: rand.Uint64(), By: by, Kind: &wire.Act_MergeTokens{MergeTokens: &wire.Tokens{Tokens: tokens}}}
	return c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: act}}).Refusal
}

func offerAs(c *enginetest.Cell, by, id string) engine.Refusal {
	admit, _ := pharmacytest.Admit(c.Order(id, "p1", "d1")) // The request is a good one.
	admit.By = by
	return c.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}}).Refusal
}

func TestARecordNamesItsFirstSender(t *testing.T) {
	c := enginetest.New(t)
	mergeTokens(c, "", &wire.Token{Name: "ward", Sha256: []byte{1}})
	for id, senders := range map[string][]string{"o1": {"ward", "idp:asha"}, "o2": {"idp:asha", "ward"}} {
		offerAs(c, senders[0], id)
		offerAs(c, senders[1], id)
		if got := c.Lookup(id).PlacedBy; got != senders[0] {
			t.Errorf("%s was placed by %q, want %q", id, got, senders[0])
		}
	}
}

func TestNothingIsDoneForATokenAfterItsEnd(t *testing.T) {
	for how, end := range map[string]func(*enginetest.Cell){
		"revoked": func(c *enginetest.Cell) { mergeTokens(c, "", &wire.Token{Name: "ward", Revoked: &wire.Signoff{}}) },
		"expired": func(c *enginetest.Cell) { c.Tick(time.Second) },
	} {
		c := enginetest.New(t)
		ward := &wire.Token{Name: "ward", Sha256: []byte{1}, ExpiresMs: c.Now.Add(time.Second).UnixMilli()}
		mergeTokens(c, "", ward)
		if refusal := offerAs(c, "ward", "before"); refusal != engine.Accepted {
			t.Fatalf("a good token got refusal %d", refusal)
		}
		end(c)
		mergeTokens(c, "", ward) // An old copy of the list changes nothing.

		for what, refusal := range map[string]engine.Refusal{
			"an order":     offerAs(c, "ward", "after"),
			"an act":       mergeTokens(c, "ward", &wire.Token{Name: "heir", Sha256: []byte{2}}),
			"a resolution": c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{By: "ward"}}}).Refusal,
			"evidence":     c.Commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: &wire.Evidence{By: "ward"}}}).Refusal,
			"a closure":    c.Commit(&wire.Command{Kind: &wire.Command_Closure{Closure: &wire.Closure{By: "ward"}}}).Refusal,
			"a move":       c.Commit(&wire.Command{Kind: &wire.Command_Move{Move: &wire.MoveStep{By: "ward"}}}).Refusal,
		} {
			if refusal != engine.Barred {
				t.Errorf("%s with a token that is %s got refusal %d", what, how, refusal)
			}
		}
	}
}

func TestATokensNameAndDigestAreNeverUsedAgain(t *testing.T) {
	c := enginetest.New(t)
	mergeTokens(c, "", &wire.Token{Name: "ward", Sha256: []byte{1}, Revoked: &wire.Signoff{}})
	for _, token := range []*wire.Token{{Name: "ward", Sha256: []byte{2}}, {Name: "other", Sha256: []byte{1}}} {
		if refusal := mergeTokens(c, "", token); refusal != engine.Declined {
			t.Errorf("%v got refusal %d", token, refusal)
		}
	}
}

func TestATokenThatEndsWithinAStepOfTheClocksIsNeitherServedNorRefused(t *testing.T) {
	for _, test := range []struct {
		step, endsIn time.Duration
		want         engine.Refusal
	}{
		{-30 * minute, -minute, engine.TimeInDoubt}, {-30 * minute, minute, engine.Accepted},
		{30 * minute, minute, engine.TimeInDoubt}, {30 * minute, -minute, engine.Barred},
	} {
		c := enginetest.New(t)
		c.TickWith(0, rightClocks)
		mergeTokens(c, "", &wire.Token{Name: "ward", Sha256: []byte{1}, ExpiresMs: c.Now.Add(test.endsIn).UnixMilli()})
		c.TickWith(0, allOffBy(test.step))
		if got := offerAs(c, "ward", "o1"); got != test.want {
			t.Errorf("%+v: got refusal %d", test, got)
		}
	}
}
