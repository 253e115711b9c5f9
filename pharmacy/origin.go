package pharmacy

import (
	"fmt"

	"larchfield.example/unidose/once"
)

// Origin is what an HL7 or FHIR message says about which order it is, beyond the id.
// It never makes two orders out of one id. It only shows that a message is not a
// resend, so that it is refused as taken. Otherwise its sender would be told of a
// success, and its dose would never be released.
type Origin struct {
	// Door is the front door that read the message. The JSON door leaves it empty.
	Door string `json:"-"`
	// Namespace is whoever assigned the id: HL7's assigning application, or the system
	// of a FHIR identifier.
	Namespace string `json:"namespace,omitempty"`
	// Sender is the application that sent the message.
	Sender string `json:"-"`
	// Assigner stands for a FHIR identifier's. It does for a cancellation what Sender does. A resend has it in Occurrence.
	Assigner string `json:"-"`
	// Occurrence stands for the other numbers that the message gives the order, such
	// as the filler's. They tell one dose from the next under the same id.
	Occurrence string `json:"-"`
}

const maxOriginLength = 256

func (o Origin) check() error {
	if max(len(o.Namespace), len(o.Sender), len(o.Occurrence)) > maxOriginLength {
		return &once.FieldError{Field: "order_id", Problem: fmt.Sprintf("must have a namespace and a sender of at most %d bytes", maxOriginLength)}
	}
	return nil
}

// sameOrigin holds a resend through the same door to everything that the first
// sending said. Another door cannot say all of that, so it must only not contradict it.
func (o order) sameOrigin(p order) bool {
	if contradict(o.origin.Namespace, p.origin.Namespace) {
		return false
	}
	if o.origin.Door != p.origin.Door {
		return !contradict(o.validity.NotBeforeNS, p.validity.NotBeforeNS)
	}
	// An id with no namespace is one of its sender's own.
	sameAssigner := o.origin.Namespace == p.origin.Namespace && (o.origin.Namespace != "" || o.origin.Sender == p.origin.Sender)
	return sameAssigner && o.origin.Occurrence == p.origin.Occurrence && o.validity == p.validity
}

// contradict reports whether both values are given, and differ.
func contradict[T comparable](a, b T) bool {
	var absent T
	return a != absent && b != absent && a != b
}
