package fhir

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func TestAnOrderWithALongIDIsReadByItsDigest(t *testing.T) {
	c, ids := &cell{Cell: et.New(t), t: t}, []string{strings.Repeat("a.-", 20), strings.Repeat("a_", 31), strings.Repeat("b_", 31)}
	c.Dispense(c.Order(ids[0], "ann", "saline"))
	c.Dispense(c.Order(ids[1], "bob", "saline"))
	c.Offer(c.Order(ids[2], "cy", "saline"))
	for _, id := range ids {
		shown := resourceID(id)
		if !isValidID(shown) {
			t.Errorf("%s is no FHIR id", shown)
		}
		c.want(http.MethodGet, "/MedicationDispense?identifier="+id, "", http.StatusOK, `"id":"`+shown+`"`)
		c.want(http.MethodGet, "/MedicationDispense?identifier="+shown, "", http.StatusOK, `"total":0`)
		for _, path := range []string{"Dispense/", "Request/", "Request?_id=", "Dispense?prescription=MedicationRequest/"} {
			c.want(http.MethodGet, "/Medication"+path+shown, "", http.StatusOK, `"value":"`+id+`"`)
		}
	}
	c.want(http.MethodGet, "/MedicationDispense/"+shownID(&pharmacy.Record{Extra: 1}), "", http.StatusBadRequest, "an extra dose is found by patient")
	c.want(http.MethodGet, "/MedicationDispense/"+strings.Repeat("0", 64), "", http.StatusNotFound, "not-found")
}

// A trailSink keeps the patients of the events that a door puts in the trail.
type trailSink struct {
	sync.Mutex
	patients []string
}

func (c *trailSink) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	c.Lock()
	defer c.Unlock()
	for _, event := range request.Command.GetEvents().GetEvents() {
		if event.Subject != "" {
			c.patients = append(c.patients, event.Subject)
		}
	}
	return replica.Answer{}
}

func (*trailSink) NowMS() int64 { return 0 }

func TestAReadByADigestPassesOtherPatientsOrdersAndIsNotInTheirTrails(t *testing.T) {
	events, id := &trailSink{}, strings.Repeat("a_", 31)
	c := &cell{Cell: et.New(t, func(s *wire.Settings) { s.MaxInFlight = 4 * once.MaxListed }), t: t, recorder: trail.NewRecorder("a1", events)}
	go c.recorder.Run(t.Context())
	c.Dispense(c.Order(id, "ann", "saline"))
	var page []*wire.Section
	for i := range once.MaxListed {
		admit, err := pharmacytest.Admit(c.Order(fmt.Sprint("o", i), fmt.Sprint("p", i), fmt.Sprint("d", i)))
		if err != nil {
			t.Fatal(err)
		}
		page = append(page, wire.SectionsOf(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})...)
	}
	if c.CommitSections(page); c.LastAdmission() <= once.MaxListed {
		t.Fatalf("%d orders do not fill a page", c.LastAdmission())
	}
	c.want(http.MethodGet, "/MedicationDispense/"+resourceID(id), "", http.StatusOK, `"value":"`+id+`"`)
	events.Lock()
	defer events.Unlock()
	if !slices.Equal(events.patients, []string{"ann"}) {
		t.Errorf("the read is in the trails of %d patients", len(events.patients))
	}
}

func TestAnOrderIsReadByTheIDThatItWasShownWith(t *testing.T) {
	c, ids := &cell{Cell: et.New(t), t: t}, []string{"a_b", "a.-b", "escaped.a..-b", "escaped.to.me", "escaped.a"}
	for _, id := range ids {
		c.Dispense(c.Order(id, id, "saline"))
	}
	rejected := c.Order("0f8fad5b-d9cb-469f-a165-70867728950e", "ann", "aspirin")
	rejected.Quantity = 5
	c.Place(rejected, et.Free)
	c.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: rejected.OrderID}}})
	for _, id := range append(ids, rejected.OrderID+"~o") {
		for _, path := range []string{"Dispense/", "Request/", "Request?_id=", "Dispense?prescription=MedicationRequest/"} {
			c.want(http.MethodGet, "/Medication"+path+resourceID(id), "", http.StatusOK, `"value":"`+id+`"`)
		}
	}
}

func TestASearchByPatientShowsADoseThatNoRecordDoesAsADispenseOfItsOwn(t *testing.T) {
	const released, withdrawal = `{"released":true,"remaining":1,"ref":"again"}`, `{"patient":"ann","cabinet":"c1","drug":"saline","quantity":3,"daily_total":3}`
	for name, c := range map[string]struct{ patient, reply, total string }{
		"a second release":           {"ann", et.Released, "2"},
		"that of a rejected order":   {"ann", `{"released":false,"remaining":0}`, "2"},
		"under another patient's id": {"bob", et.Released, "1"},
		"that of an unknown order":   {"", "", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			cell := &cell{Cell: et.New(t), t: t}
			if c.patient != "" {
				order := cell.Order("o1", c.patient, "saline")
				order.Quantity = 3
				cell.Place(order, et.Free)
				cell.WantSent("cabinet", "o1")
				cell.Reply("cabinet", "o1", c.reply)
			}
			cell.Commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: &wire.Evidence{
				Call: "a:77:" + et.Hospital + ":o1:cabinet:1", Request: []byte(withdrawal), Replies: [][]byte{[]byte(released)}, AtUs: cell.Now.UnixMicro(),
			}}})
			extra := `"id":"` + resourceID("o1/1") + `","identifier":[{"value":"o1"}],"status":"completed"`
			for _, phrase := range []string{`"total":` + c.total, extra, `"subject":{"reference":"Patient/ann"},"quantity":{"value":3}`} {
				cell.want(http.MethodGet, "/MedicationDispense?patient=ann", "", http.StatusOK, phrase)
			}
		})
	}
}

func TestAReadTakesNoFilter(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.Dispense(goodOrder)
	path := "/MedicationDispense/" + resourceID(goodOrder.OrderID)
	c.want(http.MethodGet, path+"?_format=json&_pretty=true", "", http.StatusOK, "MedicationDispense")
	c.want(http.MethodGet, path+"?status=declined", "", http.StatusBadRequest, "takes no parameter")
}

func TestASearchOfDispensesDoesNotWaitForThePatientsOrders(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.Dispense(c.Order("a", "ann", "aspirin"))
	c.Place(c.Order("b", "ann", "aspirin"), et.Free)
	if got := c.pages("Dispense?patient=ann"); got != "ba" {
		t.Errorf("while the cabinet has not answered, the search gives %q", got)
	}
}
