package pharmacy

import (
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// A Name is a number of an order, or something that the number's assigner is known by.
type Name struct {
	// Kind is where the message has it, or its type. Two names of one kind are of two things if they differ. It is empty if it is not known.
	Kind string
	// Value and Namespace would be the order's id and namespace, if the message had no other number.
	Value, Namespace string
}

// Names is all that a message calls its order and the assigner of its id, encoded. The JSON door, a restore and earlier builds leave it empty.
type Names string

// MaxAliases bounds an order's numbers besides its id. A door must refuse a new order that has more.
const MaxAliases = once.MaxAliases

// NamesOf is given the id first. It leaves out each other number that no order could have as its id.
func NamesOf(numbers, assigner []Name) Names {
	var kept stored.Names
	for _, number := range numbers {
		couldBeID := once.CheckName("order_id", number.Value) == nil && len(number.Namespace) <= maxOriginLength
		switch {
		case len(kept.Numbers) == 0: // The origin has its namespace.
			kept.Numbers = append(kept.Numbers, &stored.Name{Kind: number.Kind, Value: once.SendersID(number.Value)})
		case couldBeID && len(kept.Numbers) <= MaxAliases:
			kept.Numbers = append(kept.Numbers, &stored.Name{Kind: number.Kind, Value: number.Value, Namespace: number.Namespace})
		}
	}
	for _, name := range assigner {
		kept.Assigner = append(kept.Assigner, &stored.Name{Kind: name.Kind, Value: name.Value})
	}
	encoded, _ := kept.MarshalVT() // It has only texts.
	return Names(encoded)
}

// WithText adds the digest of an order's text without its numbers. That shows a renumbered resend, whatever a site's tables make of it today.
func (n Names) WithText(unnumbered string) Names {
	encoded, _ := (&stored.Names{Unnumbered: unnumbered}).MarshalVT() // It has only a text.
	return n + Names(encoded)
}

// WithPatient adds the patient's aliases, which are digests of the numbers that other authorities gave.
func (n Names) WithPatient(aliases []string) Names {
	encoded, _ := (&stored.Names{Patient: aliases}).MarshalVT() // It has only texts.
	return n + Names(encoded)
}

func (n Names) decode() *stored.Names {
	names := &stored.Names{}
	_ = names.UnmarshalVTUnsafe([]byte(n)) // What is damaged names nothing.
	return names
}

// aliases returns the numbers that are not the id.
func (n Names) aliases() (aliases []string) {
	if n == "" {
		return nil
	}
	numbers := n.decode().Numbers
	for _, number := range numbers {
		if number.Value != numbers[0].Value && !slices.Contains(aliases, number.Value) {
			aliases = append(aliases, number.Value)
		}
	}
	return aliases
}
