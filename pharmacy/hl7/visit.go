package hl7

import (
	"slices"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

const hasLeft = "says that the patient has died or left"

// These have the codes of HL7's table 0112 for a patient who is admitted to this hospital, and for one who is still a patient too.
var (
	admittedHere = []string{"09", "9"}
	staying      = append([]string{"30"}, admittedHere...)
)

// visitsIn returns the fields that give a visit's number, and its account's if that is another.
func visitsIn(scope er7.Message) (found []field) {
	pv1, _ := scope.Find("PV1")
	pid, _ := scope.Find("PID")
	for _, f := range []field{fieldOf(pv1, 19), fieldOf(pid, 18)} {
		if f.String() != "" && (found == nil || f.String() != found[0].String()) {
			found = append(found, f)
		}
	}
	return found
}

// onlyByAccount names the visit of a discharge that gives only its account. Several visits may share one,
// so a prescription that has a visit's number is stopped by its account only then.
func onlyByAccount(account field) string { return intake.NameFor("account", account.String()) }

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
