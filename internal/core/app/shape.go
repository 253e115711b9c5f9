package app

import "reflect"

// CallShape has the fields of a call's request and of its reply. A mapping is checked against it.
type CallShape struct {
	Request, Reply []Field
	// FactMarks names the fields of the request without which a system would take a fact for another task.
	FactMarks []string
}

// Field is one member of a JSON object.
type Field struct {
	Name string
	Type reflect.Type
	// Required is false in a reply that reads its own JSON, since that can't be told.
	Required bool
	// NotInFacts is set for a field that only the request of a fact lacks.
	NotInFacts bool
}
