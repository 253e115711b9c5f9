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

func canonicalSystem(system string) string { return cmp.Or(systems[fold(system)], system) }

// canonical gives a code its one spelling, since a daily limit is kept by code.
func (c Code) canonical() Code {
	c.System = canonicalSystem(c.System)
	c.Value = drugcode.Canonical(c.Value)
	return c
}

// HasDrugTable reports whether the site lists its drugs. If it does, a door should give
// Drug every code that the message has, and otherwise only those that may be the formulary's.
func (d *Draft) HasDrugTable() bool { return d.vocabulary.drugs.size > 0 }

// DeclareDrugSystem adds a coding system whose codes are the formulary's own.
func (d *Draft) DeclareDrugSystem(system string) { d.drugSystems = append(d.drugSystems, system) }

// IsDeclared reports whether the site has said that the codes of this one's system are the formulary's own.
func (d *Draft) IsDeclared(code Code) bool {
	isItsSystem := func(system string) bool { return fold(canonicalSystem(system)) == fold(canonicalSystem(code.System)) }
	return code.System != "" && (slices.ContainsFunc(d.drugSystems, isItsSystem) || slices.ContainsFunc(d.vocabulary.tables.DrugSystems, isItsSystem))
}

// UndeclaredDrugSystem refuses a code that may be any drug, since its system is not known to be the formulary's.
func (d *Draft) UndeclaredDrugSystem(where string) {
	d.lack(GapDrug, where, "has a code of a coding system that this hospital has not declared: "+
		"if its codes are the formulary's own, list that system in the vocabulary's drug_systems, and if not, list each code in a vocabulary.drug")
}

// Drug returns the formulary's code for the drug to release, or "" if it can't be told.
func (d *Draft) Drug(where string, codes ...Code) string {
	drug := d.LookUpDrug(where, codes...)
	d.perItem = d.vocabulary.drugs.perItem(drug)
	return drug
}

// IsDrug reports whether the codes name that drug of the formulary. It notes no problem.
func (d *Draft) IsDrug(drug string, codes ...Code) bool {
	trial := &Draft{vocabulary: d.vocabulary, drugSystems: d.drugSystems}
	return trial.LookUpDrug("", codes...) == drug && len(trial.Problems) == 0
}

// LookUpDrug is Drug for a field that is only compared with the drug to release.
func (d *Draft) LookUpDrug(where string, codes ...Code) string {
	if d.HasDrugTable() {
		return d.listedDrug(where, codes)
	}
	return d.spelledDrug(where, codes)
}

const notOneDrug = "must name exactly one drug of the formulary"

// listedDrug goes by the site's table of drugs.
func (d *Draft) listedDrug(where string, codes []Code) string {
	var drugs, unlistedIn []string
	listedIn := map[string]bool{}
	for _, code := range codes {
		code = code.canonical()
		listed := d.vocabulary.drugs.find(code)
		if listed == nil && d.IsDeclared(code) {
			listed = d.vocabulary.drugs.find(Code{Value: code.Value})
		}
		if listed != nil {
			drugs, listedIn[code.System] = append(drugs, listed.ID), true
		} else {
			unlistedIn = append(unlistedIn, code.System)
		}
	}
	switch drugs = slices.Compact(drugs); {
	// A code of another system is harmless, but a second one of the same system is a second drug.
	case len(drugs) == 1 && !slices.ContainsFunc(unlistedIn, func(system string) bool { return listedIn[system] }):
		d.Translated |= GapDrug
		return drugs[0]
	case len(drugs) == 0:
		d.lack(GapDrug, where, "has no code that is in the site's table of drugs: list its coding system and code in a vocabulary.drug")
		return plain.NewDraft().spelledDrug(where, codes)
	}
	d.Refuse(where, notOneDrug)
	return ""
}

// spelledDrug takes a code for the formulary's if it has no system, is an NDC, or is of a declared system.
func (d *Draft) spelledDrug(where string, codes []Code) string {
	hasDeclared, undeclared := slices.ContainsFunc(codes, d.IsDeclared), false
	var drugs []string
	for _, code := range codes {
		switch code = code.canonical(); {
		case hasDeclared && code.System != "" && !d.IsDeclared(code):
			continue // It is another system's name for the drug.
		case code.System == ndc && elevenDigits.MatchString(code.Value):
		case code.System == ndc && numeric.MatchString(code.Value):
			// Ten bare digits could be any of three drugs.
			d.Malformed(where, "must be an NDC of 11 digits, or of 10 with its hyphens")
			return ""
		case code.System != "" && !hasDeclared:
			undeclared = true
		}
		drugs = append(drugs, code.Value)
	}
	drugs = slices.Compact(drugs)
	if undeclared {
		d.UndeclaredDrugSystem(where)
	} else if len(drugs) != 1 {
		d.Refuse(where, notOneDrug)
	}
	if len(drugs) != 1 {
		return ""
	}
	return drugs[0]
}
