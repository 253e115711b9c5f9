package hl7

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// This file says what each ADT event does. One that is not named here changes nothing, unless it tells of a death or has an MRG.

const (
	dischargeEvent, linkEvent = "A03", "A24"
	// lastEvent is the last of HL7's table 0003 that an ADT may have.
	lastEvent = "A62"
)

var (
	// mergeEvents say that the number in MRG was this patient's.
	mergeEvents = []string{"A18", "A30", "A34", "A36", "A39", "A40", "A47"}
	// otherNumberEvents say that too, of a kind of number that few hospitals go by.
	otherNumberEvents = []string{"A46", "A48"}

	refusedEvents = map[string]string{
		"A11": noSuchVisit, "A23": noSuchVisit, "A29": noSuchVisit,
		"A13": "cancels a discharge, and nothing takes one back: send the patient's prescriptions anew, with new ids and a later start",
		"A37": "parts two ids, which only a pharmacist can do, with DELETE of their link at the JSON door",
	}

	errMerges  = final(segmentError, "malformed", "a merge must have 1 to 64 PID segments, each followed by one MRG")
	errPair    = final(segmentError, "malformed", "an A24 must have two PID segments")
	errEvent   = final(unknownType, "unsupported", "MSH-9 or EVN-1 must give an ADT's event, from A01 to "+lastEvent)
	errNoVisit = final(missingField, "malformed", "PV1-19 or PID-18 must say which outpatient visit has ended: only the prescriptions that name no visit are stopped")
	errNoZone  = passing(cannotTell, "the discharge's time has no offset, and nor has MSH-7, so it may spare the last hours' prescriptions: "+
		"send one, or set time_zone in the hospital's vocabulary or the facility's hl7_site, and send the message again")
)

const noSuchVisit = "takes back an admission or a record, and that stops no prescription here: send an A03, or stop each"

func isEvent(code string) bool {
	return len(code) == len(lastEvent) && (code[0] == 'Z' || code[0] == 'A' && isDigits(code[1:]) && code <= lastEvent)
}

func (n noticeReader) readADT(message er7.Message) (notices []*order) {
	evn, _ := message.Find("EVN") // Version 2.3 may have the event only here.
	event := strings.ToUpper(cmp.Or(valueOf(message.Header(), 9).Part(2).String(), valueOf(evn, 1).String()))
	patients, why := patientsIn(message), "ADT "+event
	isMerge, hasMRG := slices.Contains(mergeEvents, event), len(message.All("MRG")) > 0
	switch {
	case !isEvent(event):
		return []*order{n.refused(errEvent)}
	case refusedEvents[event] != "":
		return []*order{n.refused(final(unknownValue, "unsupported", "MSH-9's "+event+" "+refusedEvents[event]))}
	case event == linkEvent && len(patients) != 2:
		return []*order{n.refused(errPair)}
	case event == dischargeEvent:
		notices = n.read(message, (*reading).readDischarge)
	case event == linkEvent:
		notices = n.read(patients[0], func(r *reading) []pharmacy.Notice { return r.readLinkTo(patients[1], why) })
	case len(patients) > maxOrders:
		return []*order{n.refused(errMerges)}
	}
	if (isMerge || hasMRG) && !hasOneMRGEach(message, patients) {
		return append(notices, n.refused(errMerges))
	}
	for _, scope := range patients {
		if hasMRG {
			notices = append(notices, n.read(scope, func(r *reading) []pharmacy.Notice { return r.readPrior(event, why) })...)
		}
		if event != dischargeEvent && n.hasDied(scope) {
			notices = append(notices, n.read(scope, (*reading).readDeath)...)
		}
	}
	if len(notices) == 0 {
		return []*order{n.orderFor(pharmacy.Notice{})}
	}
	return notices
}

// patientsIn returns a scope for each PID, with the segments up to the next, and those before the first. It gives up beyond maxOrders.
func patientsIn(message er7.Message) (scopes []er7.Message) {
	head, groups := splitAt("PID", message)
	for _, group := range groups[:min(len(groups), maxOrders+1)] {
		scopes = append(scopes, slices.Concat(head[:min(len(head), usualSegments)], group))
	}
	return scopes
}

func hasOneMRGEach(message er7.Message, patients []er7.Message) bool {
	lacksIt := func(scope er7.Message) bool { return len(scope.All("MRG")) != 1 }
	return len(patients) > 0 && len(message.All("MRG")) == len(patients) && !slices.ContainsFunc(patients, lacksIt)
}

// priorFields has the field of MRG that holds the former value of each of PID's.
var priorFields = map[string]int{"PID-3": 1, "PID-4": 2, "PID-18": 3, "PID-2": 4}

// priorField returns the zero field unless an MRG has a number at the path of the patient's.
func (r *reading) priorField() (prior field, hasPlace bool) {
	path := r.found[ownPatient].path
	if path.Segment, path.Field = "MRG", priorFields[r.found[ownPatient].where]; path.Field != 0 {
		prior, _ = (&source{paths: []er7.Path{path}}).find(r.scope) // It has at most one MRG.
	}
	return prior, path.Field != 0
}

// readPrior reads an MRG. Only in a merge is it this patient's: an event that moves an account or a visit names somebody else there.
func (r *reading) readPrior(event, why string) []pharmacy.Notice {
	own, isMerge := r.found[ownPatient], slices.Contains(mergeEvents, event)
	prior, hasPlace := r.priorField()
	if !hasPlace {
		r.Refuse(r.site.sources[ownPatient].name, "has no counterpart in MRG")
		return nil
	}
	r.refuseBroken(prior)
	if visit := r.first("MRG-5").text(); !isMerge && visit != "" && visit != r.first("PV1-19").text() {
		r.Refuse("MRG-5", "gives a visit another number, and its prescriptions keep the one that they named: send each again with the new one")
	}
	switch {
	case prior.where == "" && isMerge:
		r.Malformed(nameOf("MRG", priorFields[own.where]), "must have the former number, where "+own.where+" has the patient's")
	case prior.where == "":
	case isMerge || slices.Contains(otherNumberEvents, event):
		return r.linkWith(prior, why)
	case r.numberIn(prior, "") != r.numberIn(own, ""):
		r.Refuse(prior.where, "names another patient, and only a merge joins two: doses and prescriptions can't be moved from one to the other")
	}
	return nil
}

func (r *reading) readLinkTo(other er7.Message, why string) []pharmacy.Notice {
	f, p := r.site.sources[ownPatient].find(other)
	if r.refuseBroken(f); p != nil || f.where == "" {
		r.Malformed(r.site.sources[ownPatient].name, "is required, once for each patient")
		return nil
	}
	return r.linkWith(f, why)
}

// linkWith lets the patient's own list have the other number too, as many senders do.
func (r *reading) linkWith(other field, why string) []pharmacy.Notice {
	link := &pharmacy.Link{Hospital: r.order.Hospital, SameAs: r.numberIn(other, ""), AsOf: pharmacy.Undated, Why: why}
	link.Patient = r.numberIn(r.found[ownPatient], link.SameAs)
	if f := r.first("EVN-6", "EVN-2"); f.where != "" {
		first, last := r.meaningsOf(f.where, f.text())
		link.AsOf, r.order.dated = stampOf(first), pharmacy.RoughTime{Last: last, HasNoZone: r.lacksZone(f.text())}
	}
	r.order.Patient = link.Patient
	return []pharmacy.Notice{{Link: link}}
}

// hasDied takes no date of death that is long past or still to come, since some feeds fill empty dates with those.
func (s *site) hasDied(scope er7.Message) bool {
	pid, _ := scope.Find("PID")
	pv1, _ := scope.Find("PV1")
	indicator := strings.ToUpper(valueOf(pid, 30).String())
	date, _, err := er7.ParseSpan(valueOf(pid, 29).String(), time.UTC)
	isDated := err == nil && date.Year() >= intake.EarliestDeath && date.Sub(s.now) <= intake.FurthestEast
	return indicator == "Y" || indicator == "YES" || indicator == "" && isDated || intake.IsDeath(wordings(valueOf(pv1, 36))...)
}

func (r *reading) readDischarge() []pharmacy.Notice {
	r.readPatient()
	return r.endVisitAt("PV1-45", "EVN-6", "EVN-2")
}

// readDeath is for any other event, whose PV1-45 may be of a stay that ended long before.
func (r *reading) readDeath() []pharmacy.Notice {
	former := ""
	if prior, _ := r.priorField(); prior.where != "" {
		former = r.numberIn(prior, "")
	}
	r.order.Patient = r.numberIn(r.found[ownPatient], former)
	return r.endVisitAt("EVN-6", "EVN-2", "MSH-7", "PID-29")
}

// endVisitAt is given the places of its time. It may return several discharges, so that none of the visit's prescriptions is missed.
func (r *reading) endVisitAt(places ...string) (notices []pharmacy.Notice) {
	first, last := r.readLeaving(places)
	pv1, _ := r.scope.Find("PV1")
	d := pharmacy.Discharge{Hospital: r.order.Hospital, Patient: r.order.Patient, At: stampOf(first), Died: r.site.hasDied(r.scope)}
	d.Outpatient = !d.Died && (intake.IsOutpatient(wordings(valueOf(pv1, 2))...) || slices.Contains(admittedHere, valueOf(pv1, 36).String()))
	visits := visitsIn(r.scope)
	for _, f := range visits {
		r.refuseBroken(f)
		d.Visit = intake.VisitNamed(f.String()) // A prescription's message may have given only the account's number.
		notices = append(notices, pharmacy.Notice{Discharge: new(d)})
	}
	if len(visits) == 1 && visits[0].where == "PID-18" {
		d.Visit = onlyByAccount(visits[0])
		notices = append(notices, pharmacy.Notice{Discharge: new(d)})
	}
	if len(visits) == 0 {
		d.Visit = intake.NameFor(d.At)
		if notices = append(notices, pharmacy.Notice{Discharge: new(d)}); d.Outpatient {
			r.order.refusal = cmp.Or(r.order.refusal, errNoVisit)
		}
	}
	if d = *notices[0].Discharge; last.After(first) {
		// The patient may have left at any moment until then. A next visit may have begun by then too, and is spared.
		d.At, d.Outpatient = stampOf(last), !d.Died
		notices = append(notices, pharmacy.Notice{Discharge: &d})
	}
	return notices
}

// readLeaving returns the first and the last moment at which the patient may have left.
func (r *reading) readLeaving(places []string) (first, last time.Time) {
	f, found := r.required(places...)
	if !found {
		return first, last
	}
	first, last = r.meaningsOf(f.where, f.text())
	if !isToTheMinute(f.text()) { // The patient had left when the event was recorded.
		recorded := r.first("EVN-2")
		if !isToTheMinute(recorded.text()) {
			r.Malformed(f.where, "must have a time of day to the minute, unless EVN-2 has")
			return first, last
		}
		if _, byThen := r.meaningsOf(recorded.where, recorded.text()); byThen.Before(last) && byThen.After(first) {
			last = byThen
		}
	}
	if r.lacksZone(f.text()) && r.sentAt.Sub(r.site.now).Abs() > leastOffset/2 {
		r.order.refusal = errNoZone
		if r.sentAt.After(r.site.now) {
			return first.Add(-intake.FurthestEast), first.Add(-intake.FurthestEast)
		}
	}
	return first, last
}

// leastOffset is the least by which a zone differs from UTC. A sender whose MSH-7 is nearer to our own time keeps UTC.
const leastOffset = time.Hour
