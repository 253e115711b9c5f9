package hl7

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// A cellDesk has a real engine behind it, which dispenses each order that it admits.
type cellDesk struct {
	*fakeDesk
	cell     *et.Cell
	away     bool
	released int
	// lagging, unless nil, is what the replica still takes for the cell's terms.
	lagging *once.Terms
}

func newCellDesk(t *testing.T, edits ...func(*wire.Settings)) *cellDesk {
	cell := et.New(t, edits...)
	cell.Tick(31 * time.Minute) // to MSH-7
	return &cellDesk{fakeDesk: &fakeDesk{}, cell: cell}
}

func (d *cellDesk) Place(_ context.Context, _ once.Grant, order pharmacy.Order, _ time.Duration) (*pharmacy.Record, error) {
	if d.away {
		return nil, once.ErrUnavailable
	}
	receipt := d.cell.Offer(order)
	if receipt.Refusal != engine.Accepted {
		return nil, map[engine.Refusal]error{engine.Taken: once.ErrTaken, engine.TooOld: once.ErrTooOld, engine.Expired: once.ErrExpired, engine.Misread: once.ErrUnavailable}[receipt.Refusal]
	}
	if receipt.Created {
		d.cell.Reply("formulary", order.OrderID, et.Free)
		d.cell.Reply("cabinet", order.OrderID, et.Released)
		d.released++
	}
	return &pharmacy.Record{State: d.cell.Lookup(order.OrderID).State}, nil
}

func (d *cellDesk) Begin(ctx context.Context, grant once.Grant, order pharmacy.Order, _ time.Duration) (*pharmacy.Record, pharmacy.Running, error) {
	record, err := d.Place(ctx, grant, order, 0)
	return record, nil, err
}

func (d *cellDesk) Sendings(_ context.Context, _ once.Grant, hospital, id string) ([]pharmacy.Request, error) {
	task, record := &wire.Task{}, d.cell.Record(hospital, id)
	if record == nil {
		return nil, once.ErrNotFound
	}
	if err := task.UnmarshalVT(record); err != nil {
		return nil, err
	}
	requests := make([]pharmacy.Request, 1+len(task.Resends))
	err := requests[0].UnmarshalBinary(task.Request)
	for i, resend := range task.Resends {
		err = errors.Join(err, requests[i+1].UnmarshalBinary(resend.Request))
	}
	return requests, err
}

// want sends a message to a door that has just started with those tables.
func (d *cellDesk) want(t *testing.T, tables *settings.Tables, text, want string) {
	t.Helper()
	f := newConfiguredFixture(t, tables)
	f.service = d
	if got := f.exchange(t, text); got != want {
		t.Errorf("with %+v: got %s, want %s", tables, got, want)
	}
}

func vocabulary(tables intake.Tables) *settings.Tables {
	tables.Hospitals = []string{"h1"}
	return &settings.Tables{Vocabularies: []intake.Tables{tables}}
}

func siteOf(site settings.Site) *settings.Tables {
	site.Facility = "h1"
	return &settings.Tables{Sites: []settings.Site{site}}
}

func TestAResendGetsItsRecordWhateverTheTablesNowMakeOfIt(t *testing.T) {
	d, first := newCellDesk(t), message("d1", "d2")
	d.want(t, &settings.Tables{}, first, "AA")
	resend := edit(first, "083100", "083200", "|m1|", "|m2|", "\r", "\n")
	for tables, toAnotherDose := range map[*settings.Tables]string{
		vocabulary(intake.Tables{Wards: map[string]string{"c1": "c2"}}):                      "AE o1:taken o2:taken",
		vocabulary(intake.Tables{Wards: map[string]string{"5E": "c5"}}):                      "AE o1:unsupported o2:unsupported",
		vocabulary(intake.Tables{PatientIDAuthorities: []string{"STMARY"}}):                  "AE o1:unsupported o2:unsupported",
		vocabulary(intake.Tables{Drugs: []intake.Drug{{ID: "d1", Codes: []string{"L|d1"}}}}): "AE o1:not_placed o2:unsupported",
		siteOf(settings.Site{Fields: map[string][]string{"cabinet": {"ZPV-1"}}}):             "AE o1:malformed o2:malformed",
		siteOf(settings.Site{OrderControls: []string{"RE"}}):                                 "AE o1:unsupported o2:unsupported",
		siteOf(settings.Site{ProcessingID: "T"}):                                             "AE :unsupported",
		siteOf(settings.Site{TimeZone: "Europe/Berlin"}):                                     "AE o1:taken o2:taken",
	} {
		d.want(t, tables, resend, "AA")
		d.want(t, tables, edit(first, "|2\r", "|3\r"), toAnotherDose)
	}
	if d.released != 2 {
		t.Errorf("%d doses left", d.released)
	}
}

func TestAFlawedMessageOwnsUpToTheOrdersThatHaveDispensed(t *testing.T) {
	d, plain := newCellDesk(t), &settings.Tables{}
	d.want(t, plain, message("d1"), "AA")
	d.want(t, plain, edit(message("d1", "d2", "d3"), "NW|o2", "XO|o2"), "AE o2:unsupported o3:not_placed")
	d.want(t, plain, edit(message("d1", "d1"), "o2", "o1"), "AE o1:malformed")
	if d.released != 1 {
		t.Errorf("%d doses left", d.released)
	}
}

func TestNoOrderIsRefusedForGoodUntilTheCellHasBeenAsked(t *testing.T) {
	d, closed := newCellDesk(t), vocabulary(intake.Tables{Wards: map[string]string{"5E": "c5"}})
	d.away = true
	d.want(t, closed, message("d1"), "AR o1:unavailable")
	d.want(t, closed, edit(message("d1"), "o1^", "o/1^"), "AE o/1:unsupported")
	d.want(t, closed, edit(message("d1"), "cpoe|h1", "cpoe|h2", "NW", "CA"), "AE o1:forbidden")
}

func TestAFieldOfTheHeaderThatASiteReadsStillTellsDosesApart(t *testing.T) {
	d, tables := newCellDesk(t), siteOf(settings.Site{Fields: map[string][]string{"ordered_at": {"MSH-7"}, "cabinet": {"MSH-10"}}})
	d.want(t, tables, message("d1"), "AA")
	d.want(t, tables, edit(message("d1"), "083100", "083200"), "AE o1:taken")
	d.want(t, tables, edit(message("d1"), "|m1|", "|m2|"), "AE o1:taken")
}

// withNoDigest has dispensed o1, and has no text of it, as after a restore.
func withNoDigest(t *testing.T) *cellDesk {
	d := newCellDesk(t)
	d.cell.Dispense(pharmacy.Order{
		Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d1", Quantity: 2, OrderedAt: "2027-01-04T08:30:00Z",
	})
	return d
}

func TestAResendWithNoDigestIsKnownByItsRecordThoughTheTablesLackItsNames(t *testing.T) {
	resend, others := message("d1"), []intake.Drug{{ID: "d7"}}
	for _, lacking := range []intake.Tables{
		{Wards: map[string]string{"5E": "c5"}},
		{Wards: map[string]string{"4E": "c1"}, Drugs: others},
		{Wards: map[string]string{"4E": "c1"}, PatientIDAuthorities: []string{"STMARY"}},
		{Wards: map[string]string{"5E": "c5"}, Drugs: others, PatientIDType: "PI"},
	} {
		d, tables := withNoDigest(t), vocabulary(lacking)
		for _, change := range [][]string{
			{"p1^", "p2^"}, {"^h1^", "^OTHER^"}, {"|c1^", "|c2^"}, {"d1^", "d2^"}, {"|2\r", "|3\r"},
			{"083000", "082900"}, {"NW", "XO"}, {"RXR|PO", "NTE|||hold"}, {"|P|", "|T|"},
		} {
			unlisted := map[string]bool{
				"^h1^": true, "|c1^": true, "RXR|PO": true, "|P|": true, "d1^": lacking.Drugs != nil,
				"p1^": lacking.PatientIDAuthorities != nil || lacking.PatientIDType != "",
			}
			want := "AE"
			if unlisted[change[0]] {
				want = "AR o1:cannot_tell"
			}
			f := newConfiguredFixture(t, tables)
			f.service = d
			if got := f.exchange(t, edit(resend, change...)); !strings.HasPrefix(got, want) {
				t.Errorf("with %+v, a message with %q got %s, want %s", lacking, change, got, want)
			}
		}
		d.want(t, tables, edit(resend, "o1", "o2"), "AE o2:unsupported")
		d.want(t, tables, resend, "AA")
		d.want(t, &settings.Tables{}, resend, "AA")
		if lacking.Wards["4E"] != "" {
			withNoDigest(t).want(t, tables, edit(resend, "|c1^", "|4E^"), "AA")
		}
		if d.released != 0 {
			t.Errorf("%d more doses left", d.released)
		}
	}
}

func TestAWardThatTheTablesLackIsNotOverlookedWhereTheTextHasChanged(t *testing.T) {
	d, tables := newCellDesk(t), vocabulary(intake.Tables{Wards: map[string]string{"4E": "c1"}})
	d.want(t, tables, message("d1"), "AA")
	d.want(t, tables, edit(message("d1"), "|c1^", "|5E^"), "AE o1:unsupported")
}

func TestARefusalSaysSoIfItsIDHasARecord(t *testing.T) {
	d := withNoDigest(t)
	for _, flaw := range [][]string{{"ORC-1", "RL"}, {"ORC-1", "XO"}, {"ORC-5", "HD"}, {"TQ1-14", "3"}, {"ORC-1", "XO", "PID-3", ""}, {"ORC-5", "DC", "MSH-11", "T"}} {
		f := newFixture(t)
		f.service = d
		for id, want := range map[string]bool{"o1": true, "o2": false} {
			ack := string(f.open(t.Context(), f.keeper.Check, f.complete(edit(with(flaw...), "o1", id)), false).answer(t.Context()))
			if !strings.Contains(ack, "MSA|AE") || strings.Contains(ack, "may have dispensed") != want {
				t.Errorf("%s got %q", id, ack)
			}
		}
	}
}

func TestAnUndatedOrderDoesNotPassForADatedOne(t *testing.T) {
	d, plain := newCellDesk(t), &settings.Tables{}
	d.want(t, plain, message("d1"), "AA")
	d.want(t, plain, edit(message("d1"), "20270104083000", ""), "AE o1:malformed")
}

func TestAResendGetsItsRecordThoughItsSiteNowHasTooMuchToRead(t *testing.T) {
	d, text := newCellDesk(t), message("d1")+"ZPV|c1|"+strings.Repeat("x", maxOrderRead)
	d.want(t, &settings.Tables{}, text, "AA")
	tables := siteOf(settings.Site{Fields: map[string][]string{"cabinet": {"ZPV-1"}}})
	d.want(t, tables, text, "AA")
	d.want(t, tables, edit(text, "o1", "o2"), "AE :too_long")
}

// The record's dose left at c1, so a nurse who was told AA would wait at another drawer in vain.
func TestAnOrderForAWardThatTheTablesLackDoesNotPassForTheOneAtAnotherCabinet(t *testing.T) {
	d, tables := withNoDigest(t), vocabulary(intake.Tables{Wards: map[string]string{"4E": "c1"}})
	d.want(t, tables, edit(message("d1"), "|c1^", "|9W^"), "AR o1:cannot_tell")
	d.want(t, tables, edit(message("d1"), "|c1^", "|c2^"), "AR o1:cannot_tell")
	listed := vocabulary(intake.Tables{Wards: map[string]string{"4E": "c1", "9W": "c9"}})
	d.want(t, listed, edit(message("d1"), "|c1^", "|9W^"), "AE o1:taken")
	d.want(t, tables, edit(message("d1"), "|c1^", "|4E^"), "AA")
}

func TestAnOrderThatSkippedItsSiteBeforeThatWasRefusedStillGetsItsRecord(t *testing.T) {
	stMaryBy := func(path string) *settings.Tables {
		return &settings.Tables{Sites: []settings.Site{{Facility: "ST MARY", Hospital: "h1", Fields: map[string][]string{"order_id": {path}}}}}
	}
	d, text := newCellDesk(t), message("d1")
	d.want(t, stMaryBy("ORC-2.1"), text, "AA") // That is the usual place, spelt out.
	d.want(t, stMaryBy("ORC-3"), text, "AA")
	d.want(t, stMaryBy("ORC-3"), edit(text, "o1", "o2"), "AE o2:unsupported")
	if d.released != 1 {
		t.Errorf("%d doses left", d.released)
	}
}
