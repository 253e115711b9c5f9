package hl7

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy/settings"
)

func TestAPreviewNamesAllOfAMessagesProblems(t *testing.T) {
	preview, err := Previewer(&settings.Tables{})
	must(t, err)
	flaws := []string{
		"MSH-12", "2.1", "MSH-16", "NE", "PID-3", "p 1", "PV1-3", "", "ORC-1", "XO", "ORC-5", "CM", "ORC-9", "today",
		"RXE-2", "", "RXE-12", "3", "RXE-23", "5", "TQ1-3", "BID", "RXC-1", "B",
	}
	said := fmt.Sprint(preview([]byte(with(flaws...))))
	for i := 0; i < len(flaws); i += 2 {
		if name := strings.TrimSuffix(flaws[i], "-1"); !strings.Contains(said, name) {
			t.Errorf("%s is not among %s", name, said)
		}
	}
}

func TestAPreviewFindsAProblemJustWhereTheDoorDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := []string{"", "1", "2", "x y", "Q6H", "PRN", "HD", "RL", "DC", "CH", "XO", "TAB", "202701040830", "^BID^X2", "a~b", "o1"}
	sound := 0
	for _, tables := range []*settings.Tables{{}, profile()} {
		preview, err := Previewer(tables)
		must(t, err)
		f := newConfiguredFixture(t, tables)
		for range 5000 {
			var fields []string
			for range random.IntN(4) {
				segment := []string{"PID", "PV1", "ORC", "ORC", "RXE", "TQ1", "RXO"}[random.IntN(7)]
				fields = append(fields, fmt.Sprint(segment, "-", 1+random.IntN(1+random.IntN(14))), values[random.IntN(len(values))])
			}
			frame := f.complete([]func(...string) string{with, course}[random.IntN(2)](fields...))
			x, previews := f.open(t.Context(), f.keeper.Check, frame, false), preview(frame)
			refused, found := x.refusal != nil, false
			for _, o := range x.orders {
				refused = refused || o.problem != nil || o.refusal != nil || o.restated != nil && o.restated.isUnclear
			}
			for _, p := range previews {
				found = found || len(p.Problems) > 0
			}
			if found != refused {
				t.Fatalf("for %q the door's refusal is %v, and the preview %+v", fields, refused, previews)
			}
			if !found {
				sound++
			}
		}
	}
	if sound < 1000 {
		t.Errorf("only %d messages were sound", sound)
	}
}
