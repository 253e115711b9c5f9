package hl7

import (
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

func edit(text string, oldNew ...string) string { return strings.NewReplacer(oldNew...).Replace(text) }

var usualOrder = pharmacy.Order{
	Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
	Origin: pharmacy.Origin{Door: "hl7", Sender: "cpoe", Namespace: "cpoe"},
}

func TestEverySpellingIsTheSameOrder(t *testing.T) {
	usual := message("d1")
	for name, text := range map[string]string{
		"usual":               usual,
		"LF":                  edit(usual, "\r", "\n"),
		"CRLF":                edit(usual, "\r", "\r\n"),
		"resent with new MSH": edit(usual, "083100", "091500", "|m1|", "|m2|"),
		"2.3":                 edit(usual, "RDE^O11^RDE_O11", "RDE^O01", "2.5.1", "2.3"),
		"2.8":                 edit(usual, "^~\\&", "^~\\&#", "2.5.1", "2.8.2"),
		"OMP":                 edit(usual, "RDE^O11^RDE_O11", "OMP^O09", "RXE||d1^name", "RXO|d1||"),
		"RXE overrules RXO":   edit(usual, "RXE", "RXO|d9||||||||||9\rRXE"),
		"decimal quantity":    edit(usual, "|2\r", "|2.00\r"),
		"own offset":          edit(usual, "083000", "033000-0500", "083100", "083100+0100"),
		"MSH-7's offset":      edit(usual, "083000", "033000", "083100", "033100-0500"),
	} {
		f := newFixture(t)
		if got := f.exchange(t, text); got != "AA" || !slices.Equal(f.placed, []pharmacy.Order{usualOrder}) {
			t.Errorf("%s: got %s, and placed %v", name, got, f.placed)
		}
	}
}

func TestORC15DatesAnOrderThatHasNoORC9(t *testing.T) {
	f := newFixture(t)
	f.exchange(t, edit(message("d1"), "|20270104083000", "|||||||20270104083000+0000"))
	want := usualOrder
	want.Validity = validity("2027-01-04T08:30:00Z", "2027-01-05T08:30:00Z")
	if !slices.Equal(f.placed, []pharmacy.Order{want}) {
		t.Errorf("placed %v", f.placed)
	}
}

func TestAnOrderWithNoDateIsRefusedWhateverTheSiteSays(t *testing.T) {
	newFixture(t).wantRefusal(t, with("ORC-9", ""), "ORC-9 or ORC-15) is required")
	newFixture(t, settings.Site{Facility: "h1", RequireOrderedAt: false}).wantRefusal(t, with("ORC-9", `""`), "ORC-9")
	newFixture(t, settings.Site{Facility: "h1", Fields: map[string][]string{"ordered_at": {}}}).wantRefusal(t, with(), "ordered_at")
}

func TestASiteChangesTheMapping(t *testing.T) {
	f := newFixture(t, settings.Site{
		Facility: "ST MARY", Hospital: "h1", TimeZone: "America/New_York",
		Fields: map[string][]string{"cabinet": {"PV1-3.2"}, "patient": {"PID-3(2)"}},
	})
	f.exchange(t, edit(message("d1"), "cpoe|h1", "cpoe|ST MARY", "083000", "033000", "^ssa^", "^h1^"))
	f.exchange(t, message("d1"))
	mapped := usualOrder
	mapped.Cabinet, mapped.Patient = "room4", "other"
	if !slices.Equal(f.placed, []pharmacy.Order{mapped, usualOrder}) {
		t.Errorf("placed %v", f.placed)
	}
}

func TestAFlawAnywherePlacesNothing(t *testing.T) {
	two := message("d1", "d2")
	for name, c := range map[string]struct{ text, want string }{
		"not HL7":           {"hello", "AE :malformed"},
		"two messages":      {two + two, "AE :malformed"},
		"another type":      {edit(two, "RDE^O11", "ADT^A01"), "AE :unsupported"},
		"old version":       {edit(two, "2.5.1", "2.2"), "AE :unsupported"},
		"training":          {edit(two, "|P|", "|T|"), "AE :unsupported"},
		"no order":          {message(), "AE :malformed"},
		"too many":          {message(slices.Repeat([]string{"d1"}, maxOrders+1)...), "AE :malformed"},
		"hold":              {edit(two, "NW|o2", "HD|o2"), "AE o1:not_placed o2:unsupported"},
		"hold of a new id":  {edit(two, "NW|o2", "HD|o1"), "AE o1:not_placed o1:unsupported"},
		"change":            {edit(two, "NW|o2", "XO|o2"), "AE o1:not_placed o2:unsupported"},
		"one id twice":      {edit(two, "o2", "o1"), "AE o1:not_placed o1:malformed"},
		"half a tablet":     {edit(two, "d2^name||||||||2", "d2||||||||2.5"), "AE o1:not_placed o2:malformed"},
		"RXO's quantity":    {edit(two, "RXE||d2^name||||||||2", "RXO|d9||||||||||9\rRXE||d2"), "AE o1:not_placed o2:malformed"},
		"two drugs, one id": {two + "RXE||d3||||||||1", "AE o1:not_placed o2:malformed"},
		"drug with no ORC":  {edit(two, "ORC|NW|o1", "NTE|1"), "AE :malformed"},
		"second patient":    {edit(two, "ORC|NW|o2", "PID|2||p2\rORC|NW|o2"), "AE o1:malformed o2:not_placed"},
		"date with no time": {edit(two, "20270104083000", "20270104"), "AE o1:malformed o2:malformed"},
	} {
		f := newFixture(t)
		if got := f.exchange(t, c.text); got != c.want || f.placed != nil {
			t.Errorf("%s: got %s, want %s, and placed %v", name, got, c.want, f.placed)
		}
	}
}

func TestTheCodeSaysWhetherToSendAgain(t *testing.T) {
	for _, c := range []struct{ mode, drugs, want string }{
		{original, "d1 d2", "AA"},
		{original, "rejected", "AE o1:why_rejected"},
		{original, "failed d1 taken", "AE o1:why_failed o3:taken"},
		{original, "rejected in_doubt d1", "AR o1:why_rejected o2:in_doubt"},
		{original, "d1 unavailable d2", "AR o2:unavailable o3:not_placed"},
		{original, "elsewhere", "AR o1:wrong_cell"},
		{"AL|AL", "d1 d2", "CA / AA"},
		{"AL|AL", "d1 rejected", "CA / AE o2:why_rejected"},
		{"AL|AL", "d1 unavailable", "AR o1:pending o2:unavailable"},
		{"AL|AL", "taken", "CE o1:taken"},
		{"AL|NE", "rejected", "CA"},
		{"AL|", "d1", "CA"},
		{"NE|AL", "d1", "none / AA"},
		{"ER|ER", "d1", "none / none"},
		{"ER|ER", "failed", "none / AE o1:why_failed"},
		{"NE|NE", "unavailable", "AR o1:unavailable"},
	} {
		if got := newFixture(t, settings.Site{Facility: "h1", ReadsOutcomes: true}).exchange(t, edit(message(strings.Fields(c.drugs)...), "MODE", c.mode)); got != c.want {
			t.Errorf("%s in mode %s: got %s, want %s", c.drugs, c.mode, got, c.want)
		}
	}
}

func TestOnlyAWrongTypeVersionOrProcessingIDGetsCR(t *testing.T) {
	for right, wrong := range map[string]string{"RDE^O11": "ADT^A01", "|2.5.1|": "|2.1|", "|P|": "|T|"} {
		if got := newFixture(t).exchange(t, edit(message("d1"), "MODE", "AL|AL", right, wrong)); got != "CR :unsupported" {
			t.Errorf("%s got %s", wrong, got)
		}
	}
}

func TestOnlyTheHospitalsOwnOrderingTokenPlacesAnOrder(t *testing.T) {
	f := newFixture(t, settings.Site{Facility: "h2", Hospital: "h1"})
	for name, want := range map[string]string{
		"reading": "AE o1:forbidden", "pharmacist": "AE o1:forbidden", "admin": "AE o1:forbidden", "h2": "AE o1:forbidden",
		"revoked": "AR :unauthorized", "none": "AR :unauthorized",
	} {
		// It is the order's hospital that counts, and not MSH-4.
		for _, facility := range []string{"cpoe|h1", "cpoe|h2"} {
			if got := f.exchange(t, edit(message("d1"), "TOKEN", f.tokens[name], "cpoe|h1", facility)); got != want || f.placed != nil {
				t.Errorf("%s: got %s, want %s, and placed %v", name, got, want, f.placed)
			}
		}
	}
}
