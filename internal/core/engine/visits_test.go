package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy"
)

func endVisit(t *testing.T, c *et.Cell, d pharmacy.Discharge) {
	t.Helper()
	d.Hospital = et.Hospital
	changePatient(t, c, d.Change)
}

func TestWhichPrescriptionsADischargeStopsInAnyOrder(t *testing.T) {
	const before, after = -time.Minute, time.Minute
	for _, test := range []struct {
		visit            string
		written, start   time.Duration
		died, outpatient bool
		want             string
	}{
		{"other", before, before, false, false, "stopped"},
		{"ended", before, after, false, false, "stopped"},
		{"other", before, after, false, false, "active"},
		{"", before, after, false, false, "active"},
		{"ended", after, after, false, false, "active"},
		{"other", before, after, true, false, "stopped"},
		{"", before, after, true, false, "stopped"},
		{"other", before, before, true, true, "stopped"},
		{"other", before, before, false, true, "active"},
		{"", before, before, false, true, "stopped"},
		{"ended", before, before, false, true, "stopped"},
		{"ended", before, after, false, true, "stopped"},
	} {
		for seed := range uint64(12) {
			c := et.New(t)
			at := c.Now
			c.Tick(time.Hour)
			terms := func(written, start time.Duration) func() {
				return func() {
					prescribe(t, c, func(p *pharmacy.Terms) {
						p.Visit, p.AsOf, p.Start, p.End = test.visit, stampOf(at.Add(written)), stampOf(at.Add(start)), stampOf(at.Add(day))
					})
				}
			}
			steps := []func(){
				terms(test.written, test.start), terms(2*after, 2*after), func() { linkIDs(t, c, "ann", "bob") },
				func() {
					endVisit(t, c, pharmacy.Discharge{Patient: "bob", Visit: "ended", At: stampOf(at), Died: test.died, Outpatient: test.outpatient})
				},
				func() {
					endVisit(t, c, pharmacy.Discharge{Patient: "bob", Visit: "ended", At: stampOf(at.Add(2 * before)), Outpatient: true})
				},
			}
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(steps)) {
				steps[i]()
			}
			t.Run(fmt.Sprint(test, seed), func(t *testing.T) { wantPrescription(t, c, test.want+" 0") })
		}
	}
}

func TestTheEndOfAnOutpatientVisitSparesAnotherVisitsOrders(t *testing.T) {
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) { p.Visit = "stay" })
	late, latePlain := prescribed(c, "late", 1), c.Order("late-plain", "ann", "aspirin")
	c.Close("cabinet")
	c.Place(prescribed(c, "under", 1), et.Free)
	c.Place(c.Order("plain", "ann", "aspirin"), et.Free)
	c.Tick(time.Second)
	endVisit(t, c, pharmacy.Discharge{Patient: "ann", Visit: "clinic", At: stampOf(c.Now), Outpatient: true})
	c.Offer(late)
	c.Offer(latePlain)
	for id, want := range map[string]string{"under": "pending", "late": "pending", "plain": "failed cancelled", "late-plain": "failed cancelled"} {
		c.Want(id, want)
	}
	endVisit(t, c, pharmacy.Discharge{Patient: "ann", Visit: "stay", At: stampOf(c.Now.Add(-time.Millisecond))})
	c.Want("under", "failed cancelled")
	c.Want("late", "failed cancelled")
}

func TestNoNumberOfLaterVisitsRevivesAPrescription(t *testing.T) {
	t.Parallel()
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) {
		p.Visit, p.Start, p.End = "v0", stampOf(c.Now.Add(30*day)), stampOf(c.Now.Add(396*day))
	})
	for visit := range 300 {
		c.Tick(time.Second)
		endVisit(t, c, pharmacy.Discharge{Patient: "ann", Visit: fmt.Sprint("v", visit), At: stampOf(c.Now), Outpatient: visit%30 == 29})
		wantPrescription(t, c, "stopped 0")
	}
	c.Tick(390 * day)
	wantPrescription(t, c, "stopped 0")
}

func TestNoNumberOfOutpatientVisitsStopsAnothersPrescription(t *testing.T) {
	t.Parallel()
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) { p.Visit = "stay" })
	for visit := range 2050 {
		c.Tick(time.Second)
		d := pharmacy.Discharge{Hospital: et.Hospital, Patient: "ann", Visit: fmt.Sprint("v", visit), At: stampOf(c.Now), Outpatient: true}
		if refusal := changePatient(t, c, d.Change); (refusal == engine.Accepted) != (visit < 2048) {
			t.Fatalf("visit %d met refusal %d", visit, refusal)
		}
	}
	for _, order := range []pharmacy.Order{prescribed(c, "under", 1), c.Order("plain", "ann", "aspirin")} {
		if c.Dispense(order); len(c.Record(et.Hospital, order.OrderID)) > 2000 {
			t.Errorf("the record of %s has %d bytes", order.OrderID, len(c.Record(et.Hospital, order.OrderID)))
		}
	}
	endVisit(t, c, pharmacy.Discharge{Patient: "ann", Visit: "stay", At: stampOf(c.Now)})
	wantPrescription(t, c, "stopped 1")
}
