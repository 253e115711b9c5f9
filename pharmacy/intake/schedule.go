package intake

import (
	"cmp"
	"time"
)

const (
	// MaxLateness is how long after it was due a dose with no end of its own may be released.
	MaxLateness = 24 * time.Hour
	// MinPeriod is how long a single dose lasts if its sender gives it the same start and end.
	MinPeriod = 5 * time.Minute
	// FurthestEast is how far ahead of UTC a zone can be.
	FurthestEast = 14 * time.Hour
	// maxSinglePeriod is the longest dosing period that is taken for one dose when the
	// message does not say "once". A longer one is a course whose frequency we were not told.
	maxSinglePeriod = 24 * time.Hour
)

// onceCodes are the codes and names that mean a single dose. The number is SNOMED CT's "single event".
var onceCodes = []string{
	"once", "once only", "one time", "one time only", "one dose", "single dose", "stat", "now", "immediately", "x1", "307486002", "single event",
}

// A bound is a time, and where the message gives it. The zero bound is none.
type bound struct {
	at    time.Time
	where string
}

func (b bound) given() bool { return b.where != "" }

func latest(a, b bound) bound {
	if !a.given() || b.given() && b.at.After(a.at) {
		return b
	}
	return a
}

func earliest(a, b bound) bound {
	if !a.given() || b.given() && b.at.Before(a.at) {
		return b
	}
	return a
}

// nanoseconds saturates where UnixNano would wrap, and is 0 only for no bound.
func (b bound) nanoseconds() int64 {
	if !b.given() {
		return 0
	}
	return cmp.Or(int64(b.at.Sub(time.Unix(0, 0))), 1)
}

// A timing is what one author says about when the dose is given.
type timing struct {
	// An author may say it twice. These are then the earliest start and the latest end.
	start, end bound
	once       bool
}

// over fills in what a timing leaves out from the one that it overrules. A "once" belongs to
// its author's period, and says nothing of one that another author has ended.
func (t timing) over(under timing) timing {
	return timing{start: cmp.Or(t.start, under.start), end: cmp.Or(t.end, under.end), once: t.once || under.once && !t.end.given()}
}

// isWithinADay goes by the clocks of the start's zone, whose day may have 25 hours.
func (t timing) isWithinADay() bool {
	return t.end.given() && !t.end.at.After(t.start.at.AddDate(0, 0, 1))
}

// A schedule is what a message says about when. It may say so in several places. Every
// bound holds, but only one timing says when the dose is due, and whether it is one dose.
type schedule struct {
	// start and end are the narrowest of the dosing, and validFrom and validUntil those of the
	// permission to dispense.
	start, end, validFrom, validUntil bound
	// starts has every start that was given. The latest of them is start.
	starts []time.Time
	// own is the timing that is being read, and prescribed the one that it overrules.
	own, prescribed timing
}

// PharmacistSpeaks notes that any timing from here on is the pharmacist's, which overrules the prescriber's.
func (d *Draft) PharmacistSpeaks() {
	d.schedule.prescribed, d.schedule.own = d.schedule.own, timing{}
	if c := d.course; c != nil {
		c.prescribed, c.own = c.own, frequency{}
	}
}

// UnknownZone refuses a start or an end that could be any of a day's worth of moments.
func (d *Draft) UnknownZone(where, why string) { d.lack(GapZone, where, why) }

// Frequency refuses a timing code unless each of its wordings means a single dose. ONCE
// may be labelled "once as needed". Where there is a profile, it may also be a listed schedule.
func (d *Draft) Frequency(where string, wordings ...string) {
	const why = "must mean a single dose, as ONCE or STAT do: each dose of a course, or as needed, is an order of its own"
	if d.course != nil {
		d.courseFrequency(where, wordings)
	} else if cmp.Or(wordings...) == "" {
		d.Refuse(where, why)
	} else if d.lookUp(GapWording, where, why, d.vocabulary.meansOnce, wordings...) {
		d.Once()
	}
}

// Once notes that the message says in so many words that there is a single dose.
func (d *Draft) Once() { d.schedule.own.once = true }

// Start notes when the dose is due.
func (d *Draft) Start(where string, at time.Time) {
	d.schedule.own.start = earliest(d.schedule.own.start, bound{at, where})
	d.Effective(where, at)
}

// Effective notes when the order takes effect. The dose is due then, unless it has a Start.
func (d *Draft) Effective(where string, at time.Time) {
	d.schedule.starts = append(d.schedule.starts, at)
	d.schedule.start = latest(d.schedule.start, bound{at, where})
}

// End notes the last moment at which the dose may be given.
func (d *Draft) End(where string, at time.Time) {
	d.schedule.own.end = latest(d.schedule.own.end, bound{at, where})
	d.schedule.end = earliest(d.schedule.end, bound{at, where})
}

// ValidFrom notes a time before which nothing may be dispensed. It may be long past.
func (d *Draft) ValidFrom(where string, at time.Time) {
	d.schedule.validFrom = latest(d.schedule.validFrom, bound{at, where})
}

// ValidUntil notes a time after which nothing may be dispensed.
func (d *Draft) ValidUntil(where string, at time.Time) {
	d.schedule.validUntil = earliest(d.schedule.validUntil, bound{at, where})
}

// Period is when an order may be admitted. Admission compares it with the cell's time.
type Period struct {
	// These are Unix nanoseconds, and 0 is no bound.
	NotBeforeNS, NotAfterNS int64
	// These name the fields that set the bounds.
	NotBeforeWhere, NotAfterWhere string
}

// Period returns what the times that were noted come to, for an order of that many items.
// OrderedAt is in RFC 3339. Call it last.
func (d *Draft) Period(quantity int64, orderedAt string) Period {
	s := d.schedule
	dose := s.own.over(s.prescribed)
	if !dose.start.given() {
		dose.start = s.start
	}
	written, _ := time.Parse(time.RFC3339, orderedAt) // The door has reported one that is malformed.
	d.checkOneDose(dose, quantity, written)
	if s.start.given() && s.end.given() && isOneMoment(s.start.at, s.end.at) && d.isGivenAtAMoment() {
		s.end.at = s.start.at.Add(MinPeriod)
	}
	from, until := latest(s.start, s.validFrom), earliest(s.end, s.validUntil)
	if from.given() && until.given() && until.at.Before(from.at) {
		d.Malformed(until.where, "ends the order before "+from.where+" starts it")
	}
	if dose.start.given() {
		lapses := bound{dose.start.at.Add(MaxLateness), dose.start.where}
		if from.at.After(lapses.at) || dose.start.at.Before(s.start.at) && written.After(lapses.at) {
			d.RefuseIfNew(lapses.where, "says that the dose was due over a day before the order was written or took effect")
		}
		if !dose.isWithinADay() {
			until = earliest(until, lapses)
		}
	}
	return Period{from.nanoseconds(), until.nanoseconds(), from.where, until.where}
}

// checkOneDose refuses a period that is too long for one dose.
func (d *Draft) checkOneDose(dose timing, quantity int64, written time.Time) {
	const unsaid = ", and nothing in its timing says that there is only one dose"
	switch {
	case dose.once || !dose.end.given():
	case dose.start.given():
		if dose.end.at.Sub(dose.start.at) > maxSinglePeriod && !dose.isWithinADay() {
			d.RefuseIfNew(dose.end.where, "is over a day after the start"+unsaid)
		}
	// With no start the order's date stands in, which may be the day before the dose is due.
	case quantity > 1 && !written.IsZero() && dose.end.at.Sub(written) > 2*maxSinglePeriod:
		d.RefuseIfNew(dose.end.where, "is over two days after the order's date"+unsaid)
	}
}

// isGivenAtAMoment is false if whoever ended the dose also gave it an earlier start. That period is
// over at its end, though some other start falls there too.
func (d *Draft) isGivenAtAMoment() bool {
	s := d.schedule
	for _, t := range []timing{s.own, s.prescribed, s.own.over(s.prescribed)} {
		endsThen := t.end.given() && t.end.at.Equal(s.end.at)
		if endsThen && t.start.given() && !isOneMoment(t.start.at, t.end.at) {
			return false
		}
	}
	return true
}

// isOneMoment reports whether a period ends when it starts. An end that is given to the minute
// has been read as the last instant of that minute.
func isOneMoment(start, end time.Time) bool {
	return end.Equal(start) || end.Equal(start.Truncate(time.Minute).Add(time.Minute-time.Nanosecond))
}
