package pharmacy

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"larchfield.example/unidose/pharmacy/stored"
)

// An HL7 or FHIR message may leave open what Terms and a Status must say, or say more than they can. Only the prescription can
// tell what it then means, so that is decided with the change itself. What the message says is applied, or it is refused.

// Wording is what such a message says beside its Terms and its Status. The JSON door's is zero.
type Wording struct {
	Dated RoughTime
	// KeepsStart says that it has no start, so that of its Terms is only its date. KeepsVisit says that naming no visit changes none.
	KeepsStart, KeepsVisit bool
	// KeepsLimits says that it lifts no number of doses, and no end, by giving none.
	KeepsLimits bool
	// VisitAlias, unless empty, is another name by which a discharge may know the visit of its Terms.
	VisitAlias string
	// Lasts counts from Begins. It and Until are zero unless the message gives them, and the end of its Terms is the sooner.
	Begins, Until time.Time
	Lasts         time.Duration
	// TakesEffect is zero unless that is still to come.
	TakesEffect time.Time
	// Restates has terms that it does not set, beside a Status. Their numbers that are not zero must be the prescription's.
	Restates *Terms
}

// A RoughTime says how late an as_of may really be. A message's time may be given only to the minute,
// be in the hour that the clocks repeat, or have no zone. Its as_of is then the earliest meaning, or its meaning in UTC.
type RoughTime struct {
	// Last is the last moment that it stands for. It is zero for a time that is exact.
	Last time.Time
	// HasNoZone says that it was read as UTC.
	HasNoZone bool
}

// farthestWest is how far a zone can be behind UTC.
const farthestWest = 12 * time.Hour

// MayFollow takes two times that have no zone to be of the same one.
func (t RoughTime) MayFollow(other time.Time, otherHasNoZone bool) bool {
	if t.HasNoZone && !otherHasNoZone {
		other = other.Add(-farthestWest)
	}
	return !t.Last.IsZero() && !t.Last.Before(other)
}

// OnlyRestating returns the change for a sender who may not set its terms, or whose message does not have all of them.
func (c Change) OnlyRestating() Change {
	c.Terms, c.Wording.Restates = nil, c.Terms
	return c
}

// nsOf is zero for the zero time, and saturates.
func nsOf(at time.Time) int64 {
	if at.IsZero() {
		return 0
	}
	return int64(at.Sub(time.Unix(0, 0)))
}

// addTo is given a change that has its terms and its status.
func (w Wording) addTo(change *stored.Prescription) {
	if w == (Wording{}) {
		return
	}
	change.Wording = &stored.Wording{LatestAsOfNs: nsOf(w.Dated.Last), KeepsVisit: w.KeepsVisit, TakesEffectNs: nsOf(w.TakesEffect)}
	if t := w.Restates; t != nil {
		start, _ := ParseDate(t.Start)
		change.Wording.Restates = &stored.Terms{
			Quantity: t.Quantity, EveryS: int64(t.EveryS), MaxDoses: int64(t.MaxDoses), Start: &stored.Moment{Ns: nsOf(start)},
			KeepsStart: w.KeepsStart, BeginsNs: nsOf(w.Begins), LastsNs: int64(w.Lasts), UntilNs: nsOf(w.Until),
		}
	}
	if change.Status != nil {
		change.Status.AsOf.HasNoZone = w.Dated.HasNoZone
	}
	t := change.Terms
	if t == nil {
		return
	}
	if t.AsOf.HasNoZone = w.Dated.HasNoZone; nsOf(w.Begins) != t.Start.Ns {
		t.BeginsNs = nsOf(w.Begins)
	}
	if t.KeepsStart, t.KeepsLimits, t.VisitAlias = w.KeepsStart, w.KeepsLimits, w.VisitAlias; w.KeepsStart || w.KeepsLimits {
		t.LastsNs, t.UntilNs = int64(w.Lasts), nsOf(w.Until)
	}
}

var (
	errRough = errors.New("that prescription was changed at a time that may be before or after this message's, which changed nothing: " +
		"date it to the second, with an offset, and later than that")
	errForLater = errors.New("the message takes effect later, and doses may be taken until then: only a stop is kept for later, so send it when it is due")
)

// weigh refuses a change that would be lost, or be made too soon. It may fill in its visit, and turns a stop for later into an end.
func weigh(f filed, change *stored.Prescription) error {
	p, w := f.Terms, change.Wording
	if w == nil || p.Terms == nil {
		return nil
	}
	if w.KeepsVisit && change.Terms != nil {
		change.Terms.Visit = cmp.Or(change.Terms.Visit, p.Terms.Visit)
	}
	mendFormerReading(p, change.Terms)
	isTooSoon := p.Terms.Start.Ns < w.TakesEffectNs
	switch {
	case statusOf(f) == stored.Status_STOPPED:
	case isTooSoon && change.Status.GetKind() == stored.Status_STOPPED:
		p.StopsAtNs, change.Status = min(w.TakesEffectNs, cmp.Or(p.StopsAtNs, w.TakesEffectNs)), nil
		settle(p, asSent(p), basesOf(p))
	case mayWronglyLose(p, change):
		return errRough
	case isTooSoon && isNews(p, change):
		return errForLater
	case w.Restates != nil && !outranksInTime(p.Terms.AsOf, change.Status.GetAsOf()):
		return checkRestated(w.Restates, p, change.Status.GetAsOf())
	}
	return nil
}

// mendFormerReading is for the resend of a message that format 13 took. That counted an open end from the start, and
// took "no refills" for one dose. Today's reading replaces those two, where it would otherwise be refused as other terms.
func mendFormerReading(p *stored.Prescription, terms *stored.Terms) {
	held := p.Terms
	if terms == nil || p.FirstStartNs == 0 || p.AsSent != nil || terms.AsOf.Ns != held.AsOf.Ns {
		return
	}
	if held.End.Ns-held.Start.Ns == int64(maxCourse) && terms.BeginsNs == held.Start.Ns {
		held.Start, held.End = terms.Start, terms.End
	}
	if held.MaxDoses == 1 && held.EveryS != 0 {
		held.MaxDoses = terms.MaxDoses
	}
}

func outranksInTime(held, sent *stored.Moment) bool { return held.GetNs() > sent.GetNs() }

// isNews is false for a message that a later one has overtaken, or that is being sent again.
func isNews(p, change *stored.Prescription) bool {
	return outranksInTime(change.Terms.GetAsOf(), p.Terms.AsOf) || higher(p.Status, change.Status) != p.Status
}

// mayWronglyLose reports whether the change would be dropped for its as_of, though it may be the later and says something else.
func mayWronglyLose(p, change *stored.Prescription) bool {
	mayLose := func(sent, held *stored.Moment) bool {
		dated := RoughTime{Last: time.Unix(0, change.Wording.LatestAsOfNs), HasNoZone: sent.HasNoZone}
		hasNoZone := held.HasNoZone || strings.HasSuffix(held.Text, "-00:00") // Format 13 marked a resumption so.
		return outranksInTime(held, sent) && dated.MayFollow(time.Unix(0, held.Ns), hasNoZone)
	}
	if status := change.Status; status != nil && p.Status != nil && status.Kind != stored.Status_STOPPED {
		if status.Kind != p.Status.Kind && mayLose(status.AsOf, p.Status.AsOf) {
			return true
		}
	}
	return change.Terms != nil && !isSameAsHeld(p, change.Terms) && mayLose(change.Terms.AsOf, p.Terms.AsOf)
}

// soon is how long after its as_of a restated start still means "now".
const soon = 5 * time.Minute

// checkRestated lets pass a start that is no later than the prescription's or the message, and an end that is no sooner.
func checkRestated(said *stored.Terms, p *stored.Prescription, asOf *stored.Moment) error {
	held, end := p.Terms, said.UntilNs
	if said.LastsNs != 0 {
		end = endByLength(said, basesOf(p).start)
	}
	for _, c := range []struct {
		name       string
		said, held int64
	}{
		{"quantity", said.Quantity, held.Quantity}, {"frequency", said.EveryS, held.EveryS}, {"number of doses", said.MaxDoses, held.MaxDoses},
		{"end", end, max(end, held.End.Ns)}, {"start", said.Start.GetNs(), min(said.Start.GetNs(), max(held.Start.Ns, asOf.GetNs()+int64(soon)))},
	} {
		if c.said != 0 && c.said != c.held {
			return fmt.Errorf("the message gives another %s than the prescription has, and can't change its terms: send those as a change, with a token that may order", c.name)
		}
	}
	return nil
}

// isSameAsHeld takes the terms that hold both as they were sent and as they are shown.
func isSameAsHeld(p *stored.Prescription, terms *stored.Terms) bool {
	return sameTerms(terms, asSent(p)) || sameTerms(terms, p.Terms)
}

func asSent(p *stored.Prescription) *stored.Terms { return cmp.Or(p.AsSent, p.Terms) }

// bases has the terms whose start, number of doses and end are the prescription's. All are nil until it has some.
type bases struct{ start, doses, end *stored.Terms }

func basesOf(p *stored.Prescription) bases {
	return bases{cmp.Or(p.Basis, asSent(p)), cmp.Or(p.DosesBasis, asSent(p)), cmp.Or(p.EndBasis, asSent(p))}
}

func (b bases) with(terms *stored.Terms) bases {
	return bases{
		betterBasis(b.start, terms, func(t *stored.Terms) bool { return t.KeepsStart }),
		betterBasis(b.doses, terms, func(t *stored.Terms) bool { return t.KeepsLimits && t.MaxDoses == 0 }),
		betterBasis(b.end, terms, func(t *stored.Terms) bool { return t.KeepsLimits && t.UntilNs == 0 && t.LastsNs == 0 }),
	}
}

// betterBasis prefers the latest terms that are not silent. Of those that are it prefers the earliest, so their order is no matter.
func betterBasis(held, terms *stored.Terms, isSilent func(*stored.Terms) bool) *stored.Terms {
	switch {
	case held == nil, isSilent(held) && !isSilent(terms):
		return terms
	case isSilent(held) && outranksInTime(held.AsOf, terms.AsOf):
		return terms
	case !isSilent(terms) && outranksInTime(terms.AsOf, held.AsOf):
		return terms
	}
	return held
}

// endByLength is for terms that have a duration. It is given those whose start they may keep.
func endByLength(t, started *stored.Terms) int64 {
	if !t.KeepsStart {
		started = t
	}
	end := cmp.Or(started.BeginsNs, started.Start.GetNs()) + t.LastsNs
	return min(end, cmp.Or(t.UntilNs, end))
}

// settle works out the terms that orders go by, from the latest that were sent.
func settle(p *stored.Prescription, sent *stored.Terms, b bases) {
	p.Terms, p.AsSent, p.Basis, p.DosesBasis, p.EndBasis = sent, nil, nil, nil, nil
	if sent.KeepsStart {
		p.Basis = b.start
	}
	if sent.KeepsLimits {
		p.DosesBasis, p.EndBasis = b.doses, b.end
	}
	ended := cmp.Or(p.EndBasis, sent)
	start, end, maxDoses := cmp.Or(p.Basis, sent).Start.Ns, ended.End.Ns, cmp.Or(p.DosesBasis, sent).MaxDoses
	if ended.KeepsStart && ended.LastsNs != 0 {
		end = endByLength(ended, b.start)
	}
	end = min(end, cmp.Or(p.StopsAtNs, end))
	if start = max(min(start, end), end-int64(maxCourse)); start == sent.Start.Ns && end == sent.End.Ns && maxDoses == sent.MaxDoses {
		return
	}
	at := func(ns int64) *stored.Moment { return &stored.Moment{Text: textOf(time.Unix(0, ns).UTC()), Ns: ns} }
	p.AsSent, p.LastEndNs = sent, max(p.LastEndNs, end)
	p.Terms = &stored.Terms{
		Patient: sent.Patient, Drug: sent.Drug, Quantity: sent.Quantity, Start: at(start), End: at(end), AsOf: sent.AsOf,
		EveryS: sent.EveryS, EarlyS: sent.EarlyS, MaxDoses: maxDoses, Visit: sent.Visit,
	}
}
