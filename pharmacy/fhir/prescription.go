package fhir

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
)

// This file sends what course.go has read, and shows a prescription.

var (
	errOtherPrescription = refuse(http.StatusBadRequest, r4.IssueTypeInvalid,
		"nothing was changed: the URL, the resource's id and its identifier must name the same prescription, and the URL may have no parameter but identifier")
	errIsAnOrder   = unprocessable(r4.IssueTypeDuplicate, identifierPath, "is refused, since "+resend.ErrIsAnOrder.Error())
	errUndatedHold = unprocessable(r4.IssueTypeValue, lastUpdatedPath, needsAsOf+"; nothing was held")
)

// amend is an update of a prescription that is not held or stopped.
func (d *door) amend(w http.ResponseWriter, r *http.Request, grant once.Grant, request *medicationRequest, about *pharmacy.Order) error {
	keys, err := d.keysOf(r.PathValue("hospital"))
	if err = cmp.Or(d.service.MaySubmit(grant, r.PathValue("hospital")), err); err != nil {
		return err
	}
	if _, _, err := withdrawnOrder(r, request.sent, keys.present.key); err == errOtherID {
		return errOtherPrescription
	}
	return d.place(w, r, grant, request, about)
}

func (d *door) prescribe(w http.ResponseWriter, r *http.Request, grant once.Grant, change pharmacy.Change) error {
	p, err := resend.Prescribe(r.Context(), d.service, grant, change, once.PreferredWait(r))
	if err != nil {
		return err
	}
	w.Header().Set("Location", baseURL(r)+"/MedicationRequest/"+resourceID(p.ID))
	return d.answerWith(w, d.service.PrescriptionFor(grant, change, p))
}

func (d *door) answerWith(w http.ResponseWriter, p *pharmacy.Prescription) error {
	status := http.StatusOK
	if p.Unsettled {
		status = http.StatusAccepted
	} else if p.Created {
		status = http.StatusCreated
	}
	return d.writePrescription(w, status, p)
}

func (d *door) writePrescription(w http.ResponseWriter, status int, p *pharmacy.Prescription) error {
	shown, err := d.showPrescription(p)
	if err != nil {
		return err
	}
	return write(w, status, shown)
}

// writeFound answers a search whose one match is a prescription.
func (d *door) writeFound(w http.ResponseWriter, q *query, p *pharmacy.Prescription, typeURL string) error {
	shown, err := d.showPrescription(p)
	if err != nil {
		return err
	}
	bundle := d.bundle(q, page{total: new(1)}, typeURL)
	if q.count != 0 {
		bundle.Entry = []match{{FullURL: typeURL + "/" + resourceID(p.ID), Resource: shown}}
		bundle.Entry[0].Search.Mode = "match"
	}
	return write(w, http.StatusOK, bundle)
}

// readStop adds what a withdrawal does to the prescription that has its id.
func (d *door) readStop(w *withdrawal, resource node, keys keys) error {
	asOf := asOfIn(resource)
	if asOf == "" && w.Holds {
		return errUndatedHold
	}
	w.status = keys.present.prescribing(resend.StatusOf(w.Withdrawal, asOf))
	if !w.Holds || w.OnlyIfKnown {
		return nil
	}
	if !resource.get("dosageInstruction").exists() && !resource.get("dispenseRequest").exists() {
		return nil
	}
	// The terms may have changed with the hold, and another door may resume it.
	request, err := decode(resource)
	if w.unclear = err; err != nil {
		return nil
	}
	request.Status = "active"
	read, err := translate(keys, request, d.tables.FHIR, d.vocabularies.Of(keys.hospital))
	both := *w.status
	both.Terms, both.Wording = read.change.Terms, read.change.Wording
	if err != nil {
		both = both.OnlyRestating()
	}
	if w.withTerms = &both; givesDose(resource) && read.Quantity == 0 || read.course.IsUnclear() {
		w.withTerms, w.unclear = nil, err
	}
	return nil
}

func givesDose(resource node) bool {
	hasOne := func(dosage node) bool { return dosage.get("doseAndRate").exists() }
	return resource.get("dispenseRequest").get("quantity").exists() || slices.ContainsFunc(resource.get("dosageInstruction").items(), hasOne)
}

// withdraw makes a hold whatever is wrong with the terms beside it. If those may be new and could not be set, it then refuses them.
func (d *door) withdraw(r *http.Request, grant once.Grant, w withdrawal) (resend.Withdrawn, error) {
	wait := once.PreferredWait(r)
	withdrawn, err := resend.Withdraw(r.Context(), d.service, grant, w.Withdrawal, w.status, wait)
	isOfOrder := withdrawn.Prescription == nil && !withdrawn.Unknown
	if err != nil || isOfOrder {
		return withdrawn, err
	}
	if err = w.unclear; w.withTerms != nil {
		both := *w.withTerms
		if both.Terms != nil && d.service.MaySubmit(grant, w.Hospital) != nil {
			both = both.OnlyRestating()
		}
		var p *pharmacy.Prescription
		if p, err = resend.Prescribe(r.Context(), d.service, grant, both, 0); err == nil && p.Terms != nil {
			p.Created = withdrawn.Unknown
			return resend.Withdrawn{Prescription: p, Settled: !p.Unsettled}, nil
		}
	}
	if err == nil || !withdrawn.Settled {
		return withdrawn, nil
	}
	return resend.Withdrawn{}, despite(err, "the hold is made all the same")
}

// prescriptionOf returns nil unless the hospital has a profile, and a prescription with that id has terms.
func (d *door) prescriptionOf(ctx context.Context, grant once.Grant, hospital, id string) (*pharmacy.Prescription, error) {
	if !d.vocabularies.Of(hospital).HasProfile() || once.CheckName("", id) != nil {
		return nil, nil
	}
	p, err := d.service.Prescription(ctx, grant, hospital, id)
	if errors.Is(err, pharmacy.ErrNoPrescription) || err == nil && p.Terms == nil {
		return nil, nil
	}
	return p, err
}

var prescriptionStatuses = map[string]string{pharmacy.Active: "active", pharmacy.Held: "on-hold", pharmacy.Stopped: "stopped"}

// statusOfPrescription promises nothing while a dose may yet leave.
func statusOfPrescription(p *pharmacy.Prescription) string {
	if p.Unsettled {
		return "active"
	}
	return prescriptionStatuses[p.Status]
}

// showPrescription returns a resource that would be read as the same terms.
func (d *door) showPrescription(p *pharmacy.Prescription) (any, error) {
	keys, err := d.keysOf(p.Hospital)
	if err != nil {
		return nil, err
	}
	record := &pharmacy.Record{Order: pharmacy.Order{OrderID: p.ID, Patient: p.Patient, Drug: p.Drug, Quantity: p.Quantity}}
	request := r4.OtherMedicationRequest{
		Id: new(resourceID(p.ID)), Meta: &r4.Meta{LastUpdated: new(later(p.AsOf, p.StatusAsOf))}, Identifier: []r4.Identifier{keys.present.identifierFor(p.ID)},
		Status: statusOfPrescription(p), Intent: "order",
		MedicationCodeableConcept: drug(record, d.tables.FHIR), Subject: patient(record, d.vocabularies.Of(p.Hospital)), Encounter: encounterFor(p.Visit),
		DispenseRequest: &r4.MedicationRequestDispenseRequest{Quantity: quantity(record), ValidityPeriod: &r4.Period{Start: &p.Start, End: &p.End}},
	}
	if p.Status != pharmacy.Active {
		request.StatusReason = &r4.CodeableConcept{Text: new(p.Why)}
	}
	if !p.HeldSinceRestore.IsZero() {
		request.StatusReason = concept(reasonSystem, "held_since_restore")
	}
	var recurs r4.TimingRepeat
	if p.EveryS > 0 {
		recurs = r4.TimingRepeat{Frequency: new(1), Period: number(int64(p.EveryS)), PeriodUnit: new("s")}
		request.DispenseRequest.DispenseInterval = &r4.Duration{Value: number(int64(p.EveryS) - p.EarlyS), System: new(ucum), Code: new("s")}
	}
	if p.MaxDoses > 0 {
		recurs.Count = new(int(p.MaxDoses))
	}
	if p.EveryS > 0 || p.MaxDoses > 0 {
		request.DosageInstruction = []r4.Dosage{{Timing: &r4.Timing{Repeat: &recurs}}}
	}
	return shownRequest{ResourceType: root, OtherMedicationRequest: request}, nil
}

const ucum = "http://unitsofmeasure.org"

func number(n int64) *json.Number { return new(json.Number(strconv.FormatInt(n, 10))) }

func later(some, other string) string {
	a, _ := pharmacy.ParseDate(some)
	if b, _ := pharmacy.ParseDate(other); b.After(a) {
		return other
	}
	return some
}

// identifierFor returns one that the key chooses.
func (k key) identifierFor(id string) r4.Identifier {
	switch {
	case k == intake.Placer, k == intake.Filler:
		return r4.Identifier{Type: concept(idTypeSystem, string(k)), Value: &id}
	case isURI(string(k)):
		return r4.Identifier{System: new(string(k)), Value: new(valueUnder(string(k), id))}
	}
	return r4.Identifier{Value: &id}
}

// prescribing takes a system that is the hospital's key for a sender's name, and not for a namespace. Every prescription
// is shown with that system, whichever door it came by, so it contradicts no namespace of HL7's. The change may be nil.
func (k key) prescribing(change *pharmacy.Change) *pharmacy.Change {
	if change != nil && isURI(string(k)) && change.Origin.Namespace == string(k) {
		change.Origin = pharmacy.Origin{Door: doorName, Sender: string(k)}
	}
	return change
}

func lastStep(reference string) string { return reference[strings.LastIndex(reference, "/")+1:] }

// prescriptionSought returns the one that a search names, if it names one. A search for its dispenses is noted in the query instead.
func (d *door) prescriptionSought(ctx context.Context, grant once.Grant, hospital string, q *query) (match *pharmacy.Prescription, _ error) {
	if q.by.name == byPrescription.name {
		return nil, d.seekDoses(ctx, grant, hospital, q)
	}
	if q.by.name == "" || q.by.ofPatient || q.kind != requests.kind {
		return nil, nil
	}
	p, err := d.prescriptionOf(ctx, grant, hospital, q.by.id(q.value))
	if p != nil && isAsked(q.intents, "order") && isAsked(q.statuses, statusOfPrescription(p)) {
		return p, nil
	}
	return nil, err
}
