// Package settings is the pharmacy's own part of unidose.toml.
package settings

import (
	_ "embed"
	"errors"
	"fmt"
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/intake"
)

const (
	// MLLP is the key of the address at which a replica takes HL7 v2 messages.
	MLLP = "mllp"
	// Stock is the key of the units that each bin of a stand-in cabinet starts with.
	Stock = "stock"
	// MaxLateness is how long a dose with no end of its own stays due. No file changes it.
	MaxLateness = intake.MaxLateness
	// MinPeriod is how long a dose that ends when it starts stays due. No file changes it.
	MinPeriod = intake.MinPeriod
	// MaxCourse and MaxEarly bound a prescription's terms. No file changes them.
	MaxCourse, MaxEarly = intake.MaxCourse, intake.MaxEarly
)

//go:embed settings.toml.tmpl
var template string

// Config is all that the pharmacy adds to the file.
var Config = once.Config{
	Sections: Sections,
	Ports:    []once.Port{{Key: MLLP, Help: "where HL7 v2 senders reach it, over TLS"}},
	Standin:  []once.StandinSetting{{Key: Stock, Default: 100_000, System: "cabinet", Help: "the units that each bin starts with"}},
}

// Sections declares the pharmacy's tables.
var Sections = &once.Sections[Tables]{Check: (*Tables).check, Template: template, Agreed: (*Tables).Namings}

// Tables say how to read the orders that come as FHIR and as HL7.
type Tables struct {
	FHIR         FHIR            `toml:"fhir"`
	Sites        []Site          `toml:"hl7_site"`
	Vocabularies []intake.Tables `toml:"vocabulary"`
}

// FHIR holds the settings of the FHIR front door.
type FHIR struct {
	// DrugSystem, if set, is the formulary's code system at every hospital. A coding with no system,
	// or an NDC, is then passed over like any other that a vocabulary does not declare.
	DrugSystem string `toml:"drug_system"`
	// RequireAuthoredOn has no effect, since every order needs a date. Older files have the key.
	RequireAuthoredOn bool `toml:"require_authored_on"`
}

func (t *Tables) check() error {
	var found problems
	for i, site := range t.Sites {
		site.check(&found)
		again := slices.ContainsFunc(t.Sites[:i], func(earlier Site) bool { return earlier.Name() == site.Name() })
		found.require(!again, "hl7_site.facility: %q is already used by another hl7_site", site.Facility)
	}
	_, err := intake.Compile(t.Vocabularies)
	return errors.Join(append(found, err)...)
}

// problems are gathered so that one run reports them all.
type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}
