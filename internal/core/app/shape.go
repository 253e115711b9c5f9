package app

import "reflect"

// CallShape has the fields of a call's request and of its reply. A mapping is checked against it.
type CallShape struct{ Request, Reply []Field }

// Field is one member of a JSON object.
type Field struct {
	Name string
	Type reflect.Type
	// Required is false in a reply that reads its own JSON, since that can't be told.
	Required bool
}
