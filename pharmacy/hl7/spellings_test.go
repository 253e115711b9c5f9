package hl7

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
)

// A field that is judged in one spelling and used in another gets round its rule.
func TestEveryFieldMeansTheSameHoweverItIsSpelt(t *testing.T) {
	f := newFixture(t)
	full := string(f.complete(with(
		"MSH-7", "20270104083100-0500", "MSH-15", "ER", "MSH-16", "AL", "MSH-18", "ASCII", "ORC-3", "f7", "ORC-5", "IP", "ORC-7", "1^ONCE^^20270104083000",
		"ORC-15", "20270104083000", "RXE-3", "4", "RXE-4", "4", "RXE-5", "mg", "RXE-7", "give now", "RXE-8", "c1", "RXE-11", "TAB", "RXE-25", "2", "RXE-26", "mg",
		"TQ1-2", "2^TAB", "TQ1-3", "ONCE", "TQ1-4", "0830", "TQ1-7", "20270104083000", "TQ1-8", "20270104093000", "TQ1-9", "S", "TQ1-14", "1",
	)))
	if got := f.exchange(t, full); got != "none / AA" {
		t.Fatalf("the plain spelling got %s", got)
	}
	inHex := func(field string) string {
		first, _, _ := strings.Cut(field, "^")
		return `\X` + hex.EncodeToString([]byte(first)) + `\` + field[len(first):]
	}
	lines := strings.Split(full, "\r")
	for l, line := range lines {
		fields := strings.Split(line, "|")
		for i, field := range fields {
			if i == 0 || l == 0 && i == 1 {
				continue
			}
			for _, spelt := range []string{" " + field, field + " ", "~" + field, field + "~", field + "^&", `""~` + field, inHex(field)} {
				respelt := slices.Clone(lines)
				respelt[l] = strings.Join(slices.Replace(slices.Clone(fields), i, i+1, spelt), "|")
				if got := f.exchange(t, strings.Join(respelt, "\r")); got != "none / AA" || len(f.placed) != 1 {
					t.Errorf("%q after %d bars of %s got %s, and placed %v", spelt, i, fields[0], got, f.placed[1:])
					f.placed = f.placed[:1]
				}
			}
		}
	}
}

func TestNoSpellingLetsASenderGoWithoutHearingOfARejection(t *testing.T) {
	f := newFixture(t)
	for _, unheard := range []string{"NE", "ne", "NE ", " SU", "Su"} {
		f.wantRefusal(t, with("MSH-15", "NE", "MSH-16", unheard), "MSH-16")
	}
}
