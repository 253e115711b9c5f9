package resend

import (
	"time"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// An end that is a date with no zone lasts all that day in UTC at the HL7 door. At the FHIR door it
// lasts only until that day is over anywhere.

// withHeldEnd returns the order with the held one's end, if the two doors have read one such date.
func withHeldEnd(o pharmacy.Order, sendings []pharmacy.Request) (_ pharmacy.Order, oneDate bool) {
	for _, held := range sendings {
		heldNS, ownNS := fieldsOf(held).Validity.NotAfterNS, o.Validity.NotAfterNS
		earlier, later := min(heldNS, ownNS), max(heldNS, ownNS)
		if time.Duration(later-earlier) == intake.FurthestEast && time.Duration(later+1)%(24*time.Hour) == 0 {
			o.Validity.NotAfterNS = heldNS
			return o, true
		}
	}
	return o, false
}
