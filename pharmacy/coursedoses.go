package pharmacy

import (
	"slices"
	"time"

	"larchfield.example/unidose/pharmacy/drugcode"
	"larchfield.example/unidose/pharmacy/stored"
)

// A course lists some of its doses, for two kinds of movement that can't be judged by its count alone.
//
// A return or a waste may name only the prescription. The list says which doses it can come off, and keeps what came off that way,
// since such a movement can't claim the account of a dose that it has yet to find.
//
// A removal may come before the terms. It then counts only once those show that the prescription is its patient's, and for its drug.

const (
	// listedDoses is how many of the latest are listed. So is each that is early, or that an unnamed movement has come off.
	listedDoses = 16
	// maxTallyBytes leaves room for the rest of a tally, within what a docket can hold.
	maxTallyBytes = 24 << 10
)

// isFor reports whether the terms are for that drug, and for that patient by one of the course's links.
func (c course) isFor(patient, drug string) bool {
	terms := c.Terms.Terms
	return (terms.Patient == patient || slices.Contains(c.Subject.Linked, terms.Patient)) && drugcode.Canonical(terms.Drug) == drug
}

func (c course) hasRoom() bool { return c.Tally.SizeVT() < maxTallyBytes }

func isEarly(dose *stored.Listed) bool { return dose.Patient != "" }

// list keeps the doses in the order of their times.
func (c course) list(dose *stored.Listed, now time.Time) {
	listed := c.Tally.Listed
	place := len(listed)
	for place > 0 && listed[place-1].AtMs > dose.AtMs {
		place--
	}
	listed = slices.Insert(listed, place, dose)
	old := len(listed) - listedDoses
	c.Tally.Listed = slices.DeleteFunc(listed, func(dose *stored.Listed) bool {
		old--
		canBeNamed := now.Sub(time.UnixMilli(dose.AdmittedMs)) < accountLasts
		return old >= 0 && !isEarly(dose) && (dose.Unnamed == 0 || !canBeNamed)
	})
}

// listed returns nil if that dose is not.
func (c course) listed(id string, admittedAt time.Time) *stored.Listed {
	for _, dose := range c.Tally.GetListed() {
		if dose.Id == id && dose.AdmittedMs == admittedAt.UnixMilli() {
			return dose
		}
	}
	return nil
}

// judgeEarly counts the early removals that fit the terms, if there are any yet, and drops the rest.
// It is given the id, if any, whose links the course has in place of those of the terms' patient.
func (c course) judgeEarly(own string) {
	terms := c.Terms.Terms
	if terms == nil {
		return
	}
	c.judgeReplayed(own)
	c.Tally.Listed = slices.DeleteFunc(c.Tally.Listed, func(dose *stored.Listed) bool {
		if !isEarly(dose) {
			return false
		}
		isItsPatient := dose.Patient == terms.Patient || dose.Patient == own || slices.Contains(c.Subject.Linked, dose.Patient)
		if !isItsPatient || dose.Drug != drugcode.Canonical(terms.Drug) {
			return true
		}
		dose.Patient, dose.Drug = "", ""
		if c.add(time.UnixMilli(dose.AtMs)); dose.Off == dose.Quantity {
			c.remove(time.UnixMilli(dose.AtMs), dose.InDoubt)
		}
		return false
	})
}

// noteReplayed comes before a dose is counted. With no terms, which only a replay allows, the id may be that of a course long over.
func (c course) noteReplayed(o *order, at time.Time) {
	if c.Terms.Terms != nil {
		return
	}
	if earlier := c.Tally.Replayed; earlier != nil && earlier.Drug != o.chartedDrug() {
		c.startAfresh() // No prescription changes its drug.
	}
	c.Tally.Replayed = &stored.Listed{Patient: o.patient, Drug: o.chartedDrug(), AtMs: at.UnixMilli()}
}

// judgeReplayed drops the doses of an earlier prescription that had the id. Another patient id alone is no proof, since a restore loses links.
func (c course) judgeReplayed(own string) {
	last, terms := c.Tally.Replayed, c.Terms.Terms
	if last == nil {
		return
	}
	isItsPatient := last.Patient == terms.Patient || last.Patient == own || slices.Contains(c.Subject.Linked, last.Patient)
	isAnothers := !isItsPatient && time.UnixMilli(last.AtMs).Before(earliestStart(c.Terms))
	if c.Tally.Replayed = nil; isAnothers || last.Drug != drugcode.Canonical(terms.Drug) {
		c.startAfresh()
	}
}

// startAfresh keeps only the removals that wait for the terms.
func (c course) startAfresh() {
	early := slices.DeleteFunc(c.Tally.Listed, func(dose *stored.Listed) bool { return !isEarly(dose) })
	c.Tally.Reset()
	c.Tally.Listed = early
}

// earlyDoses counts those that wait for the terms, and have not wholly come off.
func (c course) earlyDoses() (doses int64) {
	for _, dose := range c.Tally.Listed {
		if isEarly(dose) && dose.Off < dose.Quantity {
			doses++
		}
	}
	return doses
}

// remove is for a dose that has wholly come off. If another may have been meant, the patient may have had this one, so its time stays.
func (c course) remove(at time.Time, inDoubt bool) {
	if !inDoubt {
		removeFromCourse(c.Tally, at)
		return
	}
	c.Tally.LatestMs, c.Tally.Dropped, c.Tally.DroppedMs = timesOf(c.Tally)
	c.Tally.Doses = max(0, c.Tally.Doses-1)
}
