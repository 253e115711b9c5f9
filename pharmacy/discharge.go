package pharmacy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file says which prescriptions a discharge stops.
//
// A stop is final, and messages may come in any order. So a discharge stops a prescription if it would stop any
// terms that the prescription has ever had, and each visit's earliest start and as_of stand for all of its terms.

// maxVisits bounds those that one prescription's terms have named.
const maxVisits = 256

func (d Discharge) reach() once.Reach {
	switch {
	case d.Died:
		return once.Final
	case d.Outpatient:
		return once.Narrow
	}
	return once.Usual
}

// writtenFor has one for each visit that terms have named. Those of format 13 and before named none, and kept no list.
func writtenFor(p *stored.Prescription) []*stored.Written {
	if len(p.Written) == 0 && p.Terms != nil {
		return []*stored.Written{{StartNs: p.FirstStartNs, AsOfNs: p.Terms.AsOf.Ns}}
	}
	return p.Written
}

// takeTerms is given all terms that fit the prescription. Those with the latest as_of hold, and the rest still count for a discharge.
func takeTerms(p *stored.Prescription, terms *stored.Terms) error {
	all, based := writtenFor(p), basesOf(p).with(terms)
	startNs := terms.Start.Ns
	if terms.KeepsStart {
		startNs = based.start.Start.Ns
	}
	for _, visit := range slices.Compact([]string{terms.Visit, cmp.Or(terms.VisitAlias, terms.Visit)}) {
		i, known := slices.BinarySearchFunc(all, visit, func(w *stored.Written, visit string) int { return cmp.Compare(w.Visit, visit) })
		if !known {
			all = slices.Insert(all, i, &stored.Written{Visit: visit, StartNs: startNs, AsOfNs: terms.AsOf.Ns})
		}
		all[i].StartNs, all[i].AsOfNs = min(all[i].StartNs, startNs), min(all[i].AsOfNs, terms.AsOf.Ns)
	}
	if len(all) > maxVisits {
		return fmt.Errorf("that prescription has named %d visits, which is the most; stop it, and give the new one an id of its own", maxVisits)
	}
	latest := asSent(p)
	if latest == nil || terms.AsOf.Ns > latest.AsOf.Ns {
		latest, p.FirstStartNs = terms, 0
	}
	settle(p, latest, based)
	p.Written, p.LastEndNs = all, max(p.LastEndNs, terms.End.Ns)
	return nil
}

// sameVisit is for terms at the as_of of those that hold. A message that format 13 took may be sent again, and its visit is now read.
func sameVisit(p *stored.Prescription, terms *stored.Terms) bool {
	return terms.Visit == p.Terms.Visit || p.FirstStartNs != 0
}

func isDischarged(f filed) bool {
	if len(f.Subject.AllCutOffs) == 0 {
		return f.Terms.Discharged
	}
	return f.Terms.Discharged || slices.ContainsFunc(writtenFor(f.Terms), func(w *stored.Written) bool {
		return slices.ContainsFunc(f.Subject.AllCutOffs, func(discharge once.CutOff) bool { return stops(discharge, w) })
	})
}

func stops(discharge once.CutOff, w *stored.Written) bool {
	switch {
	case discharge.Reach == once.Narrow && isForAnother(w, discharge.Name):
		return false
	case time.Unix(0, w.StartNs).Before(discharge.At):
		return true
	case !time.Unix(0, w.AsOfNs).Before(discharge.At):
		return false
	}
	return discharge.Reach == once.Final || w.Visit == discharge.Name // As a taper's later step is.
}

func isForAnother(w *stored.Written, visit string) bool { return w.Visit != "" && w.Visit != visit }

// outlastsVisit reports whether the end of an outpatient's visit leaves a prescription's waiting orders alone.
func outlastsVisit(p *stored.Prescription, visit string) bool {
	return p.Terms != nil && !slices.ContainsFunc(writtenFor(p), func(w *stored.Written) bool { return !isForAnother(w, visit) })
}
