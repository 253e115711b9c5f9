package intake

import (
	"slices"

	"larchfield.example/unidose/once"
)

// VisitNamed returns the id of the visit that a message gives that number, which may be any text or none.
func VisitNamed(number string) string {
	if number == "" || once.CheckName("", number) == nil {
		return number
	}
	return NameFor(number)
}

// outpatientClasses has the codes and names, in HL7's table 0004 and FHIR's ActEncounterCode, of a visit that is no inpatient stay.
var outpatientClasses = []string{
	"o", "outpatient", "e", "emergency", "r", "recurring patient", "p", "preadmit", "c", "commercial account",
	"amb", "ambulatory", "emer", "fld", "field", "hh", "home health", "obsenc", "observation encounter", "prenc", "pre-admission", "vr", "virtual",
}

// IsOutpatient is given the wordings of a visit's class. One that is not known is taken for a stay, whose end stops more.
func IsOutpatient(class ...string) bool { return isAnyOf(outpatientClasses, class) }

// EarliestDeath is a year later than the usual fillers for an empty date, such as 1900 and 1970.
const EarliestDeath = 2001

// deaths has the codes and names of a death, in HL7's table 0112 and FHIR's DischargeDisposition.
var deaths = []string{"20", "21", "22", "23", "24", "25", "26", "27", "28", "29", "40", "41", "42", "exp", "expired", "died", "dead", "deceased"}

// IsDeath is given the wordings of a discharge's disposition.
func IsDeath(disposition ...string) bool { return isAnyOf(deaths, disposition) }

func isAnyOf(known, wordings []string) bool {
	return slices.ContainsFunc(wordings, func(wording string) bool { return slices.Contains(known, fold(wording)) })
}
