package hl7

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/pharmacytest"
	"larchfield.example/unidose/pharmacy/settings"
	"larchfield.example/unidose/pharmacy/wardtest"
)

func (*fakeDesk) Change(context.Context, once.Grant, pharmacy.Change, time.Duration) (*pharmacy.Prescription, error) {
	return &pharmacy.Prescription{}, nil
}

func (*fakeDesk) Notify(context.Context, once.Grant, string, pharmacy.Notice, time.Duration) (pharmacy.Noticed, error) {
	panic("only a hospital with a profile takes notices")
}

// A ward has a profile, and a real engine that keeps its prescriptions.
type ward struct {
	*cellDesk
	t      *testing.T
	tables *settings.Tables
	// last is the answer to the latest change.
	last *pharmacy.Prescription
	desk pharmacy.Service
}

func profile() *settings.Tables {
	return vocabulary(intake.Tables{Profile: true, HarmlessPhrases: []string{"pain"}, Schedules: map[string]intake.Schedule{
		"Q6H": {Every: "6h", Early: "2h"}, "every 6 hours": {Every: "6h", Early: "2h"}, "BID": {Every: "12h", Early: "1h"},
	}})
}

func newWard(t *testing.T, edits ...func(*wire.Settings)) *ward {
	w := &ward{cellDesk: newCellDesk(t, edits...), t: t, tables: profile()}
	w.desk, _ = wardtest.Serve(t, w.cell)
	return w
}

func (w *ward) Change(ctx context.Context, grant once.Grant, c pharmacy.Change, wait time.Duration) (*pharmacy.Prescription, error) {
	p, err := w.desk.Change(ctx, grant, c, wait)
	if err == nil {
		w.last = p
	}
	return p, err
}

func (w *ward) Begin(_ context.Context, _ once.Grant, order pharmacy.Order, _ time.Duration) (*pharmacy.Record, pharmacy.Running, error) {
	record, err := w.Place(w.t.Context(), once.Grant{}, order, 0)
	return record, nil, err
}

func (w *ward) Place(ctx context.Context, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error) {
	if order.Prescription == "" || order.ResendOnly {
		return w.cellDesk.Place(ctx, grant, order, wait)
	}
	if w.cell.Offer(order).Created {
		if w.cell.Reply("formulary", order.OrderID, et.Free); w.cell.Lookup(order.OrderID).State == pharmacy.Pending {
			w.cell.Reply("cabinet", order.OrderID, et.Released)
			w.released++
		}
	}
	record := w.cell.Lookup(order.OrderID)
	return &pharmacy.Record{State: record.State, Reason: record.Reason}, nil
}

func (w *ward) Holder(_ context.Context, _ once.Grant, hospital, id string) (*once.Record[pharmacy.Request], error) {
	if w.cell.Record(hospital, id) == nil {
		return nil, once.ErrNotFound
	}
	return &once.Record[pharmacy.Request]{}, nil
}

func (w *ward) Cancel(ctx context.Context, grant once.Grant, withdrawal pharmacy.Withdrawal, wait time.Duration) (pharmacy.Withdrawn, error) {
	id := withdrawal.OrderID
	wasOvertaken := w.cell.IsOvertaken(et.Hospital, id, math.MaxInt64)
	withdrawn, err := w.desk.Cancel(ctx, grant, withdrawal, wait)
	if !wasOvertaken && w.cell.IsOvertaken(et.Hospital, id, math.MaxInt64) {
		_, _ = w.fakeDesk.Cancel(ctx, grant, withdrawal, wait) // It lists the order's id.
	}
	if err == nil {
		w.last, err = pharmacytest.ShowPrescription(et.Hospital, id, w.cell.ReadDocket(et.Hospital, pharmacytest.PrescriptionClaim(id)))
	}
	return withdrawn, err
}

func (w *ward) door() *fixture {
	f := newConfiguredFixture(w.t, w.tables)
	f.service, f.clock = w, func() time.Time { return w.cell.Now }
	return f
}

// send checks the ACK, and then the status and the quantity of the last prescription that was changed.
func (w *ward) send(text, wantACK, wantState string) {
	w.t.Helper()
	ack, state := w.door().exchange(w.t, text), ""
	if w.last != nil {
		if state = w.last.Status; w.last.Terms != nil {
			state += fmt.Sprint(" ", w.last.Quantity)
		}
	}
	if ack != wantACK || state != wantState {
		w.t.Errorf("got %q and %q, want %q and %q, for\n%s", ack, state, wantACK, wantState, edit(text, "\r", "\n"))
	}
}

// course is a prescription for two tablets every six hours, with the id o1.
func course(fieldsAndValues ...string) string {
	return with(append([]string{"TQ1-3", "Q6H"}, fieldsAndValues...)...)
}

func status(control, minute string, fieldsAndValues ...string) string {
	whole := with(append([]string{"ORC-1", control, "ORC-9", "2027010408" + minute}, fieldsAndValues...)...)
	return whole[:strings.Index(whole, "RXE")]
}

func taken(id string, fieldsAndValues ...string) string {
	return with(append([]string{"ORC-1", "CH", "ORC-2", id, "ORC-8", "o1&cpoe", "ORC-10", "n17^Okafor"}, fieldsAndValues...)...)
}

func TestAPrescriptionsTermsAreReadFromItsTiming(t *testing.T) {
	const start, year = "2027-01-04T08:30:00Z", "2028-01-05T08:30:00Z"
	for want, fields := range map[string][]string{
		"2 " + start + " " + year + " 21600 7200 0":                   {"TQ1-3", "q6h^every 6 hours", "TQ1-4", "0600~1200", "PV1-3", ""},
		"2 " + start + " " + year + " 21600 0 0":                      {"TQ1-9", "PRN"},
		"2 " + start + " " + year + " 21600 0 3":                      {"TQ1-10", "pain", "TQ1-14", "3"},
		"2 " + start + " 2027-01-09T08:30:00Z 21600 7200 0":           {"TQ1-6", "5^d&day&UCUM"},
		"2 " + start + " 2027-01-06T08:30:00Z 43200 3600 0":           {"TQ1-3", "", "RXE-1", "^BID&0900,2100^D2"},
		"2 " + start + " " + year + " 21600 7200 8":                   {"ORC-7", "^BID^X8"},
		"2 2027-01-05T06:00:00Z 2027-01-06T06:00:00Z 0 0 1":           {"TQ1-3", "ONCE", "TQ1-7", "202701050600"},
		"2 2027-01-05T06:00:00Z 2027-01-05T06:05:00Z 0 0 1":           {"TQ1-3", "ONCE", "TQ1-7", "202701050600", "TQ1-8", "202701050600"},
		"2 " + start + " 2027-01-08T23:59:59.999999999Z 21600 7200 0": {"TQ1-8", "20270108"},
		"3 " + start + " " + year + " 21600 7200 0":                   {"RXE-10", "", "RXE-3", "1", "RXE-4", "2.5", "RXE-5", "TAB"},
		"1 " + start + " " + year + " 21600 7200 0":                   {"RXE-10", "1", "RXE-11", "TAB", "RXE-3", "250", "RXE-5", "mg", "RXE-25", "500", "RXE-26", "mg"},
		"2 2027-01-04T08:00:00Z 2027-01-04T10:00:00Z 21600 7200 0":    {"TQ1-7", "202701040800", "PV1-45", "202701041000"},
	} {
		w := newWard(t)
		if w.send(course(fields...), "AA", "active "+want[:1]); w.last == nil {
			continue
		}
		p := w.last
		if got := fmt.Sprint(p.Quantity, " ", p.Start, " ", p.End, " ", p.EveryS, p.EarlyS, p.MaxDoses); got != want || p.Patient+p.Drug+p.AsOf != "p1d1"+start || w.released > 0 {
			t.Errorf("%q gave %+v and released %d, want %s", fields, p.Terms, w.released, want)
		}
	}
}

func TestWhatAPrescriptionCannotSayIsRefusedByName(t *testing.T) {
	w := newWard(t)
	door := w.door()
	for _, fields := range [][]string{
		{"TQ1-3", "Q4H"}, {"TQ1-3", "Q6H^BID"}, {"TQ1-3", ""}, {"TQ1-3", "Q6H", "RXE-1", "^BID"}, {"TQ1-6", "1^mo"}, {"TQ1-14", "0"}, {"RXE-1", "^^L1"},
		{"TQ1-8", "20990101"}, {"TQ1-8", "20270101"}, {"TQ1-10", "if systolic over 100"}, {"TQ1-12", "S"}, {"TQ1-9", "P"},
		{"RXE-3", "1", "RXE-5", "TAB"}, {"RXE-3", "3", "RXE-4", "2"}, {"RXE-4", "3", "RXE-3", "1"}, {"RXE-10", ""}, {"RXE-7", "one time only"}, {"RXE-23", "5"},
		{"ORC-8", "o0"}, {"ORC-9", ""}, {"ORC-5", "CM"}, {"ORC-1", "RP"}, {"MSH-11", "T"}, {"PID-3", "p 1"},
	} {
		door.wantRefusal(t, course(fields...), fields[0])
	}
	for _, parents := range []string{"", "d1", "o1~o2", "^f1"} {
		door.wantRefusal(t, taken("d1", "ORC-8", parents), "ORC-8")
	}
	door.wantRefusal(t, taken("d1", "ORC-10", strings.Repeat("n", 65)), "ORC-10")
	door.wantRefusal(t, status("HD", "31", "ORC-9", ""), "ORC-9")
	door.wantRefusal(t, status("RL", "31", "ORC-9", ""), "ORC-9")
	door.wantRefusal(t, status("RL", "31", "MSH-11", "P^A"), "MSH-11")
	if w.last != nil || w.cell.LastAdmission() > 0 {
		t.Errorf("a refused message made %+v, or an order", w.last)
	}
}

func TestAPrescriptionIsHeldResumedChangedAndStopped(t *testing.T) {
	w := newWard(t)
	w.send(course(), "AA", "active 2")
	w.send(status("HD", "31"), "AA", "held 2")
	w.send(taken("d1"), "AE d1:not_prescribed", "held 2")
	w.send(course(), "AA :held", "held 2")
	w.send(status("RL", "31"), "AE o1:conflict", "held 2")
	w.send(status("RL", "32", "PID-3", "p2"), "AE o1:conflict", "held 2")
	w.send(status("RL", "32"), "AA", "active 2")
	w.send(status("HD", "31"), "AA :active", "active 2")
	w.send(status("DC", "32", "PID-3", "p2"), "AE o1:conflict", "active 2")
	w.send(taken("d2", "TQ1-3", "Q6H", "TQ1-9", "PRN"), "AA", "active 2")
	w.send(taken("d3"), "AE d3:too_soon", "active 2")
	w.send(course("ORC-1", "XO", "RXE-10", "1"), "AE o1:conflict", "active 2")
	w.send(course("ORC-1", "XO", "RXE-10", "1", "ORC-9", "202701040833"), "AA", "active 1")
	w.send(status("DC", "", "ORC-9", ""), "AA", "stopped 1")
	w.send(status("RL", "34"), "AA :stopped", "stopped 1")
	if dose := w.cell.Lookup("d2"); w.released != 1 || dose.Prescription != "o1" || dose.By != "n17" || len(w.cancelled) > 0 {
		t.Errorf("%d doses left, one was %+v, and %q were cancelled", w.released, dose, w.cancelled)
	}
}

func TestAPharmacistMayHoldAndResumeButNotPrescribe(t *testing.T) {
	w := newWard(t)
	door := w.door()
	for _, step := range [][3]string{
		{"pharmacist", course(), "AE o1:forbidden"}, {"ordering", course(), "AA"}, {"pharmacist", status("HD", "31"), "AA"},
		{"h2", status("RL", "32"), "AE o1:forbidden"}, {"reading", status("RL", "32"), "AE o1:forbidden"}, {"pharmacist", status("RL", "32"), "AA"},
	} {
		if got := door.exchange(t, edit(step[1], "TOKEN", door.tokens[step[0]])); got != step[2] {
			t.Errorf("%q got %s", step, got)
		}
	}
}

func TestAChangeThatAlsoHoldsLosesNeither(t *testing.T) {
	w := newWard(t)
	w.send(course(), "AA", "active 2")
	w.send(course("ORC-1", "XO", "ORC-5", "HD", "ORC-9", "202701040831", "TQ1-3", "Q4H"), "AE o1:unsupported", "held 2")
	w.send(course("ORC-1", "XO", "ORC-5", "HD", "ORC-9", "202701040832", "RXE-10", "1"), "AA", "held 1")
}

func TestAMessageWithAFlawResumesAndPrescribesNothing(t *testing.T) {
	w := newWard(t)
	w.send(course("ORC-5", "HD"), "AA", "held 2")
	w.send(status("RL", "32")+"ORC|XO|o1|||||||202701040832\rRXE|^Q4H|d1||||||||1\r", "AE o1:not_placed o1:unsupported", "held 2")
	w.send(status("RL", "32")+"ORC|XO|o1|||||||202701040832\rRXE|^Q6H|d1||||||||1\r", "AA", "active 1")
}

func TestAWithdrawalThatComesFirstStopsWhicheverFollows(t *testing.T) {
	w := newWard(t)
	w.send(status("HD", "31"), "AA :no_order", "held")
	w.send(status("DC", "31"), "AA :no_order", "stopped")
	w.send(course(), "AA :stopped", "stopped 2")
	if w.send(status("CA", "31", "ORC-2", "d1", "ORC-8", "o1"), "AA :no_order", "active"); w.last.Revision > 0 {
		t.Errorf("a dose's cancellation left %+v", w.last)
	}
	if want := []string{"h1 o1 p1 cpoe ORC-1 is DC", "h1 d1 p1  ORC-1 is CA"}; !slices.Equal(w.cancelled, want) {
		t.Errorf("%q were cancelled, want %q", w.cancelled, want)
	}
}

func TestADoseFromBeforeTheProfileIsNotPrescribedAgain(t *testing.T) {
	for _, text := range []string{with("TQ1-3", "ONCE"), with()} {
		w := newWard(t)
		w.cellDesk.want(t, &settings.Tables{}, text, "AA")
		w.send(text, "AA", "")
		w.send(with("TQ1-3", "STAT"), "AE o1:taken", "")
		w.send(status("RL", "32"), "AE o1:taken", "")
	}
}

func TestASiteMayDateItsChangesElsewhere(t *testing.T) {
	w := newWard(t)
	w.tables.Sites = []settings.Site{{Facility: "h1", Fields: map[string][]string{"as_of": {"ZRX-2"}}}}
	w.send(course("ZRX-2", "202701040830"), "AA", "active 2")
	w.send(status("OH", "30")+"ZRX||202701040831\r", "AA", "held 2")
	w.send(status("RL", "30")+"ZRX||202701040832\r", "AA", "active 2")
}

func TestATestMessageReleasesNothingWhateverItsSite(t *testing.T) {
	for _, id := range []string{"T", "D"} {
		newFixture(t, settings.Site{Facility: "h1", ProcessingID: id}).wantRefusal(t, with("MSH-11", id), "unidose check")
	}
}

func TestAStopThatNamesAParentStillStopsThePrescriptionWithItsID(t *testing.T) {
	for _, parent := range []string{"set1", "^f1"} {
		w := newWard(t)
		w.send(course(), "AA", "active 2")
		if ack := w.door().exchange(t, status("DC", "31", "ORC-8", parent, "PID-3", "p2")); ack != "AA :no_order" { // It is another patient's dose.
			t.Errorf("got %s", ack)
		}
		w.send(course(), "AA", "active 2")
		w.send(status("DC", "31", "ORC-8", parent), "AA", "stopped 2")
		w.send(taken("d1"), "AE d1:not_prescribed", "stopped 2")
	}
}

func TestAWithdrawalReachesAPrescriptionWhereThereIsNoProfile(t *testing.T) {
	w, plain := newWard(t), &settings.Tables{}
	w.send(course(), "AA", "active 2")
	w.tables = plain
	w.send(status("HD", "31"), "AA", "held 2")
	w.send(status("DC", "", "ORC-9", "209901010000"), "AA", "stopped 2")

	w = newWard(t) // The stop overtakes its terms.
	w.tables = plain
	w.send(status("DC", "31"), "AA :no_order", "stopped")
	w.tables = profile()
	w.send(course(), "AA :stopped", "stopped 2")
}

func TestAHoldThatLosesOnlyByARoughTimeIsRefused(t *testing.T) {
	w := newWard(t)
	w.send(course(), "AA", "active 2")
	revise, err := pharmacytest.Revise(pharmacy.Change{
		Hospital: "h1", ID: "o1", Status: &pharmacy.Status{Status: pharmacy.Active, AsOf: "2027-01-04T08:31:20Z", Why: "at another door"},
	})
	must(t, err)
	w.cell.Commit(&wire.Command{Kind: &wire.Command_Revise{Revise: revise}})
	w.send(status("HD", "31+0000"), "AE o1:conflict", "active 2")
	zoneless := func(text string) string { return edit(text, "+0000", "") }
	w.send(zoneless(status("HD", "", "ORC-9", "20270104023200")), "AE o1:conflict", "active 2") // It may be Chicago's time.
	w.send(status("HD", "30+0000"), "AA :active", "active 2")
	w.send(status("HD", "3120+0000"), "AA", "held 2")
	w.send(zoneless(status("RL", "33")), "AA", "active 2")
	w.send(zoneless(status("HD", "32")), "AA :active", "active 2")
}

func TestAResumptionForLaterIsNotMadeNow(t *testing.T) {
	w := newWard(t)
	w.send(course("ORC-5", "HD"), "AA", "held 2")
	w.door().wantRefusal(t, status("RL", "31", "ORC-15", "202701050800"), "ORC-15")
	w.send(taken("d1"), "AE d1:not_prescribed", "held 2")
	w.send(status("RL", "31", "ORC-15", "202701040800"), "AA", "active 2")
}

func TestNoLimitOfATimingIsPassedOver(t *testing.T) {
	w := newWard(t)
	w.door().wantRefusal(t, course("ORC-7", "^ONCE"), "ORC-7")
	w.door().wantRefusal(t, with("TQ1-4", "0800~2000", "TQ1-14", "6"), "TQ1-4")
	w.door().wantRefusal(t, with("RXE-1", "^&0800,2000^X6"), "RXE-1")
	w.send(with("TQ1-4", "0800", "TQ1-14", "1"), "AA", "active 2")
}
