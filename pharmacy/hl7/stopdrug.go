package hl7

import (
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
)

// possibleDrugs returns each that a cancellation, a hold or a resumption names. A pharmacy may give another than was asked for, so any may
// be meant. It refuses nothing: if one can't be read, it returns none, since that one may be the order's.
func (r *reading) possibleDrugs() (drugs []string) {
	for _, path := range r.site.sources[ownDrug].paths {
		f, ambiguous := (&source{paths: []er7.Path{path}}).find(r.order.group)
		if f.where == "" && ambiguous == nil {
			continue
		}
		if ambiguous != nil || f.repeated || f.isBroken() {
			return nil
		}
		trial := &reading{Draft: r.site.vocabularies.Of(r.order.Hospital).NewDraft(), site: r.site}
		trial.found[ownDrug] = f
		drug := trial.LookUpDrug(f.where, trial.codes(f)...)
		if len(trial.Problems) > 0 || once.CheckName("", drug) != nil {
			return nil
		}
		drugs = append(drugs, drug)
	}
	return slices.Compact(drugs)
}
