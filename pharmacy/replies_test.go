package pharmacy_test

import (
	"encoding/json"
	"strings"
	"testing"

	segment "github.com/segmentio/encoding/json"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// Whatever the systems reply, a dose is released and acknowledged only on their
// plain word, as another parser reads it, and the record can be sent to a client.
func FuzzReplies(f *testing.F) {
	f.Add(et.Controlled, et.Released, et.Done)
	f.Add(et.Clashing, et.Empty, "{")
	f.Add(et.Unlisted, "null", "[]")
	f.Add(`{"listed":true,"max_daily":1,"interacts":null,"controlled":true,"price_cents":9223372036854775807}`, `{"released":true}`, "")
	f.Fuzz(func(t *testing.T, listing, release, other string) {
		c := et.New(t)
		c.Place(c.Order("o1", "ann", "aspirin"), listing)
		var drug struct {
			Listed   bool
			MaxDaily int64 `json:"max_daily"`
		}
		if asked := len(c.Epoch("cabinet").Stream()) > 0; asked && (json.Unmarshal([]byte(listing), &drug) != nil || !drug.Listed || drug.MaxDaily < 1) {
			t.Fatalf("the cabinet was called on the word %q", listing)
		}
		c.Reply("cabinet", "o1", release)
		c.Reply("billing", "o1", other)
		c.Reply("register", "o1", other)

		record := c.Lookup("o1")
		var bin struct{ Released bool }
		if record.Replies.Cabinet != nil && (json.Unmarshal([]byte(release), &bin) != nil || bin.Released == (record.State == "rejected")) {
			t.Fatalf("the order is %s on the word %q", record.State, release)
		}
		if encoded, err := segment.Marshal(record); err != nil || !json.Valid(encoded) {
			t.Fatalf("the record encodes as %q: %v", encoded, err)
		}
	})
}

func listingWith(interacts string) string {
	return strings.Replace(et.Clashing, `"aspirin"`, `"`+interacts+`"`, 1)
}

func TestNoPaddingOrNameBesideACodeHidesAnInteraction(t *testing.T) {
	for _, c := range []struct{ given, spelt, want string }{
		{"aspirin", "aspirin   ", "rejected interaction"},
		{"aspirin", `\ufeff\taspirin\u00a0\u0000`, "rejected interaction"},
		{"aspirin", "heparin,aspirin", "rejected interaction"},
		{"aspirin", "aspirin^A DRUG^L", "rejected interaction"},
		{"00002322730", " 0002-3227-30 ", "rejected interaction"},
		{"aspirin", `11289"],"interacts_alternates":["aspirin`, "rejected interaction"},
		{"aspirin", "aspirin-81 ", "pending"},
		{"aspirin", "   ", "pending"},
	} {
		t.Run(c.spelt, func(t *testing.T) {
			cell := et.New(t)
			cell.Dispense(cell.Order("o1", "ann", c.given))
			cell.Place(cell.Order("o2", "ann", "warfarin"), listingWith(c.spelt))
			cell.Want("o2", c.want)
		})
	}
}
