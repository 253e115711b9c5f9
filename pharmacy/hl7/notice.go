package hl7

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
)

// At a hospital that has a profile, an ADT tells of a patient, and an OMS^O05 of a movement. Both say what has
// happened, so only the fields that say what that was are read, and no other can get them refused.
//
// Each takes the same path, whatever its event and even if that changes nothing. It gets AA only if all that it could
// have meant was done. If any of it is refused, only its discharges are still made, and the answer says so.

var (
	errUnnoticed  = &problem{condition: otherError, reason: "pending", again: true, admitted: true, text: "it is stored, but the cabinet may be releasing a dose; send the message again to find out"}
	errRepeatHour = passing("too_new", "its time has no offset, and is in the hour that the clocks repeat, so it is taken for the later one; send the message again then")
	errRoughLink  = final(otherError, "conflict", "nothing was linked, since a pharmacist unlinked those ids at a time that may be before or after this message's: date it to the second, with an offset, and later than that")
	errFragment   = final(segmentError, "malformed", "ADD, DSC or MSH-14 "+partOfAMessage)
)

// readNotices reports false for a message that is none.
func (s *site) readNotices(ctx context.Context, p content) (notices []*order, isNotice bool) {
	header := p.message.Header()
	kind, event := valueOf(header, 9).String(), valueOf(header, 9).Part(2).String()
	if kind != "ADT" && (kind != "OMS" || event != "O05") {
		return nil, false
	}
	named, _ := s.sources[ownHospital].find(p.message) // One that is ambiguous has no profile.
	n := noticeReader{s, cmp.Or(s.hospital, named.text())}
	if s.unapplied { // Its hospital is not yet the one whose profile counts.
		return []*order{n.refused(errUnapplied)}, true
	}
	if !s.vocabularies.Of(n.hospital).HasProfile() {
		return nil, false
	}
	refusal := cmp.Or(s.checkProcessingID(header), s.explainField(once.CheckName("hospital", n.hospital)))
	if err := once.Prepay(ctx, extraWork(p.message, nil), keptBytes(p.message, nil)); err != nil {
		refusal = explainError(err)
	}
	if refusal != nil {
		return []*order{n.refused(refusal)}, true
	}
	if kind == "ADT" {
		notices, refusal = n.readADT(p.message), s.damageTo(p, adtSegments, requestSegments)
	} else {
		notices, refusal = n.read(p.message, (*reading).readMovement), s.damageTo(p, movementSegments, []string{"MRG", "RXE", "RXO"})
	}
	if refusal != nil {
		notices = slices.Insert(notices, 0, n.refused(refusal))
	}
	return onlyStopsIfRefused(notices), true
}

// These are read in each kind of notice, beside those that the site's fields are in.
var (
	adtSegments      = []string{"MSH", "EVN", "PID", "PV1", "MRG"}
	movementSegments = []string{"MSH", "PID", "PV1", "ORC", "RQD", "ZPM"}
	// requestSegments ask for a dose, stop one or tell of one.
	requestSegments = []string{"ORC", "RXE", "RXO", "ZPM"}
)

// damageTo returns nil if the frame can have lost nothing that a notice reads, and holds nothing foreign to it.
// So a line break in a note does no harm.
func (s *site) damageTo(p content, read, foreign []string) *problem {
	header := p.message.Header()
	timesIn := func(text string) int { return bytes.Count(bytes.ToUpper(p.frame), []byte(text)) }
	mayLack := func(name string) bool {
		all := p.message.All(name)
		isBroken := slices.ContainsFunc(all, func(segment er7.Segment) bool { return segment.IsBroken(maxMessageBytes) })
		return isBroken || p.damage != nil && timesIn(name+header.Separator()) > len(all)
	}
	has := func(name string) bool { return len(p.message.All(name)) > 0 }
	switch {
	case p.damage == errTooLong, p.isJoined:
		return p.damage
	case p.damage != nil && timesIn("BHS"+header.Separator())+timesIn("FHS"+header.Separator()) > 0:
		return p.damage
	case slices.ContainsFunc(slices.Concat(read, foreign, s.readsHarmless), mayLack):
		return cmp.Or(p.damage, errFragment)
	case has("DSC"), !valueOf(header, 14).Empty():
		return errFragment
	case slices.ContainsFunc(foreign, has), timesIn(header.Without()[:len(`MSH|^~\&`)]) > 1:
		return errJoined
	}
	return nil
}

// onlyStopsIfRefused leaves a message's refusals and its discharges, if it has any refusal.
func onlyStopsIfRefused(notices []*order) []*order {
	if !slices.ContainsFunc(notices, func(o *order) bool { return o.problem != nil }) {
		return notices
	}
	return slices.DeleteFunc(notices, func(o *order) bool { return o.problem == nil && !o.isStop() })
}

// A noticeReader reads those of one hospital.
type noticeReader struct {
	*site
	hospital string
}

func (n noticeReader) orderFor(notice pharmacy.Notice) *order {
	return &order{Order: pharmacy.Order{Hospital: n.hospital}, notice: &notice}
}

func (n noticeReader) refused(p *problem) *order {
	o := n.orderFor(pharmacy.Notice{})
	o.problem = p
	return o
}

// read returns an order for each notice that the function finds in the scope, or one that has its problems.
func (n noticeReader) read(scope er7.Message, find func(*reading) []pharmacy.Notice) (notices []*order) {
	o, vocabulary := n.orderFor(pharmacy.Notice{}), n.vocabularies.Of(n.hospital)
	r := &reading{Draft: vocabulary.NewDraft(), site: n.site, scope: scope, order: o, zone: cmp.Or(n.zone, vocabulary.Zone())}
	if o.problem = r.findFields(ownPatient, ownPatient); o.problem != nil {
		return []*order{o}
	}
	r.readSent()
	r.refuseBroken(r.found[ownPatient])
	found := find(r)
	for _, p := range r.Problems {
		o.problems = append(o.problems, explainProblem(p))
	}
	for _, notice := range found {
		if err := notice.Check(); len(o.problems) == 0 && err != nil {
			o.problems = append(o.problems, explainError(err))
		}
	}
	if o.problem = cmp.Or(o.problems...); o.problem != nil {
		return []*order{o}
	}
	for _, notice := range found {
		each := *o
		each.notice, each.subject, each.refusal = &notice, o.Patient, nil
		notices = append(notices, &each)
	}
	if o.refusal != nil {
		notices = append(notices, n.refused(o.refusal))
	}
	return notices
}

// first returns the first of those places that has a value, or the zero field.
func (r *reading) first(places ...string) field {
	for _, place := range places {
		path, _ := er7.ParsePath(place) // They are our own.
		if f := r.at(&source{paths: []er7.Path{path}, name: place}); f.where != "" {
			return f
		}
	}
	return field{}
}

// at returns the zero field if a source has no value, or more than one.
func (r *reading) at(from *source) field {
	f, p := from.find(r.scope)
	if p != nil || f.repeated {
		r.Malformed(from.name, "must be given only once")
		return field{}
	}
	r.refuseBroken(f)
	return f
}

func (r *reading) refuseBroken(f field) {
	if f.where != "" && f.isBroken() {
		r.Malformed(f.where, "is broken off")
	}
}

// required is first for a value without which the message says nothing.
func (r *reading) required(places ...string) (f field, found bool) {
	if f = r.first(places...); f.where == "" {
		r.Malformed(strings.Join(places, " or "), "is required")
	}
	return f, f.where != ""
}

// notify sets the notice's problem, unless it returns an error. A movement that is stored can't fail, so it gets AA before its calls are answered.
func (x *exchange) notify(ctx context.Context, o *order, wait time.Duration) error {
	noticed, err := x.notifyOnce(ctx, o, wait)
	switch o.problem = nil; {
	case o.inRepeatedHour && pharmacy.IsTooNew(err):
		o.problem = errRepeatHour
		return nil
	case noticed.Unsettled:
		o.problem = errUnnoticed
	case noticed.Unlinked && (o.notice.Link.AsOf == pharmacy.Undated || o.dated.MayFollow(noticed.UnlinkedAsOf, false)):
		o.problem = errRoughLink
	case noticed.Unlinked:
		o.remark = "unlinked"
	case noticed.Movement != nil && len(noticed.Movement.Raised) > 0:
		o.remark = noticed.Movement.Raised[0]
	}
	return err
}
