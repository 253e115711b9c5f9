package intake

import (
	"cmp"
	"math"
	"strconv"
	"time"
)

// A course is what a message says of how its doses recur. Each limit holds, but only one author's frequency does.
type course struct {
	own, prescribed frequency
	// recurs is the time between doses if the message gives that in numbers, and interval the least that it allows.
	recurs, interval, lasts statedLength
	// recursAs is how a vocabulary would list the first of those.
	recursAs string
	maxDoses int64
	asNeeded bool
	// saysOnce is a field whose free text speaks of a single dose.
	saysOnce string
	// timesOfDay is a field that gives some.
	timesOfDay string
	// noRefills is a field that allows none.
	noRefills string
}

// A frequency is a spacing, and where the message gives it. The zero frequency is none.
type frequency struct {
	spacing
	where string
}

type statedLength struct {
	length time.Duration
	where  string
}

const unlistedSchedule = "must mean a single dose, or be in the vocabulary's schedules, where each of its codes and names must mean the same"

// courseFrequency is Frequency for a hospital that has a profile.
func (d *Draft) courseFrequency(where string, wordings []string) {
	meant, listed := d.vocabulary.spacingOf(cmp.Or(wordings...))
	meansTheSame := func(word string) bool {
		other, listed := d.vocabulary.spacingOf(word)
		return listed && other == meant
	}
	switch own := d.course.own; {
	case !listed || !allKnown(meansTheSame, wordings):
		d.lack(GapWording, where, unlistedSchedule)
	case own.where != "" && own.spacing != meant:
		d.Refuse(where, "is another frequency than that of "+own.where)
	case meant.single:
		d.Once()
	}
	d.course.own = frequency{meant, where}
}

// AsNeeded notes that a dose is taken only if the nurse finds a need. Such a dose may never come early.
func (d *Draft) AsNeeded() { d.course.asNeeded = true }

// AtTimesOfDay notes that a field gives some. Only a frequency keeps doses apart, so it needs one.
func (d *Draft) AtTimesOfDay(where string) { d.course.timesOfDay = where }

// MaxDoses notes how many doses a prescription has at most.
func (d *Draft) MaxDoses(where, count string) {
	most, err := strconv.ParseInt(count, 10, 64)
	if err != nil || most < 1 {
		d.Malformed(where, "must come to a whole number of doses, from 1")
		return
	}
	d.course.maxDoses = min(most, cmp.Or(d.course.maxDoses, math.MaxInt64))
}

// timeUnits has UCUM's units of time and their names, but for the month and the year, which have no one length.
var timeUnits = map[string]time.Duration{
	"s": time.Second, "second": time.Second, "seconds": time.Second, "min": time.Minute, "minute": time.Minute, "minutes": time.Minute,
	"h": time.Hour, "hr": time.Hour, "hour": time.Hour, "hours": time.Hour, "d": day, "day": day, "days": day,
	"wk": 7 * day, "week": 7 * day, "weeks": 7 * day,
}

const day = 24 * time.Hour

// lengthOf returns zero after a problem.
func (d *Draft) lengthOf(a Amount) statedLength {
	unit, value := timeUnits[fold(a.unit())], decimalOf(a.Value)
	if unit == 0 || !allKnown(func(other string) bool { return timeUnits[fold(other)] == unit }, a.Units) {
		d.Refuse(a.UnitWhere, "must be in s, min, h, d or wk")
		return statedLength{}
	}
	if value.isPositive() {
		if seconds := value.times(whole(int64(unit / time.Second))); seconds.under == 1 && seconds.over <= int64(MaxCourse/time.Second) {
			return statedLength{time.Duration(seconds.over) * time.Second, a.Where}
		}
	}
	d.Malformed(a.Where, "must come to whole seconds, from 1 to 366 days")
	return statedLength{}
}

// Lasts notes how long after its start a prescription ends.
func (d *Draft) Lasts(a Amount) {
	if lasts := d.lengthOf(a); d.course.lasts.where == "" || lasts.length < d.course.lasts.length {
		d.course.lasts = lasts
	}
}

// Interval notes the least time between two doses.
func (d *Draft) Interval(a Amount) { d.course.interval = d.lengthOf(a) }

// Recurs notes that there are so many doses in each period. A vocabulary lists one in 6 h as Q6H, and two in 1 d as 2xQ1D.
func (d *Draft) Recurs(times int, period Amount) {
	c := d.course
	c.recurs, c.recursAs = d.lengthOf(period), "q"+plainNumber(period.Value)+period.unit()
	if times < 1 {
		d.Malformed(period.Where, "must have a frequency from 1")
	} else if times > 1 {
		c.recurs.length, c.recursAs = (c.recurs.length / time.Duration(times)).Truncate(time.Second), strconv.Itoa(times)+"x"+c.recursAs
	}
}

// Course is a prescription's timing.
type Course struct {
	Start, End   time.Time
	Every, Early time.Duration
	// MaxDoses is zero for no limit.
	MaxDoses int64
	// Lasts counts from Begins. It and Until are zero unless the message gives them.
	Begins, Until time.Time
	Lasts         time.Duration
	// HasTiming says that the message gives a frequency or a number of doses.
	HasTiming bool
	// MayKeepStart says that it gives no start, and is not for a single dose. As a change, it then moves none.
	MayKeepStart bool
}

// IsUnclear reports whether it has a timing that could not be read.
func (c Course) IsUnclear() bool { return c.HasTiming && c.Every == 0 && c.MaxDoses == 0 }

// Course returns what was noted of a prescription that was written then, and last changed at asOf. Where names the place of its timing. Call it last.
func (d *Draft) Course(where string, written, asOf time.Time) Course {
	c := d.course
	d.weighNoRefills()
	spaced := d.spacing(where)
	course := Course{Every: spaced.every, Early: spaced.early, MaxDoses: c.maxDoses, Lasts: c.lasts.length}
	course.HasTiming = c.maxDoses != 0 || cmp.Or(c.own.where, c.prescribed.where, c.recurs.where, c.interval.where) != ""
	if spaced.single {
		course.MaxDoses = 1
	}
	saysOnce := d.course.saysOnce
	if prescribed := d.course.prescribed; prescribed.single { // That is a limit, which no other frequency overrules.
		saysOnce = prescribed.where
	}
	if course.MaxDoses != 1 && saysOnce != "" {
		d.Refuse(saysOnce, "speaks of a single dose, and the timing is of several")
	}
	d.span(&course, written, asOf, spaced.single)
	return course
}

func (d *Draft) spacing(where string) spacing {
	c := d.course
	said := cmp.Or(c.own, c.prescribed)
	listed, isListed := d.vocabulary.spacingOf(c.recursAs)
	switch {
	case c.recurs.where == "":
	case said.where != "" && said.every != c.recurs.length:
		d.Refuse(c.recurs.where, "is another frequency than that of "+said.where)
	case said.where != "":
	case isListed:
		said = frequency{listed, c.recurs.where}
	case c.interval.where == "" && !c.asNeeded && c.maxDoses != 1: // Nothing says how early a dose may come.
		d.lack(GapWording, c.recurs.where, "needs a dispenseInterval, or to be in the vocabulary's schedules, which list one dose in 6 h as Q6H and two in 1 d as 2xQ1D")
	default:
		said = frequency{spacing{every: c.recurs.length}, c.recurs.where}
	}
	if c.interval.where != "" {
		said.every = max(said.every, c.interval.length)
		said.early = min(said.every-c.interval.length, MaxEarly)
	}
	if c.asNeeded {
		said.early = 0
	}
	switch {
	case cmp.Or(said.where, c.recurs.where, c.interval.where) != "":
	case c.maxDoses == 0:
		d.Refuse(where, "must give a frequency or a number of doses: at this hospital it is a prescription, and releases no dose")
	case c.maxDoses > 1 && c.timesOfDay != "":
		d.Refuse(c.timesOfDay, "gives times of day, and needs a frequency: without one, every dose could be taken at once")
	}
	return said.spacing
}

// span lets a prescription with no end last for as long as one can, and a single dose as long as a plain one does.
func (d *Draft) span(course *Course, written, asOf time.Time, single bool) {
	s := d.schedule
	from, until := latest(s.start, s.validFrom), earliest(s.end, s.validUntil)
	if !from.given() {
		from = bound{written, "its date"}
	}
	if single && s.end.given() && isOneMoment(from.at, s.end.at) {
		until = earliest(bound{from.at.Add(MinPeriod), s.end.where}, s.validUntil)
	}
	begins := cmp.Or(s.own.start, s.prescribed.start, from).at // A change may take effect long after the course began.
	course.Begins, course.Until = begins, until.at
	course.MayKeepStart = !single && !cmp.Or(s.own.start, s.prescribed.start, s.validFrom).given()
	if lasts := d.course.lasts; lasts.where != "" {
		until = earliest(until, bound{begins.Add(lasts.length), lasts.where})
	}
	if single && !s.end.given() {
		until = earliest(until, bound{cmp.Or(s.start, from).at.Add(MaxLateness), from.where})
	}
	switch {
	case !until.given():
		until.at = latest(bound{from.at.Add(MaxCourse), from.where}, bound{asOf.Add(leastOpenCourse), from.where}).at
	case from.at.IsZero(): // The door has reported its date.
	case until.at.Before(from.at):
		d.Malformed(until.where, "ends the prescription before "+from.where+" starts it")
	case until.at.Sub(from.at) > MaxCourse && until.at.Sub(asOf) > MaxCourse:
		d.Refuse(until.where, "is over 366 days after the start: leave it out, and send the prescription again within half a year to keep it going")
	}
	if course.Start, course.End = from.at, until.at; until.at.Sub(from.at) > MaxCourse { // Only its past is cut short.
		course.Start = until.at.Add(-MaxCourse)
	}
}

// leastOpenCourse is how long after its last change a prescription with no end lasts at least, however long ago it started.
const leastOpenCourse = MaxCourse / 2

// NoRefills notes that a field allows no second dispensing. Many senders say so of every course that is given in a hospital.
func (d *Draft) NoRefills(where string) { d.course.noRefills = where }

// weighNoRefills leaves a course that has its own limit, and takes one with no frequency for a single dose.
func (d *Draft) weighNoRefills() {
	c, s := d.course, d.schedule
	said := cmp.Or(c.own, c.prescribed)
	switch {
	case c.noRefills == "", c.maxDoses != 0:
	case said.single, said.where == "" && c.recurs.where == "":
		c.maxDoses = 1
	case c.lasts.where == "" && !s.end.given() && !s.validUntil.given():
		d.Refuse(c.noRefills, "is 0, which may mean one dose or no limit: give the timing a count or an end, or leave this out")
	}
}
