package pharmacysim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// Ward is Prescribing with links, discharges and movements too. It is apart from that for the same reason.
// Its records are kept for good, since the resend of a movement whose record has expired is rightly taken again.
var Ward = func() *workload.Workload {
	load := *Prescribing
	load.Draw, load.Rival, load.Revise, load.ShowDocket, load.AfterReplay = drawOrderOrMovement, wardRival, drawWardChange, showWardDocket, checkWardAfterReplay
	load.Undated, load.Guessing, load.Found = true, nil, doseFound
	return &load
}()

// doseFound is the one that a movement which names only its prescription has come off. It needs that dose's price.
func doseFound(notes []byte) string { return gjson.Get("{"+string(notes)+"}", "dose").Str }

// Movement returns the request for one, which must be well formed.
func Movement(m history.Request) workload.Request {
	admit, err := pharmacytest.Report(pharmacy.Movement{
		Hospital: m.Hospital, ID: m.OrderID, Kind: m.Kind, Patient: m.Patient, Cabinet: m.Cabinet, Drug: m.Drug, Quantity: int64(m.Quantity),
		At: m.OrderedAt, By: m.By, Witness: m.Witness, OrderID: m.Of, Prescription: m.Prescription,
	})
	if err != nil {
		panic(err)
	}
	return workload.Request{Tenant: m.Hospital, ID: admit.Id, Stored: admit.Request, Own: m}
}

// drawOrderOrMovement has most movements name one of the last few requests, so that some race it.
func drawOrderOrMovement(at workload.Occasion) workload.Request {
	request, random := drawPrescribed(at), at.Random
	if random.Float64() >= 0.35 {
		return request
	}
	m, doses := orderOf(request), slices.DeleteFunc(slices.Clone(at.Earlier), func(r workload.Request) bool {
		return orderOf(r).Kind == pharmacy.Returned || orderOf(r).Kind == pharmacy.Wasted
	})
	m.Kind, m.By, m.Witness = oneOf(random, pharmacy.Taken, pharmacy.Taken, pharmacy.Returned, pharmacy.Returned, pharmacy.Wasted), "nurse", oneOf(random, "", "other", "other")
	if len(doses) > 0 && random.Float64() < 0.75 {
		named := doses[max(0, len(doses)-1-random.IntN(oneOf(random, 2, 8, 30)))]
		dose := orderOf(named)
		if m.Hospital, m.Of = named.Tenant, named.ID; random.Float64() < 0.9 {
			m.Cabinet, m.Drug, m.Prescription, m.Quantity = dose.Cabinet, dose.Drug, dose.Prescription, oneOf(random, 1, dose.Quantity, dose.Quantity)
			m.Patient = oneOf(random, m.Patient, dose.Patient, dose.Patient, dose.Patient)
		}
	} else if random.Float64() < 0.2 {
		m.Of = fmt.Sprint("o", len(at.Earlier)+1+random.IntN(3)) // It is yet to come.
	}
	return Movement(m)
}

func wardRival(first workload.Request, at workload.Occasion) (workload.Request, bool) {
	m := orderOf(first)
	if m.Kind == "" {
		return rival(first, at)
	}
	m.Quantity++
	return Movement(m), true
}

// A patientChange is a link, an unlink or a discharge.
type patientChange struct {
	op string
	of history.Request
}

// drawWardChange dates most discharges before the run, since a later one stops the patient's prescriptions for good.
func drawWardChange(at workload.Occasion) (workload.Request, *wire.Revise) {
	random := at.Random
	if random.Float64() >= 0.3 {
		return drawChange(at)
	}
	c := patientChange{oneOf(random, "link", "link", "link", "unlink", "discharge"), history.Request{Hospital: oneOf(random, at.Tenants...), Patient: fmt.Sprint("p", random.IntN(4))}}
	link := pharmacy.Link{Hospital: c.of.Hospital, Patient: c.of.Patient, SameAs: fmt.Sprint("p", random.IntN(4)), AsOf: at.Now.UTC().Format(time.RFC3339Nano), Why: "it was drawn"}
	var change once.SubjectChange
	var err error
	switch c.of.SameAs, c.of.OrderedAt = link.SameAs, link.AsOf; c.op {
	case "link":
		change, err = link.Change()
	case "unlink":
		change, err = link.Undoing()
	default:
		c.of.SameAs, c.of.Visit = "", at.ID
		c.of.OrderedAt = at.Now.Add(-oneOf(random, 0, time.Second, 30*time.Minute, 2*time.Hour)).UTC().Truncate(time.Microsecond).Format(time.RFC3339Nano)
		change, err = pharmacy.Discharge{Hospital: c.of.Hospital, Patient: c.of.Patient, Visit: c.of.Visit, At: c.of.OrderedAt}.Change()
	}
	if err != nil {
		panic(err)
	}
	return workload.Request{Tenant: c.of.Hospital, ID: c.of.Patient, Own: c}, pharmacytest.ChangePatient(change)
}

func showWardDocket(of workload.Request, reading *wire.DocketReading) (any, bool, error) {
	c, isOfPatient := of.Own.(patientChange)
	if !isOfPatient {
		return showPrescription(of, reading)
	}
	patient, shown := &wire.Subject{}, pharmacy.Linkage{Unsettled: reading.Busy}
	err := patient.UnmarshalVT(reading.Terms)
	if link := subjects.LinkTo(patient, c.of.SameAs); link != nil {
		shown.AsOf, shown.Moves, shown.Position = time.Unix(0, link.AsOfNs).UTC().Format(time.RFC3339Nano), link.Moves, link.Position
		shown.Linked = slices.Contains(patient.Linked, link.Other)
	}
	return shown, reading.Busy, err
}

// checkWardAfterReplay holds that a patient's other ids are those that its links lead to. A prescription's count is
// held against the log only if no movement has been sent at its hospital.
func checkWardAfterReplay(of workload.Request, reading *wire.DocketReading, run workload.Evidence, restored bool) error {
	if _, isOfPatient := of.Own.(patientChange); !isOfPatient {
		if slices.ContainsFunc(run.Attempts, func(a workload.Attempt) bool { return a.Request.Tenant == of.Tenant && once.IsFact(a.Request.ID) }) {
			return nil
		}
		return checkAfterReplay(of, reading, run, restored)
	}
	patient := &wire.Subject{}
	if err := patient.UnmarshalVT(reading.Terms); err != nil {
		return err
	}
	for other := range 4 {
		if link := subjects.LinkTo(patient, fmt.Sprint("p", other)); link != nil && !link.Undone && !slices.Contains(patient.Linked, link.Other) {
			return fmt.Errorf("%s/%s has a link to %s, and its ids are %v", of.Tenant, of.ID, link.Other, patient.Linked)
		}
	}
	return nil
}
