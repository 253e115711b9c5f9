package config

import (
	"slices"
	"time"
	_ "time/tzdata" // A site's zone must load on a machine that has no zone files.

	"unidose/internal/er7"
)

// AnyFacility is the Facility of the Site for senders that have none of their own.
const AnyFacility = "*"

// Site says how to read the HL7 messages of one sending facility.
type Site struct {
	// Facility is matched against MSH-4.
	Facility string `toml:"facility"`
	// Hospital, if set, is the hospital of every order, whatever Fields says.
	Hospital string `toml:"hospital"`
	// TimeZone is that of a time with no offset, such as "Europe/London".
	TimeZone string `toml:"time_zone"`
	// ProcessingID is the only MSH-11 that is accepted: P unless set.
	ProcessingID string `toml:"processing_id"`
	// Fields has the paths of those fields of an order that are not in the usual place.
	Fields map[string][]string `toml:"fields"`
}

// UsualFields returns where each field of an order is, unless a Site says otherwise.
func UsualFields() map[string][]string {
	return map[string][]string{
		"hospital":   {"MSH-4"},
		"order_id":   {"ORC-2"},
		"patient":    {"PID-3"},
		"cabinet":    {"PV1-3"},
		"drug":       {"RXE-2", "RXO-1"},
		"quantity":   {"RXE-10", "RXO-11"},
		"ordered_at": {"ORC-9", "ORC-15"},
	}
}

func (v *validator) site(s Site) {
	at := "hl7_site " + s.Facility + ": "
	v.require(s.Facility != "", "hl7_site.facility: is missing; %q stands for any", AnyFacility)
	v.unique("hl7_site.facility", "facility", s.Facility)
	_, err := time.LoadLocation(s.TimeZone)
	// Local could differ between replicas, and a resend would be another order.
	v.require(err == nil && s.TimeZone != "Local", "%stime_zone: %q is not a zone such as Europe/London", at, s.TimeZone)
	v.require(slices.Contains([]string{"", "P", "T", "D"}, s.ProcessingID), "%sprocessing_id: %q is not P, T or D", at, s.ProcessingID)
	for field, paths := range s.Fields {
		v.require(UsualFields()[field] != nil, "%sfields: an order has no %s", at, field)
		v.require(len(paths) > 0 || field == "ordered_at", "%sfields.%s: needs a path", at, field)
		for _, path := range paths {
			_, err := er7.ParsePath(path)
			v.require(err == nil, "%sfields.%s: %v", at, field, err)
		}
	}
}
