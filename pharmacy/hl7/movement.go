package hl7

import (
	"cmp"
	"strings"
	"time"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// movementKinds is by ZPM-1. A cabinet's vend and its issue are both removals.
var movementKinds = map[string]string{"V": pharmacy.Taken, "I": pharmacy.Taken, "R": pharmacy.Returned, "W": pharmacy.Wasted}

// A zpmLayout has the fields that differ by version. In 2.3 each name has a field of its own.
type zpmLayout struct{ quantity, by, witness, at string }

var usualZPM, oldZPM = zpmLayout{"ZPM-10", "ZPM-11", "ZPM-12", "ZPM-19"}, zpmLayout{"ZPM-11", "ZPM-12", "ZPM-14", "ZPM-22"}

// readMovement reads an OMS^O05 as VistA does.
func (r *reading) readMovement() {
	o, zpm := r.order, usualZPM
	if valueOf(r.scope.Header(), 12).String() == "2.3" {
		zpm = oldZPM
	}
	r.readPatient()
	m := &pharmacy.Movement{
		Hospital: o.Hospital, Patient: o.Patient, Kind: movementKinds[r.first("ZPM-1").text()],
		By: cmp.Or(r.first(zpm.by, "ORC-10").text(), pharmacy.Nobody), Witness: r.first(zpm.witness).text(),
	}
	if m.Kind == "" {
		r.Refuse("ZPM-1", "must be V or I for a removal, R for a return, or W for waste")
	}
	if f, found := r.required("ZPM-3", "PV1-3"); found {
		m.Cabinet = r.Cabinet(f.where, f.text())
	}
	if f, found := r.required("ZPM-6", "RQD-2"); found {
		r.found[ownDrug] = f
		m.Drug = r.Drug(f.where, r.codes(f)...)
	}
	if f, found := r.required(zpm.quantity, "RQD-5"); found { // Some cabinets give it the sign of the stock's change.
		m.Quantity = r.Quantity(intake.Amount{Value: strings.TrimPrefix(f.text(), "-"), Units: []string{r.first("RQD-6").text()}, Where: f.where, UnitWhere: "RQD-6"})
	}
	if f, found := r.required(zpm.at, "ORC-9"); found {
		m.At = r.latestMeaningOf(f).UTC().Format(time.RFC3339Nano)
	}
	r.readNumbersOf(m)
	o.notice.Movement = m
}

// readNumbersOf takes the ORC's other number for the cabinet's own. With none, all that the cabinet has said stands for it.
func (r *reading) readNumbersOf(m *pharmacy.Movement) {
	named, own, parent := "ORC-2", "ORC-3", "ORC-8"
	if first := r.site.sources[ownID].paths[0]; first.Segment == "ORC" && first.Field == 3 {
		named, own, parent = own, named, "ORC-8.2"
	}
	m.OrderID, m.ID = r.first(named).text(), r.first(own).text()
	r.order.OrderID = m.ID
	m.Prescription = cmp.Or(r.first(parent).text(), m.OrderID)
	if zpm, _ := r.scope.Find("ZPM"); m.ID == "" && m.Kind != "" {
		m.ID = intake.NameFor(zpm.Without(), r.first("RQD-2").text(), r.first("RQD-5").text(), r.first("PV1-3").text(), m.Patient, m.OrderID, m.At)
	} else if m.ID != "" { // It may be the order's number, which comes with each of its removals.
		m.OtherID = intake.NameFor(m.ID, m.Kind, m.At)
	}
}

// latestMeaningOf takes a time in the hour that the clocks repeat for the later one, so that its dose counts for longer.
func (r *reading) latestMeaningOf(f field) time.Time {
	first, _ := r.span(f)
	_, before := first.Zone()
	_, after := first.Add(2 * time.Hour).Zone()
	again := first.Add(time.Duration(before-after) * time.Second)
	if r.order.inRepeatedHour = !hasOffset(f.text()) && again.After(first) && again.Format(time.DateTime) == first.Format(time.DateTime); r.order.inRepeatedHour {
		return again
	}
	return first
}
