package intake

import (
	"cmp"
	"regexp"
	"slices"

	"larchfield.example/unidose/pharmacy/drugcode"
)

// A Code names a drug in a code system. The formulary's own codes have no System.
type Code struct{ System, Value string }

const ndc = "NDC"

// systems gives HL7's name for the code systems that FHIR knows by a URI.
var systems = map[string]string{
	"ndc": ndc, "http://hl7.org/fhir/sid/ndc": ndc, "urn:oid:2.16.840.1.113883.6.69": ndc,
	"rxnorm": "RXNORM", "http://www.nlm.nih.gov/research/umls/rxnorm": "RXNORM", "urn:oid:2.16.840.1.113883.6.88": "RXNORM",
}

var (
	numeric      = regexp.MustCompile(`^[\d-]+$`)
	elevenDigits = regexp.MustCompile(`^\d{11}$`)
)

// canonical gives a code its one spelling, since a daily limit is kept by code.
func (c Code) canonical() Code {
	c.System = cmp.Or(systems[fold(c.System)], c.System)
	c.Value = drugcode.Canonical(c.Value)
	return c
}

// HasDrugTable reports whether the site lists its drugs. If it does, a door should give
// Drug every code that the message has, and otherwise only those of the formulary's system.
func (d *Draft) HasDrugTable() bool { return len(d.vocabulary.drugs) > 0 }

// Drug returns the formulary's code for the drug to release, or "" if it can't be told.
func (d *Draft) Drug(where string, codes ...Code) string {
	drug := d.LookUpDrug(where, codes...)
	d.perItem = d.vocabulary.perItem[drug]
	return drug
}

// IsDrug reports whether the codes name that drug of the formulary. It notes no problem.
func (d *Draft) IsDrug(drug string, codes ...Code) bool {
	return d.vocabulary.NewDraft().LookUpDrug("", codes...) == drug
}

// LookUpDrug is Drug for a field that is only compared with the drug to release.
func (d *Draft) LookUpDrug(where string, codes ...Code) string {
	var drugs, unlistedIn []string
	listedIn := map[string]bool{}
	for _, code := range codes {
		code = code.canonical()
		switch {
		case d.HasDrugTable():
			if drug, listed := d.vocabulary.drugs[code]; listed {
				drugs, listedIn[code.System] = append(drugs, drug), true
			} else {
				unlistedIn = append(unlistedIn, code.System)
			}
		case code.System == ndc && numeric.MatchString(code.Value) && !elevenDigits.MatchString(code.Value):
			// Ten bare digits could be any of three drugs.
			d.Malformed(where, "must be an NDC of 11 digits, or of 10 with its hyphens")
			return ""
		default:
			drugs = append(drugs, code.Value)
		}
	}
	switch drugs = slices.Compact(drugs); {
	// A code of another system is harmless, but a second one of the same system is a second drug.
	case len(drugs) == 1 && !slices.ContainsFunc(unlistedIn, func(system string) bool { return listedIn[system] }):
		return drugs[0]
	case len(drugs) == 0 && d.HasDrugTable():
		d.refuseIfNew(where, "has no code that is in the site's table of drugs")
		return plain.NewDraft().LookUpDrug(where, codes...)
	default:
		d.Refuse(where, "must name exactly one drug of the formulary")
	}
	return ""
}
