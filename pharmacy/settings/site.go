package settings

import (
	"slices"
	"strings"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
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
	// ProcessingID is P unless set. A site with any other is a test feed, whose messages are all refused.
	ProcessingID string `toml:"processing_id"`
	// OrderControls are the values of ORC-1 that ask for a dose: NW unless set.
	OrderControls []string `toml:"order_controls"`
	// OrderStatuses are the values of ORC-5, besides IP and SC, that an order to release may have.
	OrderStatuses []string `toml:"order_statuses"`
	// RequireOrderedAt has no effect, since every order needs a date. Older files have the key.
	RequireOrderedAt bool `toml:"require_ordered_at"`
	// ReadsOutcomes is the site's word that it reads each order's record, or learns in some
	// other way that an order was rejected. Its messages may then ask for no ACK that says so.
	//
	// That lets in a sender whose MSH-16 is NE, SU or empty, a gain that was not measured. It is off
	// because such a sender gets only a CA for a rejected order. Turn it on only if the site's word is
	// true. See "The doors passed over parts of the fields that they read" in journal/bugs.md.
	ReadsOutcomes bool `toml:"reads_outcomes"`
	// Fields has the paths of those fields of an order that are not in the usual place.
	Fields map[string][]string `toml:"fields"`
}

// Name returns Facility as a message's MSH-4 is read, with no space around it.
func (s Site) Name() string { return strings.TrimSpace(s.Facility) }

// UsualFields returns where each field of an order is, unless a Site says otherwise.
func UsualFields() map[string][]string {
	return map[string][]string{
		"hospital":   {"MSH-4"},
		"order_id":   {"ORC-2"},
		"patient":    {"PID-3"},
		"cabinet":    {"PV1-3"},
		"drug":       {"RXE-2", "RXO-1"},
		"quantity":   {"RXE-10", "RXO-11"},
		"unit":       {}, // The standard amounts have theirs. This is for a quantity that is elsewhere.
		"ordered_at": {"ORC-9", "ORC-15"},
		"as_of":      {"ORC-9"},
	}
}

// RenewedFields are those of MSH that a resend may change: its time, token and control id.
var RenewedFields = []int{7, 8, 10}

var (
	// newOrderControls are the codes of HL7's table 0119 that can stand for a new order.
	// Every other changes, stops or asks after one, and must never release a dose.
	newOrderControls = []string{"NW", "RE", "OK", "SN", "CH"}
	// stoppedStatuses are the codes of table 0038 for an order that is not to be filled now.
	stoppedStatuses = []string{"A", "CA", "CM", "DC", "ER", "HD", "RP"}
)

// MayAskForADose reports whether any site could list that ORC-1 and that ORC-5.
func MayAskForADose(control, status string) bool {
	return slices.Contains(newOrderControls, control) && !slices.Contains(stoppedStatuses, status)
}

func (s Site) check(v *problems) {
	at := "hl7_site " + s.Facility + ": "
	v.require(s.Name() != "", "hl7_site.facility: is missing; %q stands for any", AnyFacility)
	v.require(!strings.Contains(s.Facility, "^"), "%sfacility: is matched with the first component of MSH-4 alone, so leave out the ^ and what follows", at)
	if s.Hospital != "" {
		err := once.CheckName("hospital", s.Hospital)
		v.require(err == nil, "%s%v", at, err)
	} else if s.Name() != AnyFacility && slices.Equal(s.naming().HospitalPaths, UsualFields()["hospital"]) {
		v.require(once.CheckName("", s.Name()) == nil, "%shospital: is required, since the facility can't be a hospital's id", at)
	}
	_, err := intake.LoadZone(s.TimeZone)
	v.require(err == nil, "%s%v", at, err)
	v.require(slices.Contains([]string{"", "P", "T", "D"}, s.ProcessingID), "%sprocessing_id: %q is not P, T or D", at, s.ProcessingID)
	for _, control := range s.OrderControls {
		v.require(slices.Contains(newOrderControls, control), "%sorder_controls: %q is not one of %v", at, control, newOrderControls)
	}
	for _, status := range s.OrderStatuses {
		v.require(!slices.Contains(stoppedStatuses, status), "%sorder_statuses: %q is that of an order that must release nothing", at, status)
	}
	for field, paths := range s.Fields {
		v.require(UsualFields()[field] != nil, "%sfields: an order has no %s", at, field)
		v.require(len(paths) > 0 || field == "ordered_at" || field == "unit", "%sfields.%s: needs a path", at, field)
		v.require(field != "order_id" || len(paths) < 2,
			"%sfields.order_id: give one field, which every order and every cancellation has, since an order with two ids could leave twice", at)
		for _, path := range paths {
			parsed, err := er7.ParsePath(path)
			v.require(err == nil, "%sfields.%s: %v", at, field, err)
			if field == "order_id" && parsed.Segment == "MSH" {
				v.require(!slices.Contains(RenewedFields, parsed.Field),
					"%sfields.order_id: %s names a message, so a resend would be a second dose, and a cancellation would miss its order: choose a field such as ORC-2", at, path)
			}
		}
	}
}
