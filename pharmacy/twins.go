package pharmacy

import (
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// An fhir_order_id that is a system, or ONLY, does not say whether it is the number that HL7 takes for an order's id. If it
// is not, one order has two ids. So at such a hospital both doors give all of an order's numbers, and the cell refuses the second.

// NumbersOf returns the id, and those of the others that could be an id too.
func NumbersOf(id string, others ...string) []string {
	numbers := []string{id}
	for _, other := range others {
		if len(numbers) < once.MaxNumbers && !slices.Contains(numbers, other) && once.CheckName("", other) == nil {
			numbers = append(numbers, other)
		}
	}
	return numbers
}

// WithNumbers adds what NumbersOf returns, or nothing.
func (n Names) WithNumbers(numbers []string) Names { return n.with(&stored.Names{Numbers: numbers}) }

// numbers leaves out those of its course, which is another order than this dose.
func (o order) numbers() []string {
	if o.names == "" {
		return nil
	}
	names := o.names.decode()
	return slices.DeleteFunc(names.Numbers, func(number string) bool {
		isIt := func(course *stored.Name) bool { return course.Value == number }
		return number != names.Numbers[0] && (number == o.prescription || slices.ContainsFunc(names.Courses, isIt))
	})
}

// areTwins is for two messages of which one has the other's id as a second number. Two counters may overlap, but hardly for one patient and drug.
func areTwins(some, others []string) bool {
	a, b := mentionIn(some), mentionIn(others)
	switch {
	case a.said[doorParticular] == "", b.said[doorParticular] == "", a.sharesDoorWith(b), areOfTwoPatients(a.said, b.said):
		return false
	case len(b.drugs) == 0:
		return true
	}
	return slices.Contains(b.drugs, OnlyAsked) || a.mayBeOf(b.drugs[0], b.drugs[1:]...)
}
