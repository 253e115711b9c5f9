package audit

import (
	"fmt"
	"slices"
	"strings"
)

// A number means an order or a prescription only if the message's patient and drug fit that one. A movement's record says
// what the cell took its numbers for. That is held against the contract here, and everything else goes by it.

// listedDoses is how many of a course's latest a return can find.
const listedDoses = 16

// resolved returns a record of the movement that shows its effect, or nil.
func (o *order) resolved() *record {
	for _, a := range o.answers {
		if a.record != nil && a.record.Effect != "" {
			return a.record
		}
	}
	return nil
}

// fits says whether a movement is about that patient and drug.
func (h *hospital) fits(m *order, patient, drug string) certainty {
	if !sameDrug(m.fields.Drug, drug) {
		return no
	}
	return h.kinOfOrder(m)[patient]
}

func (h *hospital) fitsOrder(m, o *order) certainty {
	if m == nil {
		return maybe
	}
	return h.fits(m, o.fields.Patient, o.fields.Drug)
}

// isSurelyOf reports whether a removal fits an order, which may come later, whatever becomes of their links meanwhile.
func (h *hospital) isSurelyOf(m, o *order) bool {
	return h.fitsOrder(m, o) == yes && h.kinDuring(m.fields.Patient, period{min(m.sentUS, o.sentUS), o.endedUS})[o.fields.Patient] == yes
}

// maySupersede reports whether the sending of one may fit it.
func (h *hospital) maySupersede(m *answer, o *order) bool {
	return sameDrug(m.Request.Drug, o.fields.Drug) && h.kinDuring(m.Request.Patient, period{min(m.StartUS, o.sentUS), never})[o.fields.Patient] != no
}

func (m *order) givesOneNumberForBoth() bool {
	sendersID, _, _ := strings.Cut(m.fields.Of, overrideSuffix)
	return m.fields.Prescription != "" && m.fields.Prescription == sendersID
}

// mayNameOnlyAPrescription is for a return or a waste.
func (m *order) mayNameOnlyAPrescription() bool {
	return m.fields.Kind != taken && m.fields.Prescription != "" && (m.fields.Of == "" || m.givesOneNumberForBoth())
}

// meantCourses returns each prescription that a movement may mean.
func (h *hospital) meantCourses(m *order) (ids []string) {
	named, namesIt := h.byID[m.fields.Of], no
	if named != nil && m.givesOneNumberForBoth() && named.fields.Prescription != "" && named.sentUS <= m.seenUS {
		namesIt = min(h.fitsOrder(m, named), max(maybe, certainly(named.seenUS < m.sentUS && !h.mayHaveExpired(named, m.seenUS))))
	}
	if namesIt != no {
		ids = append(ids, named.fields.Prescription)
	}
	if namesIt != yes && m.fields.Prescription != "" {
		ids = append(ids, m.fields.Prescription)
	}
	return ids
}

// allows says whether a movement finds a prescription either its own, or with no terms.
func (h *hospital) allows(p *prescription, m *order) certainty {
	least, most, hadTerms := yes, no, false
	for _, terms := range p.lives[0].messages {
		if terms.Status == "" && terms.sentUS <= m.seenUS {
			fit := h.fits(m, terms.Patient, terms.Drug)
			least, most, hadTerms = min(least, fit), max(most, fit), hadTerms || terms.doneUS < m.sentUS
		}
	}
	if least == no && most == no && hadTerms && p.mayEndUS(0) > m.seenUS {
		return no
	}
	return max(least, maybe)
}

// fileUnder gives an order or a removal to each prescription that it may count under.
func (h *hospital) fileUnder(o *order) {
	switch r := o.resolved(); {
	case !o.isMovement() && o.fields.Prescription != "":
		h.prescription(o.fields.Prescription).add(o)
	case o.fields.Kind != taken:
	case r == nil:
		ids := h.meantCourses(o)
		for _, id := range ids {
			h.fileRemoval(h.prescription(id), o, max(maybe, certainly(len(ids) == 1)))
		}
	case r.CountedUnder != "":
		h.fileRemoval(h.prescription(r.CountedUnder), o, yes)
	}
}

// fileRemoval allows for one that came before the terms. That counts until they come, and then only if it fits them.
func (h *hospital) fileRemoval(p *prescription, m *order, isMeant certainty) {
	everKin := h.kinDuring(m.fields.Patient, period{0, never})
	isAnothers, isOwn := false, true
	for _, terms := range p.lives[0].messages {
		if terms.Status == "" {
			mayFit := sameDrug(terms.Drug, m.fields.Drug) && everKin[terms.Patient] != no
			isAnothers, isOwn = !mayFit && (isAnothers || isOwn), isOwn && mayFit && terms.Patient == m.fields.Patient
		}
	}
	if isAnothers {
		p.strays = append(p.strays, m)
		return
	}
	if p.add(m); !isOwn || isMeant != yes {
		p.unsure = append(p.unsure, m)
	}
}

// checkCourse holds a removal that is a dose of its own to the prescription that it names, and to no other.
func (h *hospital) checkCourse(m *order) {
	r := m.resolved()
	if r == nil || r.Effect != newDose {
		return
	}
	meant := h.meantCourses(m)
	isRight := r.CountedUnder == "" && len(meant) == 0
	for _, id := range meant {
		allowed := h.allows(h.prescription(id), m)
		isRight = isRight || r.CountedUnder == id && allowed != no || r.CountedUnder == "" && allowed != yes
	}
	if !isRight {
		h.found.add(Serial, "wrong_course", fmt.Sprintf("%+v was counted under %q", m.fields, r.CountedUnder), m)
	}
}

// dosesOfItsCourse returns those that a return or a waste may come off without naming them.
func (h *hospital) dosesOfItsCourse(m *order) (doses []*order) {
	if !m.mayNameOnlyAPrescription() || !slices.Contains(h.meantCourses(m), m.fields.Prescription) {
		return nil
	}
	p := h.prescription(m.fields.Prescription)
	return slices.Concat(p.doses, p.strays)
}

// couldMean says whether such a movement could come off that dose of its course.
func (h *hospital) couldMean(m, dose *order) certainty {
	least, most := dose.left(before(m))
	could := min(
		precedes(dose, m), dose.isDose(), h.fitsOrder(m, dose), period{int64(least), int64(most)}.liesIn(period{int64(m.fields.Quantity), never}),
		h.hadLeftBy(dose, m),
	)
	p, named := h.prescription(m.fields.Prescription), h.byID[m.fields.Of]
	hadTerms := slices.ContainsFunc(p.lives[0].messages, func(terms *message) bool { return terms.Status == "" && terms.doneUS < m.sentUS })
	isNoOrders := len(h.meantCourses(m)) == 1 && (hadTerms || named == nil || h.fitsOrder(m, named) == no)
	isLater := func(other *order) bool { return other.countsFrom().toUS >= dose.countsFrom().fromUS }
	isFound := isNoOrders && slices.Contains(p.doses, dose) && !slices.Contains(p.unsure, dose) && h.allows(p, m) == yes &&
		len(slices.DeleteFunc(slices.Concat(p.doses, p.strays), func(other *order) bool { return !isLater(other) })) <= listedDoses
	if !isFound || h.mayHaveExpired(dose, m.seenUS) || p.mayEndUS(0) <= m.seenUS {
		return min(could, maybe)
	}
	return could
}

// checkLatestDose is checkEffect for a return or a waste that has found no dose by its id.
func (h *hospital) checkLatestDose(m *order) {
	r, doses := m.resolved(), h.dosesOfItsCourse(m)
	chosen := h.byID[r.Dose]
	isRight := r.Effect == noEffect || r.Effect == cameOff && slices.Contains(doses, chosen) && h.couldMean(m, chosen) != no
	if m.fields.Kind == wasted && m.fields.Witness == "" {
		isRight, doses = r.Effect == noEffect, nil
	}
	for _, dose := range doses {
		if h.couldMean(m, dose) == yes && (chosen == nil || dose.countsFrom().fromUS > chosen.countsFrom().toUS) {
			isRight = false
		}
	}
	if !isRight {
		h.found.add(Serial, "wrong_effect", fmt.Sprintf("%+v had the effect %s on %q", m.fields, r.Effect, r.Dose), m)
	}
}

// mayNameADose says whether a return or a waste finds one by its order_id.
func (h *hospital) mayNameADose(m *order) bool {
	named := h.byID[m.fields.Of]
	for named != nil && named.override != nil && !named.released() {
		named = named.override
	}
	return named != nil && min(precedes(named, m), named.isDose(), h.fitsOrder(m, named)) != no
}

// keepsItsTime says whether a dose still counts for too_soon, however much has come off it, since a movement may have meant another.
func (h *hospital) keepsItsTime(dose, o *order) (keeps certainty) {
	for _, m := range dose.movements {
		r := m.resolved()
		if !m.mayNameOnlyAPrescription() || r != nil && r.Dose == "" {
			continue
		}
		for _, other := range h.dosesOfItsCourse(m) {
			if other != dose && precedes(other, m) != no {
				keeps = max(keeps, min(before(o)(m), m.has(cameOff), max(maybe, min(certainly(r != nil), h.couldMean(m, other)))))
			}
		}
	}
	return min(keeps, dose.isDose())
}
