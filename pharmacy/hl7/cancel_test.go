package hl7

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// Cancel answers as the order's id says.
func (d *fakeDesk) Cancel(_ context.Context, grant once.Grant, o pharmacy.Order, why string, wait time.Duration) (*once.Cancellation, error) {
	if err := library.AllowCancel(grant, o.Hospital); err != nil {
		return nil, err
	}
	if err := map[string]error{"late": once.ErrTooLate, "other": once.ErrOtherTask}[o.OrderID]; err != nil {
		return nil, library.Worded(err)
	}
	d.cancelled = append(d.cancelled, strings.Join([]string{o.Hospital, o.OrderID, o.Patient, o.Namespace, why}, " "))
	return &once.Cancellation{Settled: o.OrderID != "doubted" && (o.OrderID != "out" || wait > 0)}, nil
}

func TestACancellationIsReadOnlyForWhichOrderItMeans(t *testing.T) {
	whole := edit(message("d1"), "|NW|", "|DC|")
	for text, want := range map[string]string{
		whole: "h1 o1 p1 cpoe ORC-1 is DC",
		edit(whole, "cpoe||||", "cpoe|||DC|") + "TQ1|1||Q4H\rNTE|||stop it":        "h1 o1 p1 cpoe ORC-1 is DC",
		head[:strings.Index(head, "PID")] + `ORC|CA|o1\R\o||||||||||||||^allergic`: "h1 o1~o   ORC-1 is CA: allergic",
		head + "ORC|CA|o1||||||||||||||" + strings.Repeat("é", 600):                "h1 o1 p1  ORC-1 is CA: " + strings.Repeat("é", 493) + "?",
	} {
		f := newFixture(t)
		if got := f.exchange(t, text); got != "AA" || !slices.Equal(f.cancelled, []string{want}) || len(f.placed) > 0 {
			t.Errorf("%q got %s, cancelled %q and placed %v", text, got, f.cancelled, f.placed)
		}
	}
}

func TestOnlyACancellationThatHasStoppedItsOrderGetsAA(t *testing.T) {
	f, dc := newFixture(t), head+"ORC|DC|o9\r"
	for _, c := range []struct {
		text, want string
		stored     bool
	}{
		{edit(dc, "TOKEN", f.tokens["pharmacist"]), "AA", true},
		{edit(dc, "TOKEN", f.tokens["reading"]), "AE o9:forbidden", false},
		{edit(dc, "TOKEN", f.tokens["h2"]), "AE o9:forbidden", false},
		{edit(dc, "o9", "late"), "AE late:too_late", false},
		{edit(dc, "o9", "other"), "AE other:other_order", false},
		{edit(dc, "o9", "doubted"), "AR doubted:pending", true},
		{edit(dc, "o9", "out", "MODE", "AL|AL"), "CA / AA", true},
		{edit(dc, "o9", "late", "MODE", "AL|AL"), "CE late:too_late", false},
		{edit(dc, "o9", ""), "AE :malformed", false},
		{edit(dc, "|P|", "|T|"), "AE :unsupported", false},
		{edit(dc, "|P|", "|P^R|"), "AE o9:unsupported", false},
		{edit(dc, "p1^^^h1", "p1^^^COUNTY"), "AE o9:unsupported", false},
		{message("unavailable") + "ORC|DC|o9", "AR o1:unavailable", true},
		{message("no good") + "ORC|DC|o9", "AE o1:malformed", true},
		{message("d1") + "ORC|DC|", "AE o1:not_placed :malformed", false},
	} {
		f.cancelled = nil
		if got := f.exchange(t, c.text); got != c.want || (f.cancelled != nil) != c.stored {
			t.Errorf("%q got %s, want %s, and cancelled %q", c.text, got, c.want, f.cancelled)
		}
	}
}

func TestARejectionSaysWhy(t *testing.T) {
	got := explainRecord(&pharmacy.Record{State: pharmacy.Rejected, Reason: "dose_limit", Grounds: "the limit is 4"})
	if got.reason != "dose_limit" || !strings.Contains(got.text, "the limit is 4") {
		t.Errorf("got %+v", got)
	}
}

func TestARejectionDoesNotDenyTheDoseOfItsOverride(t *testing.T) {
	for reason, overridable := range map[string]bool{"dose_limit": true, "interaction": true, "out_of_stock": false} {
		if got := explainRecord(&pharmacy.Record{State: pharmacy.Rejected, Reason: reason}); strings.Contains(got.text, "override") != overridable {
			t.Errorf("the sender is told %q", got.text)
		}
	}
}
