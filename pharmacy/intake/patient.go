package intake

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"larchfield.example/unidose/once"
)

// An Identifier is one of the numbers by which a message knows its patient.
type Identifier struct {
	Value string
	// Type is a code of HL7's table 0203, such as MR for a medical record number.
	Type string
	// Authority has each name that the message gives to whoever assigned it.
	Authority []string
	// Assigner has the names of the place or the body that issued it. They say whose number it
	// is only if no Authority does.
	Assigner []string
}

// PatientIDs is the authority of the id in a FHIR reference such as Patient/p1. A site
// lists it among its authorities if its resources' ids are the hospital's own.
const PatientIDs = "Patient/"

// ownIDTypes are the types that a hospital's own number for a patient may have.
var ownIDTypes = []string{"", "MR", "MRN", "PI", "PT"}

// idTypeNames gives the type that each of these names stands for.
var idTypeNames = map[string]string{
	"mrn": "MR", "medical record number": "MR", "patient internal identifier": "PI", "patient external identifier": "PT",
	"social security number": "SS", "visit number": "VN", "account number": "AN",
}

// national matches the authorities that number a country's people, and not a hospital's.
var national = regexp.MustCompile(`(?i)^(SSA|USSSA|SSN|http://hl7\.org/fhir/sid/.*|(urn:oid:)?2\.16\.840\.1\.113883\.4\.[\d.]+)$`)

func idTypeOf(wording string) string { return cmp.Or(idTypeNames[fold(wording)], wording) }

// CheckIdentifierType refuses an identifier's type unless all its wordings mean the same.
func (d *Draft) CheckIdentifierType(where string, wordings ...string) {
	meant := idTypeOf(cmp.Or(wordings...))
	d.Understand(where, "has an identifier whose type's codes and names are not known to mean the same",
		func(text string) bool { return idTypeOf(text) == meant }, wordings...)
}

// Patient returns the hospital's id for the patient, or "" if it can't be told. It never
// chooses by place in the list. A daily limit is kept by id, so a sender that listed
// the same identifiers in another order would start the patient's day afresh.
func (d *Draft) Patient(where, hospital string, identifiers ...Identifier) string {
	var values []string
	d.PatientAliases = digestsOf(d.vocabulary.alike(identifiers))
	for _, id := range identifiers {
		d.PatientNumbers = append(d.PatientNumbers, id.Value)
		if id.Value == "" || !d.vocabulary.isOwn(id) {
			continue
		}
		// To pass over it could chart the patient under a second id, with a second daily limit.
		if len(d.vocabulary.tables.PatientIDAuthorities) == 0 {
			d.CheckAuthority(where, hospital, id)
		}
		values = append(values, id.Value)
	}
	switch values = slices.Compact(values); len(values) {
	case 1:
		return values[0]
	case 0:
		d.lack(GapPatient, where, "has no identifier of the type and authority by which this hospital knows a patient: see the vocabulary's patient_id_type and patient_id_authorities")
		if d.vocabulary != plain {
			unset := plain.NewDraft()
			if patient := unset.Patient(where, hospital, identifiers...); len(unset.Problems) == 0 {
				return patient
			}
		}
	default:
		if !d.Gaps.Has(GapAuthority) { // That is the cause, and has been noted.
			d.lack(GapPatient, where, "has several identifiers that could be the hospital's own, and the site's vocabulary does not say which")
		}
		d.Gaps |= GapPatient
	}
	return ""
}

// PatientBesides is Patient for a list that may still have the number with which its patient is being linked.
func (d *Draft) PatientBesides(former, where, hospital string, identifiers ...Identifier) string {
	isOther := func(id Identifier) bool { return id.Value != former && d.IsOwn(id) }
	if former != "" && slices.ContainsFunc(identifiers, isOther) {
		identifiers = slices.DeleteFunc(slices.Clone(identifiers), func(id Identifier) bool { return id.Value == former })
	}
	return d.Patient(where, hospital, identifiers...)
}

// IsOwn reports whether a number is of the kind by which the hospital knows a patient.
func (d *Draft) IsOwn(id Identifier) bool { return id.Value != "" && d.vocabulary.isOwn(id) }

// PossiblePatients returns the numbers to which a cancellation's order is held. Those are the hospital's own. For want
// of any, they are all whose type could be, whoever assigned them. It is then enough that the order has one of the aliases.
func (d *Draft) PossiblePatients(identifiers ...Identifier) (numbers, aliases []string) {
	held := slices.DeleteFunc(slices.Clone(identifiers), func(id Identifier) bool { return id.Value == "" || !d.vocabulary.isOwn(id) })
	if len(held) == 0 {
		held = d.vocabulary.alike(identifiers)
		aliases = digestsOf(held)
	}
	for _, id := range held {
		numbers = append(numbers, id.Value)
	}
	return slices.Compact(slices.Sorted(slices.Values(numbers))), aliases
}

// alike returns those that are not the hospital's own, though their type could be.
func (v *Vocabulary) alike(identifiers []Identifier) (alike []Identifier) {
	for _, id := range identifiers {
		switch {
		case id.Value == "", v.isOwn(id):
		case plain.isOwn(id), id.Type != "" && id.Type == v.tables.PatientIDType:
			alike = append(alike, id)
		}
	}
	return alike
}

// maxPatientAliases bounds what an order keeps. Any more are overlooked.
const maxPatientAliases = 8

func digestsOf(identifiers []Identifier) (digests []string) {
	for _, id := range identifiers[:min(len(identifiers), maxPatientAliases)] {
		value := id.Value
		if slices.Contains(id.Authority, PatientIDs) {
			value, _, _ = strings.Cut(value, "/_history/") // Each version is of the same patient.
		}
		digests = append(digests, Digest(value, id.Type, Digest(id.Authority...), Digest(id.Assigner...)))
	}
	return digests
}

// CheckAuthority refuses an identifier that says whose number it is, unless that is the
// hospital or one of its vocabulary's authorities. Elsewhere the number is somebody else's.
func (d *Draft) CheckAuthority(where, hospital string, id Identifier) {
	names := id.Authority
	if cmp.Or(names...) == "" {
		names = id.Assigner
	}
	ours := cmp.Or(names...) == "" || slices.ContainsFunc(names, func(name string) bool {
		return name != "" && (name == hospital || name == PatientIDs || slices.Contains(d.vocabulary.tables.PatientIDAuthorities, name))
	})
	if !ours {
		d.lack(GapAuthority, where, "has an identifier that another authority than the hospital assigned: if it is the hospital's own, list that authority in the vocabulary's patient_id_authorities")
	}
}

// OwnsPatientIDs reports whether the id in a FHIR reference is the hospital's number for the patient.
func (v *Vocabulary) OwnsPatientIDs() bool {
	return v.isOwn(Identifier{Authority: []string{PatientIDs}})
}

// PatientIDKind returns the type and the authorities of the hospital's own numbers. Either may be empty.
func (v *Vocabulary) PatientIDKind() (idType string, authorities []string) {
	return v.tables.PatientIDType, v.tables.PatientIDAuthorities
}

func (v *Vocabulary) isOwn(id Identifier) bool {
	wantType, authorities := v.tables.PatientIDType, v.tables.PatientIDAuthorities
	if len(authorities) > 0 {
		if !slices.ContainsFunc(id.Authority, func(name string) bool { return name != "" && slices.Contains(authorities, name) }) {
			return false
		}
		if id.Type == "" { // FHIR's senders seldom give a type beside the system.
			return true
		}
	}
	if wantType != "" {
		return strings.EqualFold(id.Type, wantType)
	}
	return among(ownIDTypes, idTypeOf(id.Type)) && (id.Type != "" || !slices.ContainsFunc(id.Authority, national.MatchString))
}

// Cabinet returns the cabinet that serves a ward, or "" if it can't be told. A cabinet's
// own id stands for itself.
func (d *Draft) Cabinet(where, ward string) string {
	wards := d.vocabulary.tables.Wards
	if cabinet, listed := wards[ward]; listed {
		d.Translated |= GapCabinet
		return cabinet
	}
	if len(wards) > 0 && !d.vocabulary.cabinets[ward] {
		d.lack(GapCabinet, where, "is not in the site's table of wards")
		if once.CheckName("", ward) != nil { // A ward's name may be any text, so that is no second problem.
			return ""
		}
	}
	return ward
}
