package pharmacy

import (
	"slices"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/drugcode"
	"larchfield.example/unidose/pharmacy/stored"
)

// A course is an order's prescription, with what has been released under it. It is zero if the order names none.
type course struct {
	once.Filed[stored.Prescription]
	once.Tallied[stored.Course]
}

// checkPrescription comes between steps 1 and 2 of dispense. It rejects no order that has passed.
func (o *order) checkPrescription(t *once.Task, passed bool) (c course, err error) {
	if o.prescription == "" {
		return c, nil
	}

	// a. Is this dose prescribed?
	if c.Filed, err = prescriptions.Terms(t, o.prescription); err != nil {
		return c, err
	}
	if lack := c.lackFor(*o, t.AdmittedAt()); lack != "" && !passed {
		return c, rejectUnprescribed(t, lack)
	}

	// b. Is any of the course left? Reading that waits for the prescription's earlier orders.
	if c.Tallied, err = prescriptions.Tally(t, o.prescription); err != nil {
		return c, err
	}
	if err := c.addStrays(t, o); err != nil {
		return c, err
	}
	c.judgeEarly(o.patient)
	terms := c.Terms.Terms
	if most := terms.GetMaxDoses(); most > 0 && dosesIn(c.Tallied) >= most && !passed {
		return c, rejectComplete(t, most)
	}

	// c. Is it far enough from the other doses?
	gap := c.gap()
	if near := c.dosesNear(t.AdmittedAt(), gap); len(near) > 0 && !passed && !t.WaivesUpTo(tooSoon, int64(len(near))) {
		return c, rejectUntil(t, slices.MaxFunc(near, time.Time.Compare).Add(gap))
	}
	return c, nil
}

// lackFor returns why the prescription does not cover the order, or "". It tells nothing of another patient's.
func (c course) lackFor(o order, admittedAt time.Time) string {
	terms := c.Terms.Terms
	if len(c.Terms.Early) > 0 { // One of those may name the order's own id for its patient.
		c.Subject.Linked = append([]string{o.patient}, c.Subject.Linked...)
	}
	switch status := statusOf(c.Filed); {
	case terms == nil:
		return "unknown"
	case terms.Patient != o.patient && !slices.Contains(c.Subject.Linked, terms.Patient):
		return "for another patient"
	case drugcode.Canonical(terms.Drug) != o.chartedDrug():
		return "for another drug"
	case status != stored.Status_ACTIVE:
		return statusNames[status]
	case terms.Quantity < o.quantity:
		return "for a smaller quantity"
	case admittedAt.Before(time.Unix(0, terms.Start.Ns)):
		return "not started"
	case admittedAt.After(time.Unix(0, terms.End.Ns)):
		return "ended"
	}
	return ""
}

// dosesIn counts those too that only an incident shows.
func dosesIn(course once.Tallied[stored.Course]) int64 {
	return course.Tally.Doses + int64(len(course.Amended))
}

// gap is the least time between two doses.
func (c course) gap() time.Duration { return seconds(c.Terms.GetTerms().GetEveryS()) - c.early() }

// A course keeps the times of its latest doses, whatever its gap, since later terms may widen that and any dose may come off.
// Within a bound, it also keeps all that an order may be near. Each other dose is dropped: it is taken to be as near as it can be.
const keptDoses, mostDoses, overtakingMS = 64, 256, 120_000

// timesOf returns the times that a course keeps, and the rest. Before format 14, the oldest time stood for the dropped doses too.
func timesOf(tally *stored.Course) (latestMS []int64, dropped, droppedMS int64) {
	if unlisted := tally.Doses - int64(len(tally.LatestMs)); tally.Dropped == 0 && unlisted > 0 && len(tally.LatestMs) > 0 {
		return tally.LatestMs[1:], unlisted + 1, tally.LatestMs[0]
	}
	return tally.LatestMs, tally.Dropped, tally.DroppedMs
}

func (c course) add(at time.Time) {
	latestMS, dropped, droppedMS := timesOf(c.Tally)
	place, _ := slices.BinarySearch(latestMS, at.UnixMilli())
	latestMS = slices.Insert(latestMS, place, at.UnixMilli())
	farMS := at.UnixMilli() - c.gap().Milliseconds() - overtakingMS
	for len(latestMS) > mostDoses || len(latestMS) > keptDoses && latestMS[0] < farMS {
		latestMS, dropped, droppedMS = latestMS[1:], dropped+1, max(droppedMS, latestMS[0])
	}
	c.Tally.Doses, c.Tally.LatestMs, c.Tally.Dropped, c.Tally.DroppedMs = c.Tally.Doses+1, latestMS, dropped, droppedMS
}

func removeFromCourse(tally *stored.Course, at time.Time) {
	latestMS, dropped, droppedMS := timesOf(tally)
	if place, isKept := slices.BinarySearch(latestMS, at.UnixMilli()); isKept {
		latestMS = slices.Delete(latestMS, place, place+1)
	} else if dropped > 0 && at.UnixMilli() <= droppedMS {
		if dropped--; dropped == 0 {
			droppedMS = 0
		}
	}
	tally.Doses, tally.LatestMs, tally.Dropped, tally.DroppedMs = max(0, tally.Doses-1), latestMS, dropped, droppedMS
}

// dosesNear returns the admissions that are less than the gap from that one. An order may have been overtaken, so those can be later.
func (c course) dosesNear(at time.Time, gap time.Duration) []time.Time {
	var near []time.Time
	note := func(other time.Time) {
		if at.Sub(other).Abs() < gap {
			near = append(near, other)
		}
	}
	for _, amended := range c.Amended {
		note(amended)
	}
	latestMS, dropped, droppedMS := timesOf(c.Tally)
	if dropped > 0 {
		note(time.UnixMilli(min(droppedMS, at.UnixMilli())))
	}
	for _, ms := range latestMS {
		note(time.UnixMilli(ms))
	}
	return near
}

// early is how much less far back step 3 looks. Doses that are each a little early or late then don't add up to one too many.
func (c *course) early() time.Duration { return seconds(c.Terms.GetTerms().GetEarlyS()) }

// unaccepted leaves out the doses of the drugs whose interaction has been overridden for this prescription.
func (c *course) unaccepted(interacting []once.Entry[dose]) []once.Entry[dose] {
	return slices.DeleteFunc(interacting, func(other once.Entry[dose]) bool { return c.accepts(other.Tag) })
}

func (c *course) accepts(drug string) bool { return slices.Contains(c.Tally.GetAccepted(), drug) }

// maxAccepted bounds a course. Any further drug needs an override for each dose.
const maxAccepted = 32

// count adds the order's dose to its course. If it overrides an interaction, that lasts for the drug that the pharmacist was told of.
func (c *course) count(t *once.Task, o *order) {
	if o.prescription == "" {
		return
	}
	c.noteReplayed(o, t.AdmittedAt())
	tally := c.Tally
	admittedMS := t.AdmittedAt().UnixMilli()
	c.add(t.AdmittedAt())
	c.list(&stored.Listed{Id: t.ID(), AdmittedMs: admittedMS, AtMs: admittedMS, Quantity: o.quantity}, t.AdmittedAt())
	if other := overriddenClash(t).Drug; other != "" && !c.accepts(other) && len(tally.Accepted) < maxAccepted {
		tally.Accepted = append(tally.Accepted, other)
	}
	prescriptions.SetTally(t, o.prescription, c.Filed, tally)
}

func seconds(n int64) time.Duration { return time.Duration(n) * time.Second }
