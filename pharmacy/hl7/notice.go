package hl7

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// At a hospital that has a profile, an ADT tells of a patient, and an OMS^O05 of a movement. Both say what has
// happened, so only the fields that say what that was are read, and no other can get them refused.

var (
	errMerges     = final(segmentError, "malformed", "an A40 must have 1 to 64 PID segments, each followed by one MRG")
	errUnnoticed  = &problem{condition: otherError, reason: "pending", again: true, admitted: true, text: "it is stored, but the cabinet may be releasing a dose; send the message again to find out"}
	errRepeatHour = passing("too_new", "its time has no offset, and is in the hour that the clocks repeat, so it is taken for the later one; send the message again then")
)

// readNotices reports false for a message that is none.
func (s *site) readNotices(ctx context.Context, p content) (notices []*order, isNotice bool) {
	header := p.message.Header()
	kind, event := valueOf(header, 9).String(), valueOf(header, 9).Part(2).String()
	if kind != "ADT" && (kind != "OMS" || event != "O05") {
		return nil, false
	}
	named, _ := s.sources[ownHospital].find(p.message) // One that is ambiguous has no profile.
	hospital := cmp.Or(s.hospital, named.text())
	if !s.vocabularies.Of(hospital).HasProfile() {
		return nil, false
	}
	if kind == "ADT" && event == "" { // Version 2.3 may have it only here.
		evn, _ := p.message.Find("EVN")
		event = valueOf(evn, 1).String()
	}
	read, scopes := map[string]func(*reading){"A03": (*reading).readDischarge, "A40": (*reading).readLink, "O05": (*reading).readMovement}[event], []er7.Message{p.message}
	if read == nil {
		return []*order{{Order: pharmacy.Order{Hospital: hospital}, notice: &pharmacy.Notice{}}}, true
	}
	refusal := cmp.Or(p.damage, s.checkProcessingID(header), s.explainField(once.CheckName("hospital", hospital)))
	if err := once.Prepay(ctx, extraWork(p.message, nil), keptBytes(p.message, nil)); err != nil {
		refusal = explainError(err)
	}
	if event == "A40" {
		scopes = mergesIn(p.message)
	}
	switch {
	case refusal != nil:
	case s.unapplied:
		refusal = errUnapplied
	case len(scopes) == 0:
		refusal = errMerges
	}
	if refusal != nil {
		return []*order{{Order: pharmacy.Order{Hospital: hospital}, notice: &pharmacy.Notice{}, problem: refusal}}, true
	}
	for _, scope := range scopes {
		notices = append(notices, s.readNotice(hospital, scope, read))
	}
	return notices, true
}

// mergesIn returns a scope for each PID and its MRG, or none if they are not in pairs.
func mergesIn(message er7.Message) (scopes []er7.Message) {
	pairs := slices.DeleteFunc(slices.Clone(message), func(s er7.Segment) bool { return s.Name() != "PID" && s.Name() != "MRG" })
	evn, _ := message.Find("EVN")
	for pair := range slices.Chunk(pairs, 2) {
		if len(pair) < 2 || pair[0].Name() != "PID" || pair[1].Name() != "MRG" || len(scopes) == maxOrders {
			return nil
		}
		scopes = append(scopes, er7.Message{message.Header(), evn, pair[0], pair[1]})
	}
	return scopes
}

func (s *site) readNotice(hospital string, scope er7.Message, read func(*reading)) *order {
	o := &order{Order: pharmacy.Order{Hospital: hospital}, notice: &pharmacy.Notice{}}
	vocabulary := s.vocabularies.Of(hospital)
	r := &reading{Draft: vocabulary.NewDraft(), site: s, scope: scope, order: o, zone: cmp.Or(s.zone, vocabulary.Zone())}
	if o.problem = r.findFields(ownPatient, ownPatient); o.problem != nil {
		return o
	}
	r.readSent()
	read(r)
	for _, p := range r.Problems {
		o.problems = append(o.problems, explainProblem(p))
	}
	if err := o.notice.Check(); len(o.problems) == 0 && err != nil {
		o.problems = append(o.problems, explainError(err))
	}
	if o.problem = cmp.Or(o.problems...); o.problem == nil {
		o.subject = o.Patient
	}
	return o
}

// first returns the first of those places that has a value, or the zero field.
func (r *reading) first(places ...string) field {
	for _, place := range places {
		path, _ := er7.ParsePath(place) // They are our own.
		f, p := (&source{paths: []er7.Path{path}}).find(r.scope)
		if p != nil || f.repeated {
			r.Malformed(place, "must be given only once")
		} else if f.where != "" {
			return f
		}
	}
	return field{}
}

// required is first for a value without which the message says nothing.
func (r *reading) required(places ...string) (f field, found bool) {
	if f = r.first(places...); f.where == "" {
		r.Malformed(strings.Join(places, " or "), "is required")
	}
	return f, f.where != ""
}

// priorFields has the field of MRG that holds the former value of each of PID's.
var priorFields = map[string]int{"PID-3": 1, "PID-4": 2, "PID-18": 3, "PID-2": 4}

// readLink lets PID-3 list the former number too, as many senders do.
func (r *reading) readLink() {
	own := r.found[ownPatient]
	if priorFields[own.where] == 0 {
		r.Refuse(r.site.sources[ownPatient].name, "has no counterpart in MRG")
		return
	}
	mrg, _ := r.scope.Find("MRG")
	prior := fieldOf(mrg, priorFields[own.where])
	prior.path = own.path
	link := &pharmacy.Link{Hospital: r.order.Hospital, AsOf: pharmacy.Undated, Why: "ADT A40"}
	link.SameAs = r.Patient(prior.where, link.Hospital, prior.identifiers()...)
	others := slices.DeleteFunc(own.identifiers(), func(id intake.Identifier) bool { return id.Value == link.SameAs })
	if own, _ := r.PossiblePatients(others...); len(own) == 0 { // It is merged with itself.
		others = r.found[ownPatient].identifiers()
	}
	link.Patient = r.Patient(own.where, link.Hospital, others...)
	if f := r.first("EVN-6", "EVN-2"); f.where != "" {
		link.AsOf = r.moment(f.where, f.text())
	}
	r.order.Patient, r.order.notice.Link = link.Patient, link
}

// readDischarge reads its time as an order's date is read, since the two are compared.
func (r *reading) readDischarge() {
	r.readPatient()
	discharge := &pharmacy.Discharge{Hospital: r.order.Hospital, Patient: r.order.Patient, Visit: r.first("PV1-19", "PID-18").text()}
	if f, found := r.required("PV1-45", "EVN-6", "EVN-2"); found {
		discharge.At = r.moment(f.where, f.text())
	}
	if once.CheckName("", discharge.Visit) != nil {
		discharge.Visit = intake.NameFor(cmp.Or(discharge.Visit, discharge.At))
	}
	r.order.notice.Discharge = discharge
}

// notify sets the notice's problem, unless it returns an error. A movement that is stored can't fail, so it gets AA before its calls are answered.
func (x *exchange) notify(ctx context.Context, o *order, wait time.Duration) error {
	noticed, err := x.service.Notify(ctx, x.grant, o.Hospital, *o.notice, wait)
	switch o.problem = nil; {
	case o.inRepeatedHour && pharmacy.IsTooNew(err):
		o.problem = errRepeatHour
		return nil
	case noticed.Unsettled:
		o.problem = errUnnoticed
	case noticed.Unlinked:
		o.remark = "unlinked"
	case noticed.Movement != nil && len(noticed.Movement.Raised) > 0:
		o.remark = noticed.Movement.Raised[0]
	}
	return err
}
