package forward

import (
	"cmp"
	"slices"
	"strings"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

// The fields of ORC that have the placer's number and the filler's.
const placerField, fillerField = 2, 3

// A site is how a hospital's own HL7 messages name it and its orders.
type site struct {
	facility string
	orderID  er7.Path
}

func siteOf(hospital string, sites []settings.Site) site {
	find := func(fits func(settings.Site) bool) *settings.Site {
		if i := slices.IndexFunc(sites, fits); i >= 0 {
			return &sites[i]
		}
		return nil
	}
	own := find(func(s settings.Site) bool { return s.Hospital == hospital && s.Name() != settings.AnyFacility })
	read := cmp.Or(own,
		find(func(s settings.Site) bool { return s.Hospital == "" && s.Name() == hospital }),
		find(func(s settings.Site) bool {
			return s.Name() == settings.AnyFacility && cmp.Or(s.Hospital, hospital) == hospital
		}),
		&settings.Site{})
	found := site{facility: hospital}
	if own != nil {
		found.facility = own.Name()
	}
	found.orderID, _ = er7.ParsePath(slices.Concat(read.Fields["order_id"], settings.UsualFields()["order_id"])[0]) // The settings are checked.
	return found
}

// name adds an event's numbers to the fields of its ORC. In any other field than its sender's, a number would be another order's.
// It returns a note of what has no field.
func (s site) name(orc map[int]er7.Field, event *pharmacy.Event) (note string) {
	field := 0
	if s.orderID.Segment == "ORC" && s.orderID.Field <= maxFields && orc[s.orderID.Field] == "" {
		field = s.orderID.Field
		parts := append(make([]string, s.orderID.Component-1), event.OrderID)
		if len(parts) == 1 && !event.HasFHIRSystem() {
			parts = append(parts, strings.Split(event.Namespace, "^")...)
		}
		orc[field] = er7.Text(parts...)
	}
	if orc[8] = er7.Text(event.Course()); field == fillerField {
		orc[8] = er7.Text("", event.Course())
	}
	switch {
	case event.Override == "":
	case field == placerField:
		orc[fillerField] = er7.Text(event.Override)
	default:
		note = "override " + event.Override
	}
	return note
}
