package hl7

import (
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
)

// A pharmacy may give another drug than the prescriber asked for, and the prescriber's later messages name only their own.

// askedIn is the segment that has the prescriber's.
const askedIn = "RXO"

// possibleDrugs returns each that a cancellation, a hold or a resumption names. It refuses nothing: if one can't be read,
// it returns none, since that one may be the order's.
func (r *reading) possibleDrugs() []string {
	given, givenRead := r.drugsIn(func(segment string) bool { return segment != askedIn })
	asked, askedRead := r.askedDrugs()
	switch {
	case !givenRead, !askedRead, len(given)+len(asked) == 0:
		return nil
	case len(given) == 0:
		return append(asked, pharmacy.OnlyAsked)
	}
	return append(given, asked...)
}

func (r *reading) askedDrugs() (drugs []string, allRead bool) {
	return r.drugsIn(func(segment string) bool { return segment == askedIn })
}

// withAskedDrugs is for the names of an order or a prescription.
func (r *reading) withAskedDrugs(names pharmacy.Names) pharmacy.Names {
	asked, _ := r.askedDrugs()
	return names.WithAsked(asked)
}

// drugsIn reads those of the site's places for a drug that are in such segments.
func (r *reading) drugsIn(such func(segment string) bool) (drugs []string, allRead bool) {
	for _, path := range r.site.sources[ownDrug].paths {
		if _, count := r.order.group.Find(path.Segment); count == 0 || !such(path.Segment) {
			continue
		}
		f, ambiguous := (&source{paths: []er7.Path{path}}).find(r.order.group)
		switch {
		case ambiguous != nil, f.repeated, f.isBroken():
			return nil, false
		case f.where == "":
			continue
		}
		trial := &reading{Draft: r.site.vocabularies.Of(r.order.Hospital).NewDraft(), site: r.site}
		trial.found[ownDrug] = f
		drug := trial.LookUpDrug(f.where, trial.codes(f)...)
		if len(trial.Problems) > 0 || once.CheckName("", drug) != nil {
			return nil, false
		}
		drugs = append(drugs, drug)
	}
	return drugs, true
}
