package hl7

import (
	"strings"
	"testing"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/intake"
)

func (d *fakeDesk) NoteRefusedTask(_ once.Grant, about once.About, reason, _ string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refused = append(d.refused, strings.Join([]string{about.Tenant, about.Subject, about.ID, reason}, " "))
}

func TestOnlyARefusalThatAResendWouldNotMendIsNoted(t *testing.T) {
	f := newFixture(t)
	for text, want := range map[string]string{
		message("d1", "rejected", "failed", "in_doubt", "unavailable"): "",
		head + "ORC|DC|late":                      "",
		message("taken", "elsewhere"):             "h1 p1 o1 taken, h1 p1 o2 wrong_cell",
		message("d1", "no good"):                  "h1 p1 o1 not_placed, h1 p1 o2 malformed",
		edit(message("d1"), "|P|", "|T|"):         "h1 p1 o1 unsupported",
		edit(message("d1"), "RDE^O11", "ADT^A01"): "h1   unsupported",
	} {
		f.refused = nil
		if f.exchange(t, text); strings.Join(f.refused, ", ") != want {
			t.Errorf("%q left %q, want %q", text, f.refused, want)
		}
	}
}

func TestABatchIsRefusedByName(t *testing.T) {
	f := newFixture(t)
	batch := f.complete("FHS|^~\\&\rBHS|^~\\&\r" + message("d1") + message("d2") + "BTS|2\rFTS|1")
	ack := string(f.open(t.Context(), f.keeper.Check, batch, false).answer(t.Context()))
	if !strings.Contains(ack, "MSA|AE|m1") || !strings.Contains(ack, "a batch") || len(f.placed) > 0 || len(f.refused) != 1 {
		t.Errorf("got %q, placed %v and noted %q", ack, f.placed, f.refused)
	}
}

func TestAMessageIsReadInItsOwnCharacterSet(t *testing.T) {
	f := newConfiguredFixture(t, vocabulary(intake.Tables{Wards: map[string]string{"Süd": "c1", "Łódź": "c1"}}))
	for set, ward := range map[string]string{"": "Süd", "UNICODE UTF-8": "Süd", "8859/1": "S\xfcd", "ISO-8859-15": `S\XFC\d`, "Windows-1252": "S\xfcd", "8859/2": "\xa3\xf3d\xbc"} {
		if got := f.exchange(t, edit(message("d1"), "MODE", "|||"+set, "c1^", ward+"^")); got != "AA" {
			t.Errorf("%s got %s", set, got)
		}
	}
	for _, set := range []string{"BIG-5", "Shift_JIS", "UNICODE UTF-16", "Klingon"} {
		if got := f.exchange(t, edit(message("d1"), "MODE", "|||"+set)); got != "AE o1:unsupported" {
			t.Errorf("%s got %s", set, got)
		}
	}
}
