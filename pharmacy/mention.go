package pharmacy

import (
	"cmp"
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
	match := once.LikelyMatch
	for _, sender := range senders {
		switch matchAssigners(said, sender) {
		case once.SureMatch:
			return once.SureMatch
		case once.NoMatch:
			if said.isOfAnotherNamespaceThan(sender) {
				match = once.NoMatch
			}
		}
	}
	return match
}

// isOfAnotherNamespaceThan is for two mentions whose senders differ. That alone shows nothing, since one system may hold what
// another has prescribed. If the prescription has no namespace, its patient shows that the message's is the same.
func (m mention) isOfAnotherNamespaceThan(prescriber mention) bool {
	if m.said[namespaceParticular] == "" {
		return false
	}
	return prescriber.said[namespaceParticular] != "" || !m.namesPatient()
}

func sendersOf(p *stored.Prescription) (senders []mention) {
	for _, sender := range p.Senders {
		senders = append(senders, mentionIn(sender.Particulars))
	}
	return senders
}

// keepSender keeps, for each door, the particulars of the first terms that gave a namespace, or else of the first.
func keepSender(p *stored.Prescription, particulars []string) {
	said := mentionIn(particulars).said
	if said[doorParticular] == "" {
		return
	}
	place, found := slices.BinarySearchFunc(p.Senders, said[doorParticular], func(kept *stored.Mention, door string) int {
		return cmp.Compare(kept.Particulars[doorParticular], door)
	})
	if !found {
		p.Senders = slices.Insert(p.Senders, place, &stored.Mention{Particulars: particulars})
	} else if kept := p.Senders[place]; kept.Particulars[namespaceParticular] == "" && said[namespaceParticular] != "" {
		kept.Particulars = particulars
	}
}

// maxEarlyBytes leaves room for the terms, within what a docket can hold.
const maxEarlyBytes = 24 << 10

// keepEarly is for a status that comes before any terms, and says whose it is. Only the terms can show whether it is theirs.
func keepEarly(p, change *stored.Prescription) error {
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
	hasAliases := slices.ContainsFunc(sendersOf(p), func(sender mention) bool { return len(sender.aliases) > 0 })
	p.Early = slices.DeleteFunc(p.Early, func(early *stored.Mention) bool {
		said := mentionIn(early.Particulars)
		asOwn := said
		asOwn.said[patientsParticular] = p.Terms.Patient
		if len(said.aliases) > 0 && !hasAliases { // It has only another authority's number, which contradicts nothing. It is too late to ask.
			said.said[patientsParticular] = ""
		}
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
