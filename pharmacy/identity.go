package pharmacy

import (
	"slices"
	"strconv"
	"strings"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/drugcode"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file decides whether a cancellation means the order that has its id. Two senders may have given out one number.

// A mention is what a message says of whose order it is about.
type mention struct {
	said     [particularCount]string
	assigner []*stored.Name
	// aliases are among its patient's numbers. drugs is empty if it names none, and asked is as in its Names.
	aliases, drugs, asked []string
}

// mentionIn undoes allParticulars.
func mentionIn(said []string) mention {
	var names string
	if len(said) > namesParticular {
		names, _ = strconv.Unquote(said[namesParticular]) // What is damaged names nothing.
	}
	m := mentionOf(said, Names(names).decode())
	if len(said) > drugsParticular {
		m.drugs = strings.Split(said[drugsParticular], "\n")
	}
	return m
}

// mayBeOf is given the drug of an order or a prescription, and those that its prescriber is known to have asked for.
// If none is known, any may have been.
func (m mention) mayBeOf(drug string, asked ...string) bool {
	if len(m.drugs) == 0 || len(asked) == 0 && slices.Contains(m.drugs, OnlyAsked) {
		return true
	}
	return mayShare(slices.Clone(m.drugs), append([]string{drug}, asked...), func(a, b string) bool { return drugcode.Canonical(a) == drugcode.Canonical(b) })
}

func mentionOf(particulars []string, names *stored.Names) mention {
	m := mention{assigner: names.Assigner, aliases: names.Patient, asked: names.Asked}
	copy(m.said[:], particulars)
	for _, alias := range names.Patient {
		m.said[patientsParticular] += "\n" + alias
	}
	return m
}

// mention is of the order itself, or of its course with that id. The order's sender need not be its course's.
func (o order) mention(id string) mention {
	names := o.names.decode()
	for _, course := range names.Courses {
		if course.Value == id {
			return mentionOf([]string{o.patient, course.Namespace}, &stored.Names{Patient: names.Patient})
		}
	}
	return mentionOf(particulars(o.patient, o.origin), names)
}

// matchCancellation says whether a cancellation of that id, with those particulars, means the order.
func matchCancellation(id string, said []string, o order) once.Match {
	a, b := mentionIn(said), o.mention(id)
	isItsCourse := slices.Contains(o.courses(), id) // One course may have doses of several drugs.
	if areOfTwoPatients(a.said, b.said) || !isItsCourse && !a.mayBeOf(o.drug, b.asked...) {
		return once.NoMatch
	}
	match := matchAssigners(a, b)
	if match != once.MayMatch || a.sharesDoorWith(b) {
		return match
	}
	if a.namesPatient() || b.isAnonymous() {
		return once.LikelyMatch
	}
	return once.MayMatch
}

func (m mention) namesPatient() bool { return m.said[patientsParticular] != "" }

func (m mention) sharesDoorWith(other mention) bool {
	return m.said[doorParticular] != "" && m.said[doorParticular] == other.said[doorParticular]
}

// matchByKind goes by the first kind of name that both have.
func matchByKind(some, others []*stored.Name) once.Match {
	for _, name := range some {
		ofItsKind := slices.DeleteFunc(slices.Clone(others), func(other *stored.Name) bool { return other.Kind != name.Kind })
		switch {
		case len(ofItsKind) == 0:
		case slices.ContainsFunc(ofItsKind, func(other *stored.Name) bool { return other.Value == name.Value }):
			return once.SureMatch
		default:
			return once.NoMatch
		}
	}
	return once.MayMatch
}

// matchAssigners says whether one sender gave both orders that number.
func matchAssigners(a, b mention) once.Match {
	switch {
	case a.said[namespaceParticular] != "" && b.said[namespaceParticular] != "":
		return surely(isOneName(a.said[namespaceParticular], b.said[namespaceParticular]))
	case a.said[doorParticular] != b.said[doorParticular], a.isAnonymous(), b.isAnonymous():
		return once.MayMatch
	case a.hasOnlySender(), b.hasOnlySender():
		return surely(mayShare(sendersNames(a.said), sendersNames(b.said), isOneName))
	}
	return matchByKind(a.assigner, b.assigner)
}

func (m mention) isAnonymous() bool {
	return m.said[namespaceParticular] == "" && m.said[senderParticular] == ""
}

// hasOnlySender is true of an HL7 message, whose sender is named as a namespace is, and of an assigner that an earlier build read.
func (m mention) hasOnlySender() bool { return m.said[senderParticular] != "" && len(m.assigner) == 0 }

func surely(matches bool) once.Match {
	if matches {
		return once.SureMatch
	}
	return once.NoMatch
}
