package hl7

import "slices"

const hasLeft = "says that the patient has died or left"

// staying has the codes of HL7's table 0112 for a patient who is still one, or is admitted to this hospital.
var staying = []string{"30", "09", "9"}

func (r *reading) disposition(f field) {
	if !slices.Contains(staying, f.Part(1).String()) {
		r.Refuse(f.where, hasLeft)
	}
}

// discharge takes a date with no time for its first moment, since the patient may have left by any other.
func (r *reading) discharge(f field) {
	first, _ := r.span(f)
	r.ValidUntil(f.where, first)
}
