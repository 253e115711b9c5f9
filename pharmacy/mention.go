package pharmacy

import (
	"errors"
	"slices"
	"strings"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file decides whether a message means the prescription that has its id, as identity.go does for an order.
// The rule: it does only if the patient, the drug and the namespace that it gives fit, whichever of the two came first.

var errOtherPrescription = errors.New("that prescription is for another patient or drug, or has another namespace, and was not changed")

// matchPrescription is for one that has terms.
func matchPrescription(f filed, change *stored.Prescription) once.Match {
	return prescriptionMatch(f, mentionIn(change.Particulars))
}

func prescriptionMatch(f filed, said mention) once.Match {
	terms, senders := f.Terms.Terms, sendersOf(f.Terms)
	patients := append([]string{terms.Patient}, f.Subject.Linked...)
	var asked []string
	for _, sender := range senders {
		patients, asked = append(patients, sender.aliases...), append(asked, sender.asked...)
	}
	if areOfTwoPatients(said.said, [particularCount]string{patientsParticular: strings.Join(patients, "\n")}) || !said.mayBeOf(terms.Drug, asked...) {
		return once.NoMatch
	}
	isSure := slices.ContainsFunc(senders, func(sender mention) bool { return matchAssigners(said, sender) == once.SureMatch })
	if len(senders) > 0 && f.Terms.Senders[0].IsFirst && matchAssigners(said, senders[0]) == once.NoMatch && said.isOfAnotherNamespaceThan(senders[0], isSure) {
		return once.NoMatch
	}
	if isSure {
		return once.SureMatch
	}
	return once.LikelyMatch
}

// isOfAnotherNamespaceThan is for two mentions whose senders differ. That alone shows nothing, since one system may hold what
// another has prescribed. If the prescription has no namespace, its patient, or a later sender of its terms, shows that the message's is the same.
func (m mention) isOfAnotherNamespaceThan(prescriber mention, isLaterSenders bool) bool {
	if m.said[namespaceParticular] == "" {
		return false
	}
	return prescriber.said[namespaceParticular] != "" || !m.namesPatient() && !isLaterSenders
}

func sendersOf(p *stored.Prescription) (senders []mention) {
	for _, sender := range p.Senders {
		senders = append(senders, mentionIn(sender.Particulars))
	}
	return senders
}

// maxSenders bounds those that a prescription keeps.
const maxSenders = 8

// keepSender keeps the particulars of terms that were taken. Only those of the first give the prescription its namespace. Otherwise a
// pharmacy's change of one that had none would keep its prescriber from stopping it.
func keepSender(p *stored.Prescription, particulars []string, isFirst bool) {
	isKept := func(kept *stored.Mention) bool { return slices.Equal(kept.Particulars, particulars) }
	if len(particulars) > 0 && len(p.Senders) < maxSenders && p.SizeVT() < maxEarlyBytes && !slices.ContainsFunc(p.Senders, isKept) {
		p.Senders = append(p.Senders, &stored.Mention{Particulars: particulars, IsFirst: isFirst})
	}
}

// maxEarlyBytes leaves room for the terms, within what a docket can hold.
const maxEarlyBytes = 24 << 10

// keepEarly is for a status that comes before any terms, and says whose it is. Only the terms can show whether it is theirs.
func keepEarly(p, change *stored.Prescription) error {
	if len(mentionIn(change.Particulars).aliases) > 0 { // The terms may lack that number, and nobody could then tell, or be told.
		return errors.New("nothing has that id yet, and the message lacks the hospital's own number for its patient, so it was not kept; give that, or send it again once the prescription has come")
	}
	place, found := slices.BinarySearchFunc(p.Early, change.Particulars, func(kept *stored.Mention, said []string) int {
		return slices.Compare(kept.Particulars, said)
	})
	if !found {
		p.Early = slices.Insert(p.Early, place, &stored.Mention{Particulars: change.Particulars})
	}
	if p.Early[place].Status = higher(p.Early[place].Status, change.Status); p.SizeVT() > maxEarlyBytes {
		return errors.New("that id has no terms yet, and too many senders' statuses wait for them; send this again once it has")
	}
	return nil
}

// judgeEarly is for a prescription that has terms. It takes the statuses that fit them. It keeps those that only name another patient,
// since the link that makes the two one may come last, and drops the rest.
func judgeEarly(f filed) {
	p := f.Terms
	p.Early = slices.DeleteFunc(p.Early, func(early *stored.Mention) bool {
		said := mentionIn(early.Particulars)
		asOwn := said
		asOwn.said[patientsParticular] = p.Terms.Patient
		if prescriptionMatch(f, said) == once.NoMatch {
			return !said.namesPatient() || prescriptionMatch(f, asOwn) == once.NoMatch
		}
		p.Status = higher(p.Status, early.Status)
		return true
	})
}

// lastStatus returns the one that holds, or nil. An early one that was kept counts while its patient is linked with the prescription's.
func lastStatus(f filed) *stored.Status {
	status := f.Terms.Status
	for _, early := range f.Terms.Early {
		if f.Terms.Terms != nil && prescriptionMatch(f, mentionIn(early.Particulars)) != once.NoMatch {
			status = higher(status, early.Status)
		}
	}
	return status
}
