package pharmacy

import (
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file finds the dose of a return or a waste that names only its prescription. Many cabinets know no other number.

// mayNameOnlyItsCourse is true too of one that gives a single number for both, unless that is an order's under another prescription.
func (m movement) mayNameOnlyItsCourse() bool {
	if m.Kind == Taken || !m.isResolved() || m.prescription == "" {
		return false
	}
	return m.OrderId == "" || m.prescription == once.SendersID(m.OrderId) && m.course() == m.prescription
}

// latestDose returns the latest of the course's that has enough left, or why there is none.
func (m movement) latestDose(t *once.Task) (found *pastDose, problem string, err error) {
	c, isAnothers, err := m.readCourse(t, m.course())
	switch {
	case err != nil:
		return nil, "", err
	case isAnothers:
		return nil, otherDose, nil
	case m.MayRepeat && slices.ContainsFunc(c.Tally.Listed, func(dose *stored.Listed) bool { return slices.Contains(dose.Movements, t.ID()) }):
		return nil, "", nil // It has come off one already, and its record has since expired.
	case c.Terms.Terms == nil && len(m.Patients) > 0, !c.hasRoom(): // The first: its number is only an order's, which has released nothing.
		return nil, unknownDose, nil
	}
	problem = unknownDose
	var withSomeLeft int64
	for _, dose := range slices.Backward(c.Tally.Listed) {
		if !isEarly(dose) && dose.Off < dose.Quantity {
			withSomeLeft++
		}
		switch {
		case dose.AtMs > m.LatestDoseMs, isEarly(dose) && (dose.Drug != m.chartedDrug() || !slices.Contains(m.Linked, dose.Patient)):
		case dose.Quantity-dose.Off < m.quantity:
			problem = overdrawnDose
		case found != nil:
			found.inDoubt = true
		default:
			if found, err = m.listedDose(t, dose); err != nil {
				return nil, "", err
			}
		}
	}
	if found == nil {
		return nil, problem, nil
	}
	found.course, found.inDoubt = c, found.inDoubt || dosesIn(c.Tallied) > withSomeLeft // Some are not listed.
	return found, "", nil
}

// listedDose returns nil if the dose's record is gone, or is of a patient who is not linked now.
func (m movement) listedDose(t *once.Task, dose *stored.Listed) (*pastDose, error) {
	past, err := once.EarlierSoFar[order](t, dose.Id)
	found := doseOf(t, past)
	if found == nil || found.admittedAt.UnixMilli() != dose.AdmittedMs || !slices.Contains(m.Linked, found.patient) || found.chartedDrug() != m.chartedDrug() {
		return nil, err
	}
	found.listed = dose
	return found, nil
}
