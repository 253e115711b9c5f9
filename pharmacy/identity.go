package pharmacy

import (
	"errors"
	"slices"
	"strconv"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file decides whether two messages that share a number are about one order.

// A mention is what a message says of the order that it gives a certain number.
type mention struct {
	// said has the particulars that the message would have if that number were its id.
	said    [particularCount]string
	isAlias bool
	// kind is that of the number.
	kind string
	*stored.Names
}

func mentionOf(number string, particulars []string, names Names) mention {
	m := mention{Names: names.decode()}
	copy(m.said[:], particulars)
	for _, alias := range m.Patient {
		m.said[patientsParticular] += "\n" + alias
	}
	i := slices.IndexFunc(m.Numbers, hasValue(number))
	if i < 0 {
		return m
	}
	if m.kind, m.isAlias = m.Numbers[i].Kind, i > 0; !m.isAlias {
		return m
	}
	m.said[namespaceParticular] = m.Numbers[i].Namespace
	if len(m.Assigner) > 0 { // That is only the id's.
		m.Assigner, m.said[senderParticular] = nil, ""
	}
	return m
}

func (o order) mention(number string) mention {
	return mentionOf(number, particulars(o.patient, o.origin), o.names)
}

func hasValue(value string) func(*stored.Name) bool {
	return func(name *stored.Name) bool { return name.Value == value }
}

// matchCancellation says whether a cancellation with those particulars means the order.
func matchCancellation(number string, said []string, o order) once.Match {
	var names string
	if len(said) > namesParticular {
		names, _ = strconv.Unquote(said[namesParticular]) // What is damaged names nothing.
	}
	a, b := mentionOf(number, said, Names(names)), o.mention(number)
	if len(a.Numbers) > 0 && !slices.ContainsFunc(a.Numbers, hasValue(number)) { // Another cancellation under its id gave that.
		return once.NoMatch
	}
	match := matchAssigners(a, b)
	isOfOwnSeries := a.said[namespaceParticular] == b.said[namespaceParticular] && b.deniesNamespaceOf(o.mention(""))
	switch isRenumbered := a.deniesIDOf(b) || b.deniesIDOf(a); {
	case isOfOwnSeries && len(a.Numbers) == 1: // Its namespace outweighs its kind.
		match = matchByAlias(a, b, match)
	case isRenumbered: // It may have kept its first id as a number of no kind.
		if contradict(a.kind, b.kind) || !a.sharesPatientWith(b) {
			return once.NoMatch
		}
	case a.isAlias, b.isAlias:
		match = matchByAlias(a, b, match)
	case areOfTwoPatients(a.said, b.said):
		return once.NoMatch
	}
	if match == once.MayMatch && !a.sharesDoorWith(b) && (a.sharesPatientWith(b) || b.isAnonymous()) {
		return once.LikelyMatch
	}
	return match
}

// matchByAlias asks for more than a number, since any sender's id may be some other order's second number.
func matchByAlias(a, b mention, ofAssigners once.Match) once.Match {
	twoPatients, twoSenders := areOfTwoPatients(a.said, b.said), ofAssigners == once.NoMatch
	switch {
	case !twoPatients && !twoSenders:
		if ofAssigners == once.SureMatch || a.sharesPatientWith(b) || a.sharesDoorWith(b) {
			return ofAssigners
		}
		return once.NoMatch
	case twoPatients && twoSenders, !a.sharesCounterWith(b):
		return once.NoMatch
	}
	return once.Mismatch
}

func (m mention) sharesPatientWith(other mention) bool {
	return m.said[patientsParticular] != "" && other.said[patientsParticular] != "" && !areOfTwoPatients(m.said, other.said)
}

// sharesCounterWith reports whether both have the number as one of the same series.
func (m mention) sharesCounterWith(other mention) bool {
	switch {
	case !m.sharesDoorWith(other), m.kind != other.kind:
		return false
	case m.kind == "":
		return m.said[namespaceParticular] != "" && m.said[namespaceParticular] == other.said[namespaceParticular]
	}
	return !m.deniesNamespaceOf(other)
}

func (m mention) deniesNamespaceOf(other mention) bool {
	a, b := m.said[namespaceParticular], other.said[namespaceParticular]
	return contradict(a, b) && !isOneName(a, b)
}

func (m mention) sharesDoorWith(other mention) bool {
	return m.said[doorParticular] != "" && m.said[doorParticular] == other.said[doorParticular]
}

// deniesIDOf reports whether m has another number of the kind that the other's id is.
func (m mention) deniesIDOf(other mention) bool {
	return matchByKind(other.Numbers[:min(1, len(other.Numbers))], m.Numbers) == once.NoMatch
}

// matchByKind goes by the first kind of name that both have.
func matchByKind(some, others []*stored.Name) once.Match {
	for _, name := range some {
		ofItsKind := slices.DeleteFunc(slices.Clone(others), func(other *stored.Name) bool { return other.Kind != name.Kind })
		switch {
		case name.Kind == "", len(ofItsKind) == 0:
		case slices.ContainsFunc(ofItsKind, hasValue(name.Value)):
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
	return matchByKind(a.Assigner, b.Assigner)
}

func (m mention) isAnonymous() bool {
	return m.said[namespaceParticular] == "" && m.said[senderParticular] == ""
}

// hasOnlySender is true of an HL7 message, whose sender is named as a namespace is, and of an assigner that an earlier build read.
func (m mention) hasOnlySender() bool { return m.said[senderParticular] != "" && len(m.Assigner) == 0 }

func surely(matches bool) once.Match {
	if matches {
		return once.SureMatch
	}
	return once.NoMatch
}

// refuseRenumbered refuses an order that is the first again, and has only gained or lost the number that is its id.
func refuseRenumbered(number string, first, next order, admission once.Admission) error {
	a, b := first.mention(number), next.mention(number)
	byChance := contradict(a.kind, b.kind) && !a.hasNumbersOf(b) && !b.hasNumbersOf(a)
	if next.resendOnly || byChance || a.deniesNamespaceOf(b) {
		return nil
	}
	if sameText := a.Unnumbered != "" && a.Unnumbered == b.Unnumbered; sameText {
		return once.ErrTaken
	}
	// Under one id any difference gets an order refused. Here it would release a dose, so only what makes two doses counts.
	first.origin, next.origin = Origin{Door: first.origin.Door}, Origin{Door: next.origin.Door}
	if !first.IsResentBy(next) {
		return nil
	}
	switch err := refuseNextDose(first, next, admission); {
	case err == nil:
		return once.ErrTaken
	case errors.Is(err, once.ErrTaken): // Their times show that they are two doses.
		return nil
	default:
		return err
	}
}

func (m mention) hasNumbersOf(other mention) bool {
	return !slices.ContainsFunc(other.Numbers, func(number *stored.Name) bool { return !slices.ContainsFunc(m.Numbers, hasValue(number.Value)) })
}
