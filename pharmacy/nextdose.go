package pharmacy

import (
	"slices"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/settings"
)

// refuseNextDose is for a request that agrees with the first under its id as far as both say the same things. Through
// another door, or after a restore, that is not far. Their times may still show that they are two doses.
func refuseNextDose(first, next order, admission once.Admission) error {
	if first.rebuilt { // Its time is by the outside systems' clocks.
		switch begins := time.Unix(0, max(next.orderedAtNS, next.validity.NotBeforeNS)); {
		case begins.After(admission.Latest.Add(admission.Skew)):
			return once.ErrTaken
		case begins.After(admission.Latest):
			return once.ErrCannotTell
		}
		return nil
	}
	a, b := first.validity, next.validity
	switch {
	case first.origin.Door == next.origin.Door: // They have one text or one period.
		return nil
	case a.endsBefore(b), b.endsBefore(a), !mayShare(a.statedEnds(), b.statedEnds(), mayBeOneEnd):
		return once.ErrTaken
	case a.NotBeforeNS == 0 && bound(b.NotBeforeNS).After(admission.Latest):
		return once.ErrTaken
	}
	return nil
}

func (v Validity) endsBefore(other Validity) bool {
	return v.NotAfterNS != 0 && v.NotAfterNS < other.NotBeforeNS
}

// statedEnds returns each end that the sender may have stated. A door gives an end to a dose that has
// none of its own, and a later one to a dose that ends when it starts.
func (v Validity) statedEnds() []time.Time {
	switch time.Duration(v.NotAfterNS - v.NotBeforeNS) {
	case settings.MaxLateness:
		return nil
	case settings.MinPeriod:
		return []time.Time{bound(v.NotBeforeNS), bound(v.NotAfterNS)}
	}
	return []time.Time{bound(v.NotAfterNS)}
}

// longSpans are the lengths of an hour and of a day, on which the clocks may be changed.
var longSpans = []time.Duration{time.Hour, 23 * time.Hour, 24 * time.Hour, 25 * time.Hour}

func mayBeOneEnd(a, b time.Time) bool {
	return a.Sub(b).Abs() < time.Second || spans(a, b) || spans(b, a)
}

// spans reports whether last is the last instant of a minute that holds the moment, or of an hour or
// a day that begins with it. A door reads an end so if it is given no more exactly.
func spans(last, moment time.Time) bool {
	next := last.Add(time.Nanosecond)
	if !next.Truncate(time.Minute).Equal(next) || moment.After(last) {
		return false
	}
	return next.Sub(moment) <= time.Minute || slices.Contains(longSpans, next.Sub(moment))
}
