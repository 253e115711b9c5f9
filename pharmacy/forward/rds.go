package forward

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// controls has ORC-1 and ORC-5 for each kind of event. Any other is a change of status that a person should look at.
var controls = map[string][2]string{
	pharmacy.Released: {"RE", "CM"},
	pharmacy.Rejected: {"UA", "CA"},
	pharmacy.Failed:   {"OC", "CA"},
}

// maxFields is as many as an ORC has.
const maxFields = 34

func timeOf(t time.Time) er7.Field { return er7.Text(t.UTC().Format("20060102150405.000-0700")) }

// rdsOf returns an RDS^O13 of version 2.5.1. Its amount is 0 unless the event tells of a dose that left.
func rdsOf(event *pharmacy.Event, to site, token string, vocabulary *intake.Vocabulary) []byte {
	at, amount, control := timeOf(event.At), int64(0), controls[event.Kind]
	if event.TellsOfADose() {
		amount, control = event.Quantity, controls[pharmacy.Released]
	}
	idType, authorities := vocabulary.PatientIDKind()
	var authority string
	for _, name := range authorities {
		if !strings.Contains(name, ":") && name != intake.PatientIDs { // Those are FHIR's.
			authority = cmp.Or(authority, name)
		}
	}
	message := er7.Header{
		Application: "unidose", Facility: er7.Text(event.Hospital), ToFacility: er7.Text(to.facility), Security: er7.Text(token),
		Type: "RDS^O13^RDS_O13", ControlID: event.ID,
	}.Start()
	add := func(name string, fields map[int]er7.Field) {
		all := make([]er7.Field, maxFields)
		for number, field := range fields {
			all[number-1] = er7.Field(strings.TrimRight(string(field), "^"))
		}
		message = append(bytes.TrimRight(er7.Append(message, name, all...), "|\r"), '\r')
	}
	if event.Patient != "" { // An incident may be all that is known of an order.
		add("PID", map[int]er7.Field{1: "1", 3: er7.Text(event.Patient, "", "", authority, idType), 5: "^^^^^^U"})
	}
	orc := map[int]er7.Field{1: er7.Text(cmp.Or(control[0], "SC")), 5: er7.Text(control[1]), 9: at, 16: er7.Text(event.Why()), 18: er7.Text(event.Cabinet)}
	note := cmp.Or(to.name(orc, event), event.Note())
	add("ORC", orc)
	add("RXD", map[int]er7.Field{1: "1", 2: er7.Text(cmp.Or(event.Drug, "UNK")), 3: timeOf(event.HappenedAt()), 4: er7.Text(strconv.FormatInt(amount, 10)), 7: er7.Text(event.OrderID)})
	if note != "" {
		add("NTE", map[int]er7.Field{1: "1", 3: er7.Text(note)})
	}
	add("RXR", map[int]er7.Field{1: "UNK^unknown^NULLFL"}) // The message needs a route, and an order has none.
	return er7.Declared(message)
}
