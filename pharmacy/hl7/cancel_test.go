package hl7

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// Cancel answers as the order's id says.
func (d *fakeDesk) Cancel(_ context.Context, grant once.Grant, o pharmacy.Withdrawal, wait time.Duration) (pharmacy.Withdrawn, error) {
	if err := library.AllowCancel(grant, o.Hospital); err != nil {
		return pharmacy.Withdrawn{}, err
	}
	if err := map[string]error{"late": once.ErrTooLate, "other": once.ErrOtherTask}[o.OrderID]; err != nil {
		return pharmacy.Withdrawn{}, library.Worded(err)
	}
	if o.Holds && o.OrderID != "o9" {
		return pharmacy.Withdrawn{}, pharmacy.ErrNothingHeld
	}
	d.cancelled = append(d.cancelled, strings.Join([]string{o.Hospital, o.OrderID, strings.Join(o.Patients, ","), o.Namespace, o.Why}, " "))
	return pharmacy.Withdrawn{Settled: o.OrderID != "doubted" && (o.OrderID != "out" || wait > 0)}, nil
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

func TestNothingElseInItsMessageDefeatsACancellation(t *testing.T) {
	dc, long := head+"ORC|DC|o9|f9\r", strings.Repeat("stop ", 2000)
	for name, text := range map[string]string{
		"a long note":              dc + "NTE|1||" + long,
		"a long name":              edit(dc, "Doe", long),
		"a long reason":            edit(dc, "f9", strings.Repeat("|", 13)+long),
		"a line feed in a note":    dc + "NTE|1||had a\nreaction\r",
		"a line feed in a name":    edit(dc, "Doe", "Doe\nor Roe"),
		"a second ACK unasked for": edit(dc, "MODE", "AL|NE"),
		"an unknown ACK type":      edit(dc, "MODE", "YES|NE"),
		"an unknown character set": edit(dc, "MODE", "|||BIG-5"),
		"a later version":          edit(dc, "2.5.1", "2.9"),
		"an RXE out of place":      edit(dc, "ORC", "RXE||d1\rORC"),
		"a repeated PID":           dc + "PID|1||p1",
		"another authority":        edit(dc, "p1^^^h1", "p1^^^COUNTY"),
		"an identifier's expiry":   edit(dc, "h1^MR", "h1^MR^^^2020"),
		"a NUL at its end":         head + "ORC|DC|o9\r\x00",
		"a Ctrl-Z at its end":      head + "ORC|DC|o9\r\x1a",
		"lower case":               edit(dc, "|DC|", "|dc|"),
	} {
		f := newFixture(t)
		if got := f.exchange(t, text); got != "AA" && got != "CA" || len(f.cancelled) != 1 || !strings.HasPrefix(f.cancelled[0], "h1 o9 p1 ") {
			t.Errorf("with %s it got %s, and cancelled %.40q", name, got, f.cancelled)
		}
	}
}

func TestAFlawedMessageMakesItsCancellationsAndPlacesNothing(t *testing.T) {
	const dc = "ORC|DC|o9|f9\r"
	replacement := strings.TrimPrefix(message("d1"), head)
	for _, c := range []struct {
		text, want string
		cancelled  int
	}{
		{head + dc + "PV1|2|I|c2\r" + replacement, "AE o1:malformed", 1},
		{head + dc + "PID|2||p2\r" + replacement, "AE o1:malformed", 1},
		{message("d1") + dc + "MRG|p0", "AE o1:malformed", 1},
		{message("d1") + dc + "DSC|2", "AE o1:malformed", 1},
		{message("d1") + dc + "NTE|||a\nb", "AE :malformed", 1},
		{head + dc + " " + replacement, "AE :malformed", 1},
		{head + strings.Repeat(dc, maxOrders) + replacement, "AE :malformed", maxOrders},
		{message("d1") + "ORC|DC|o 9", "AE o1:not_placed o 9:malformed", 0},
		{head + "ORC|DC|o9\n1|f9", "AE o9:malformed", 0},
		{head + "ORC|DC|o9\rADD|1", "AE o9:malformed", 0},
		{edit(head, "RDE^O11", "OML^O21") + dc, "AE :unsupported", 0},
	} {
		f := newFixture(t)
		if got := f.exchange(t, c.text); got != c.want || len(f.cancelled) != c.cancelled || len(f.placed) > 0 {
			t.Errorf("%q got %s, cancelled %q and placed %v", c.text, got, f.cancelled, f.placed)
		}
	}
}

func TestTheStartOfAnOverlongMessageStillCancels(t *testing.T) {
	for start, cancelled := range map[string]int{"ORC|DC|o9\rOBX|1|ED|JVBER": 1, "ORC|DC|o9": 0} {
		f := newFixture(t)
		got := summary(t, f.open(t.Context(), f.keeper.Check, f.complete(head+start), true).answer(t.Context()))
		if !strings.HasPrefix(got, "AE :too_long") || len(f.cancelled) != cancelled {
			t.Errorf("%q got %s, and cancelled %q", start, got, f.cancelled)
		}
	}
}

func TestEachCodeThatWithdrawsAnOrderStopsIt(t *testing.T) {
	for _, orc := range []string{"OC|o9", "OD|o9", "CR|o9", "DR|o9", "HD|o9", "OH|o9", "HR|o9", "SC|o9|||CA", "XO|o9|||HD"} {
		if f := newFixture(t); f.exchange(t, head+"ORC|"+orc) != "AA" || len(f.cancelled) != 1 {
			t.Errorf("%s cancelled %q", orc, f.cancelled)
		}
	}
	for _, orc := range []string{"HD|unknown", "SC|o9|||IP", "RL|o9"} {
		newFixture(t).wantRefusal(t, head+"ORC|"+orc, "was stopped")
	}
}

func TestALateCancellationDoesNotKeepItsMessageFromCA(t *testing.T) {
	for text, want := range map[string]string{
		message("d1") + "ORC|DC|late":          "CA / AE late:too_late",
		message("d1", "taken"):                 "AE o2:taken",
		message("unavailable") + "ORC|DC|late": "AR o1:unavailable late:too_late",
	} {
		if got := newFixture(t).exchange(t, edit(text, "MODE", "AL|AL")); got != want {
			t.Errorf("%q got %s, want %s", text, got, want)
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

func TestEachCancellationThatFitsIsMadeAndEachOtherHasItsERR(t *testing.T) {
	for patientBytes, made := range map[int]int{200: 300, 4000: 128} {
		f, text := newFixture(t), edit(head, "other", strings.Repeat("9", patientBytes))+strings.Repeat("ORC|DC|o9\r", 300)
		if got := f.exchange(t, text); len(f.cancelled) != made || strings.Count(got, "too_long") != 300-made {
			t.Errorf("with %d bytes, %d were made, and the answer is %.60s", patientBytes, len(f.cancelled), got)
		}
	}
}

// A slowDesk takes longer to commit than a request with no wait is given.
type slowDesk struct{ *fakeDesk }

func (d slowDesk) Cancel(ctx context.Context, grant once.Grant, o pharmacy.Withdrawal, wait time.Duration) (pharmacy.Withdrawn, error) {
	if time.Sleep(2 * time.Second); wait == 0 {
		return pharmacy.Withdrawn{}, once.ErrUnavailable
	}
	return d.fakeDesk.Cancel(ctx, grant, o, wait)
}

func TestASlowCellIsGivenLongerThanEnhancedModeWouldWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.service = slowDesk{f.fakeDesk}
		if got := f.exchange(t, edit(head, "MODE", "AL|AL")+"ORC|DC|o9\r"); got != "CA / AA" {
			t.Errorf("got %s", got)
		}
	})
}
