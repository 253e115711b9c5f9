package record_test

import (
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestAnOrderThatWaitsForItsTurnToEndShowsNoReasonYet(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Total = true })
	c.Place(c.Order("first", "ann", "saline"), et.Free)
	c.Place(c.Order("second", "bob", "unlisted"), et.Unlisted)
	want := func(phrase string) {
		t.Helper()
		r, err := record.Decode(pharmacy.Definition, c.Record(et.Hospital, "second"))
		if err != nil {
			t.Fatal(err)
		}
		if shown, err := r.AppendJSON(nil); err != nil || !strings.Contains(string(shown), phrase) {
			t.Errorf("the record is %s (%v), want %s", shown, err, phrase)
		}
	}
	want(`"state":"pending","replies"`)
	c.Reply("cabinet", "first", et.Released)
	want(`"state":"rejected","reason":"not_on_formulary"`)
}
