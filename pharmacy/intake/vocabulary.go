package intake

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A zone must load on a machine that has no zone files.
	"unicode"
	"unicode/utf8"
)

// AnyHospital stands for the hospitals that have no vocabulary of their own.
const AnyHospital = "*"

// Placer and Filler are the types of an order's numbers, in HL7's table 0203.
const Placer, Filler = "PLAC", "FILL"

// Only is the fhir_order_id of a hospital whose requests have one identifier, which is its HL7 sites' id whatever field that is in.
const Only = "ONLY"

// Tables is one [[vocabulary]] of unidose.toml: what some hospitals call their
// patients, wards, drugs and units, in HL7 and in FHIR alike.
type Tables struct {
	Hospitals []string `toml:"hospitals"`
	// FHIROrderID chooses the identifier that is a FHIR request's id: Placer, Filler, Only or a system. If it is empty, a request has only one.
	FHIROrderID string `toml:"fhir_order_id,omitempty"`
	// PatientIDType and PatientIDAuthorities choose among a patient's identifiers.
	PatientIDType        string   `toml:"patient_id_type,omitempty"`
	PatientIDAuthorities []string `toml:"patient_id_authorities,omitempty"`
	// TimeZone, such as "Europe/London", is that of a FHIR date, and of an HL7 time with no offset whose site has no zone.
	TimeZone string `toml:"time_zone,omitempty"`
	// DrugSystems are the coding systems whose codes are the formulary's own.
	DrugSystems []string `toml:"drug_systems,omitempty"`
	// Units are further units that count a bin's items, such as VIAL.
	Units []string `toml:"units,omitempty"`
	// Once has further timing codes, and their names, that mean a single dose.
	Once []string `toml:"once,omitempty"`
	// Profile says that the hospital's orders are prescriptions, which release nothing. Each dose then names one.
	Profile bool `toml:"profile,omitempty"`
	// Schedules has the timing codes, and their names, that a prescription may have.
	Schedules map[string]Schedule `toml:"schedules,omitempty"`
	// HarmlessPhrases are further texts, each of which may be the whole of an instruction or a note.
	HarmlessPhrases []string `toml:"harmless_phrases,omitempty"`
	// IgnoreInstructions and IgnoreNotes are the site's word that its senders never put
	// in that free text anything about the dose that the coded fields lack.
	//
	// Each lets in orders whose text is not listed as harmless, a gain that was not measured. They are
	// off because ignoring the text releases a dose that says "hold if systolic under 100". Turn one
	// on only if that word is true of every sender, and HarmlessPhrases can't list their texts. See
	// journal/intake.md.
	IgnoreInstructions bool `toml:"ignore_instructions,omitempty"`
	IgnoreNotes        bool `toml:"ignore_notes,omitempty"`
	// Wards gives the cabinet of each ward. If there are any, no other is accepted.
	Wards map[string]string `toml:"wards,omitempty"`
	// Drugs, if there are any, are the only ones accepted.
	Drugs []Drug `toml:"drug,omitempty"`
}

// Drug is one drug of the formulary.
type Drug struct {
	// ID is the formulary's code for it.
	ID string `toml:"id"`
	// Codes are what messages call it, each as SYSTEM|CODE.
	Codes []string `toml:"codes,omitempty"`
	// PerItem is how much of each unit one item in the bin is: "500" for mg, or "1/10"
	// for a box of ten. If there are any, no other unit counts this drug.
	PerItem map[string]string `toml:"per_item,omitempty"`
}

// Vocabulary is Tables, made quick to look things up in.
type Vocabulary struct {
	tables Tables
	drugs  drugTable
	// phrases has the site's harmless texts, as words leaves them.
	phrases []string
	// cabinets has those that some ward is served by.
	cabinets map[string]bool
	spacings map[string]spacing
	zone     *time.Location
}

// Zone returns the hospital's time zone, or nil if it is not set.
func (v *Vocabulary) Zone() *time.Location { return v.zone }

// WithoutZone returns the vocabulary as it was before its time_zone was set.
func (v *Vocabulary) WithoutZone() *Vocabulary {
	earlier := *v
	earlier.zone = nil
	return &earlier
}

// LoadZone returns the zone that a setting names, or nil if that is empty.
func LoadZone(name string) (*time.Location, error) {
	if name == "" {
		return nil, nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil || zone == time.Local { // Local could differ between replicas, and a resend would be another order.
		return nil, fmt.Errorf("time_zone: %q is not a zone such as Europe/London", name)
	}
	return zone, nil
}

// Vocabularies has one for each hospital that is named in the configuration.
type Vocabularies map[string]*Vocabulary

// plain is the vocabulary of a hospital with no configuration.
var plain = &Vocabulary{}

// Of returns a hospital's vocabulary.
func (all Vocabularies) Of(hospital string) *Vocabulary {
	return cmp.Or(all[hospital], all[AnyHospital], plain)
}

// A complaint notes one mistake in the tables.
type complaint func(format string, args ...any)

// Compile reports every entry of the tables that is malformed or ambiguous. A hospital has all the tables that name it.
func Compile(settings []Tables) (Vocabularies, error) {
	var problems []error
	said := map[string]bool{}
	complain := func(format string, args ...any) {
		if problem := fmt.Errorf("vocabulary."+format, args...); !said[problem.Error()] { // Many hospitals may have one mistake.
			problems, said[problem.Error()] = append(problems, problem), true
		}
	}
	all, drugs := Vocabularies{}, newCatalog()
	for _, tables := range settings {
		v := compile(tables, drugs, complain)
		joined, named := map[*Vocabulary]*Vocabulary{nil: v}, map[string]bool{}
		for _, hospital := range tables.Hospitals {
			if named[hospital] {
				complain("hospitals: %q is named twice", hospital)
				continue
			}
			earlier := all[hospital]
			if joined[earlier] == nil {
				joined[earlier] = earlier.with(v, func(format string, args ...any) {
					complain("hospitals: %q is named twice, and its tables disagree: %s", hospital, fmt.Sprintf(format, args...))
				})
			}
			all[hospital], named[hospital] = joined[earlier], true
		}
	}
	return all, errors.Join(problems...)
}

func compile(tables Tables, drugs *catalog, complain complaint) *Vocabulary {
	v := &Vocabulary{tables: tables, drugs: drugs.tableOf(tables.Drugs, complain), cabinets: map[string]bool{}, spacings: spacingsOf(tables, complain)}
	if len(tables.Hospitals) == 0 {
		complain("hospitals: is missing; %q stands for any", AnyHospital)
	}
	tables.checkNames(complain)
	if key := tables.FHIROrderID; !slices.Contains([]string{"", Placer, Filler, Only}, key) && !strings.Contains(key, ":") {
		complain("fhir_order_id: %q is not PLAC, FILL, ONLY or the URI of an identifier system", key)
	}
	var err error
	if v.zone, err = LoadZone(tables.TimeZone); err != nil {
		complain("%v", err)
	}
	for _, unit := range tables.Units {
		if isMeasure(unit) {
			complain("units: %q measures and does not count; give it in a drug's per_item", unit)
		}
	}
	for _, text := range tables.HarmlessPhrases {
		v.phrases = append(v.phrases, strings.Join(words(text), " "))
	}
	for _, cabinet := range tables.Wards {
		v.cabinets[cabinet] = true
	}
	return v
}

// with returns a vocabulary that has all that either has. Neither overrules the other.
func (v *Vocabulary) with(other *Vocabulary, complain complaint) *Vocabulary {
	one := func(key, a, b string) string {
		if a != "" && b != "" && a != b {
			complain("%s is %q and %q", key, a, b)
		}
		return cmp.Or(a, b)
	}
	a, b := v.tables, other.tables
	both := &Vocabulary{
		tables: Tables{
			FHIROrderID: one("fhir_order_id", a.FHIROrderID, b.FHIROrderID), TimeZone: one("time_zone", a.TimeZone, b.TimeZone),
			PatientIDType: one("patient_id_type", a.PatientIDType, b.PatientIDType), PatientIDAuthorities: slices.Concat(a.PatientIDAuthorities, b.PatientIDAuthorities),
			DrugSystems: slices.Concat(a.DrugSystems, b.DrugSystems), Units: slices.Concat(a.Units, b.Units), Once: slices.Concat(a.Once, b.Once),
			IgnoreInstructions: a.IgnoreInstructions || b.IgnoreInstructions, IgnoreNotes: a.IgnoreNotes || b.IgnoreNotes, Wards: map[string]string{},
			Profile: a.Profile || b.Profile,
		},
		drugs: v.drugs.with(other.drugs, complain), phrases: slices.Concat(v.phrases, other.phrases), zone: cmp.Or(v.zone, other.zone), cabinets: map[string]bool{},
		spacings: maps.Clone(v.spacings),
	}
	for name, s := range other.spacings {
		addSpacing(both.spacings, name, s, complain)
	}
	for _, wards := range []map[string]string{a.Wards, b.Wards} {
		for ward, cabinet := range wards {
			both.tables.Wards[ward], both.cabinets[cabinet] = one("wards."+ward, both.tables.Wards[ward], cabinet), true
		}
	}
	return both
}

func fold(text string) string { return strings.ToLower(strings.TrimSpace(text)) }

// among ignores case, which senders choose freely for units and timing codes.
func among(list []string, text string) bool {
	text = strings.TrimSpace(text)
	return slices.ContainsFunc(list, func(listed string) bool { return foldAlike(strings.TrimSpace(listed), text) })
}

// foldAlike compares as strings.ToLower would leave them. strings.EqualFold differs for a few letters, such as a long s.
func foldAlike(a, b string) bool {
	for a != "" && b != "" {
		x, inA := utf8.DecodeRuneInString(a)
		y, inB := utf8.DecodeRuneInString(b)
		if x != y && unicode.ToLower(x) != unicode.ToLower(y) {
			return false
		}
		a, b = a[inA:], b[inB:]
	}
	return a == b
}
