package pharmacy

import (
	"slices"
	"strconv"
	"strings"
)

// A cancellation is held against its order by their particulars, which are in this order.
const (
	// patientsParticular has a line for each number that may be the patient's.
	patientsParticular = iota
	namespaceParticular
	doorParticular
	// senderParticular has a line for each name that is enough to know the sender by.
	senderParticular
	particularCount
	// Only a message about an order or a prescription has these two: its Names, quoted, and a line for each drug that it may mean.
	namesParticular = particularCount
	drugsParticular = particularCount + 1
)

// particulars of a movement are what it says of the order that it names. Those of an order have its drug if a twin may need that.
func (o order) particulars() []string {
	if o.isMovement() {
		return allParticulars([]string{o.patient}, Origin{}, "", []string{o.drug})
	}
	if len(o.numbers()) > 0 {
		return allParticulars([]string{o.patient}, o.origin, "", []string{o.drug})
	}
	return particulars(o.patient, o.origin)
}

// allParticulars are those of a message about an order or a prescription.
func allParticulars(patients []string, origin Origin, names Names, drugs []string) []string {
	said := append(particulars(strings.Join(patients, "\n"), origin), strconv.QuoteToASCII(string(names)))
	if all := strings.Join(drugs, "\n"); all != "" && all == asParticular(all) { // A list that is cut short would rule out too much.
		said = append(said, all)
	}
	return said
}

func particulars(patients string, origin Origin) []string {
	all := []string{patients, origin.Namespace, origin.Door, origin.Sender + origin.Assigner}
	for i, text := range all {
		all[i] = asParticular(text)
	}
	return all
}

// asParticular makes it short, and valid text, which nothing from HL7 need be.
func asParticular(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxOriginLength+1)], "?")
}

// areOfTwoOrders compares two cancellations of an id that has no order. See matchCancellation for one that has.
func areOfTwoOrders(some, others []string) bool {
	var a, b [particularCount]string
	copy(a[:], some)
	copy(b[:], others)
	switch {
	case areOfTwoPatients(a, b):
		return true
	case a[namespaceParticular] != "" && b[namespaceParticular] != "":
		return !isOneName(a[namespaceParticular], b[namespaceParticular])
	case a[doorParticular] != b[doorParticular]: // Each door has its own names for a sender.
		return false
	}
	// An id with no namespace is one of its sender's own.
	return !mayShare(sendersNames(a), sendersNames(b), isOneName)
}

func areOfTwoPatients(a, b [particularCount]string) bool {
	return !mayShare(strings.Split(a[patientsParticular], "\n"), strings.Split(b[patientsParticular], "\n"), func(x, y string) bool { return x == y })
}

func sendersNames(of [particularCount]string) []string {
	return append(strings.Split(of[senderParticular], "\n"), of[namespaceParticular])
}

// mayShare reports whether the lists have a value in common, or either has none but zero.
func mayShare[T comparable](some, others []T, same func(a, b T) bool) bool {
	var absent T
	isEmpty := func(value T) bool { return value == absent }
	some, others = slices.DeleteFunc(some, isEmpty), slices.DeleteFunc(others, isEmpty)
	for _, value := range some {
		if slices.ContainsFunc(others, func(other T) bool { return same(value, other) }) {
			return true
		}
	}
	return len(some) == 0 || len(others) == 0
}

// isOneName lets either leave out some of the other's parts, as EPIC does of EPIC^1.2.3^ISO.
func isOneName(a, b string) bool {
	fewer, more := strings.Split(a, "^"), strings.Split(b, "^")
	if len(fewer) > len(more) {
		fewer, more = more, fewer
	}
	return !slices.ContainsFunc(fewer, func(part string) bool { return !slices.Contains(more, part) })
}
