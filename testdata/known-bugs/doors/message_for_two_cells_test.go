// Copy to: pharmacy/hl7

package hl7

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

// The other cell answers in the same way, so a sender that obeys AR would go to and fro for ever.
func TestAMessageWithOrdersOfTwoCellsGetsAFinalAnswer(t *testing.T) {
	dir := t.TempDir()
	must(t, access.Init(pharmacy.Definition, dir))
	token, err := access.Token(dir)
	must(t, err)
	keeper, err := access.Load(pharmacy.Definition, dir)
	must(t, err)
	everywhere := func(string) (once.Grant, error) { return keeper.Check(token) }

	f := newFixture(t, settings.Site{Facility: "h1", Fields: map[string][]string{"hospital": {"ORC-21"}}})
	text := edit(message("elsewhere", "d2"), "^h1^", "^^")
	for _, hospital := range []string{"h2", "h1"} {
		text = strings.Replace(text, "083000\r", "083000||||||||||||"+hospital+"\r", 1)
	}
	ack := f.open(t.Context(), everywhere, f.complete(text), false).answer(t.Context())
	if got := summary(t, ack); strings.HasPrefix(got, "AR") {
		t.Errorf("got %s", got)
	}
}
