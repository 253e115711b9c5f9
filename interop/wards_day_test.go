//go:build interop

package interop

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// A deed is one message of a ward's day, in no door's words.
type deed struct {
	// what is prescribe, change, hold, resume, stop or take.
	what, prescription string
	// dose is the id of one that is taken, and reason why it must be rejected.
	dose, reason string
	quantity     int
}

// The course is every six hours, prn is as needed and four hours apart, and once is a single dose.
var wardsDay = []deed{
	{what: "prescribe", prescription: "course", quantity: 1},
	{what: "prescribe", prescription: "prn", quantity: 2},
	{what: "take", prescription: "prn", dose: "needed", quantity: 1},
	{what: "take", prescription: "prn", dose: "again", quantity: 1, reason: "too_soon"},
	{what: "hold", prescription: "course", quantity: 1},
	{what: "take", prescription: "course", dose: "held", quantity: 1, reason: "not_prescribed"},
	{what: "resume", prescription: "course", quantity: 1},
	{what: "take", prescription: "course", dose: "large", quantity: 2, reason: "not_prescribed"},
	{what: "change", prescription: "course", quantity: 2},
	{what: "take", prescription: "course", dose: "due", quantity: 2},
	{what: "prescribe", prescription: "once", quantity: 1},
	{what: "take", prescription: "once", dose: "only", quantity: 1},
	{what: "take", prescription: "once", dose: "second", quantity: 1, reason: "course_complete"},
	{what: "stop", prescription: "prn", quantity: 2},
	{what: "take", prescription: "prn", dose: "stopped", quantity: 1, reason: "not_prescribed"},
}

func (d deed) drug() string {
	return map[string]string{"course": "d0004", "prn": "d0003", "once": "d0005"}[d.prescription]
}

// Each door has a patient of its own, whose name begins the ids.

func (d deed) inHL7(token string, at time.Time) (message, answer string) {
	message = fmt.Sprintf("MSH|^~\\&|cpoe|%s|unidose||%s|%s|RDE^O11^RDE_O11|1|P|2.5.1\rPID|1||hl7\rPV1|1|I|c1\r", fhirHospital, hl7Time(at), token)
	if d.what == "take" {
		message += fmt.Sprintf("ORC|CH|hl7-%s||||||hl7-%s|%s|n17\rRXE||%s||||||||%d\r", d.dose, d.prescription, hl7Time(at), d.drug(), d.quantity)
		return message, map[bool]string{true: "AA", false: "AE"}[d.reason == ""]
	}
	control := map[string]string{"prescribe": "NW", "change": "XO", "hold": "HD", "resume": "RL", "stop": "DC"}[d.what]
	timing := map[string]string{"course": "Q6H||||||R", "prn": "Q4H||||||PRN", "once": "ONCE"}[d.prescription]
	return message + fmt.Sprintf("ORC|%s|hl7-%s|||||||%s\rRXE||%s|%d||TAB\rTQ1|1||%s\rRXR|PO\r", control, d.prescription, hl7Time(at), d.drug(), d.quantity, timing), "AA"
}

func (d deed) inFHIR(_ string, at time.Time) (message, answer string) {
	resource := medicationRequest(history.Request{
		OrderID: "fhir-" + cmp.Or(d.dose, d.prescription), Patient: "fhir", Cabinet: "c1", Drug: d.drug(), Quantity: 2, OrderedAt: at.Format(time.RFC3339),
	})
	resource["dispenseRequest"].(object)["quantity"] = object{"value": d.quantity}
	if answer = "201"; d.what == "take" {
		resource["intent"], resource["basedOn"] = "instance-order", []object{{"reference": "MedicationRequest/fhir-" + d.prescription}}
		resource["performer"] = object{"reference": "Practitioner/n17"}
		if d.reason != "" {
			answer = "422"
		}
	} else {
		resource["meta"] = object{"lastUpdated": at.Format(time.RFC3339)}
		resource["status"] = cmp.Or(map[string]string{"hold": "on-hold", "stop": "stopped"}[d.what], "active")
		resource["dosageInstruction"] = []object{{"timing": object{"repeat": object{"frequency": 1, "period": 6, "periodUnit": "h"}}}}
		if d.prescription == "prn" {
			resource["dosageInstruction"] = []object{{"asNeededBoolean": true}}
			resource["dispenseRequest"].(object)["dispenseInterval"] = object{"value": 4, "system": "http://unitsofmeasure.org", "code": "h"}
		}
		if d.prescription == "once" {
			resource["dosageInstruction"] = []object{{"timing": object{"repeat": object{"count": 1}}}}
		}
		if d.what != "prescribe" {
			resource["id"], answer = "fhir-"+d.prescription, "200"
		}
	}
	text, _ := json.Marshal(resource)
	return string(text), answer
}

type notice struct{ message, answer string }

// noticesOf has an admission, a removal, a merge and a discharge. Only HL7 can tell of a return or of waste.
func noticesOf(door, token string, at time.Time) []notice {
	if door == "hl7" {
		message := func(kind, segments string) notice {
			return notice{fmt.Sprintf("MSH|^~\\&|adt|%s|unidose||%s|%s|%s|1|P|2.5.1\r%s\r", fhirHospital, hl7Time(at), token, kind, segments), "AA"}
		}
		event := "EVN||" + hl7Time(at) + "\rPID|1||hl7\r"
		moved := func(id, code, order, drug, witness string) notice {
			return message("OMS^O05^OMS_O05", fmt.Sprintf("PID|1||hl7\rPV1|1|I|c1\rORC|NW|%s|hl7-%s||||||%s\rRQD|1|%s|||1\rZPM|%s|SYS|c1|2|5|%[4]s||||1|n17|%[6]s", order, id, hl7Time(at), drug, code, witness))
		}
		return []notice{
			message("ADT^A01^ADT_A01", event+"PV1|1|I|c1"), moved("vend", "V", "", "d0013", ""),
			moved("back", "R", "hl7-due", "d0004", ""), moved("spilt", "W", "hl7-needed", "d0003", "n18"),
			message("ADT^A40^ADT_A39", event+"MRG|hl7-newborn"), message("ADT^A03^ADT_A03", event+"PV1|1|I|c1||||||||||||||||v1"),
		}
	}
	resource := func(answer string, members object) notice {
		text, _ := json.Marshal(members)
		return notice{string(text), answer}
	}
	subject, when := object{"reference": "Patient/fhir"}, at.Format(time.RFC3339)
	stay := func(status string) notice {
		return resource("200", object{"resourceType": "Encounter", "id": "v1", "status": status, "class": object{"code": "IMP"}, "subject": subject, "period": object{"end": when}})
	}
	return []notice{
		stay("in-progress"),
		resource("201", object{
			"resourceType": "MedicationDispense", "identifier": []object{{"value": "fhir-vend"}}, "status": "completed", "subject": subject, "whenHandedOver": when,
			"medicationCodeableConcept": object{"coding": []object{{"code": "d0013"}}}, "quantity": object{"value": 1}, "location": object{"reference": "Location/c1"},
		}),
		resource("200", object{"resourceType": "Patient", "id": "fhir-newborn", "link": []object{{"type": "replaced-by", "other": subject}}}),
		stay("finished"),
	}
}

func TestAWardsDayRunsThroughHAPIsClients(t *testing.T) {
	s := startCell(t, slackTiming, func(d *config.Deployment) {
		d.Sections.(*settings.Tables).Vocabularies = []intake.Tables{{
			Hospitals: []string{fhirHospital}, Profile: true,
			Schedules: map[string]intake.Schedule{"Q6H": {Every: "6h", Early: "2h"}, "Q4H": {Every: "4h", Early: "1h"}},
		}}
	})
	leader, morning := s.leader(t), time.Now().Add(-time.Hour)
	args := []string{"--class-path", tools + "/jars/*", "testdata/PlaceAndCancel.java", s.caFile, s.token, fhirBase(leader), leader.Ports[settings.MLLP]}
	doors := map[string]func(deed, string, time.Time) (string, string){"hl7": deed.inHL7, "fhir": deed.inFHIR}
	var want []string
	for door, word := range doors {
		for round := range 2 { // The second is a queue that is replayed, and changes nothing.
			for i, deed := range wardsDay {
				message, answer := word(deed, s.token, morning.Add(time.Duration(i)*time.Minute))
				if round > 0 && answer == "201" {
					answer = "200"
				}
				args, want = append(args, message), append(want, answer)
			}
			for _, news := range noticesOf(door, s.token, morning.Add(time.Hour)) { // No return comes off a dose that left after it.
				if round > 0 && news.answer == "201" {
					news.answer = "200"
				}
				args, want = append(args, news.message), append(want, news.answer)
			}
		}
	}
	if got := strings.Fields(run(t, "java", args...)); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("HAPI got %s, want %s", got, want)
	}

	events, err := s.client.Events(patient(t), fhirHospital, client.EventQuery{})
	must(t, err)
	told := map[string]string{}
	for _, event := range events.Events {
		told[event.OrderID] += string(event.Kind)
	}
	shown := s.forwardedToFHIR(t, len(events.Events))
	for _, event := range events.Events {
		kind := event.Kind
		if event.Movement != nil {
			kind = string(event.Movement.Kind)
		}
		status := map[string]string{"released": "completed", "rejected": "declined", "taken": "completed", "returned": "unknown", "wasted": "unknown"}[kind]
		if text := string(shown[event.ID]); !strings.Contains(text, event.OrderID) || !strings.Contains(text, `"status":"`+status+`"`) {
			t.Errorf("%+v was forwarded as %s", event, text)
		}
	}
	dispenses := strings.Split(s.forwardedToHL7(t, events.Events), "\n")
	for i, event := range events.Events {
		control, amount := map[string]string{"rejected": "UA", "movement": "SC"}[event.Kind], 0
		if event.Kind == "released" || event.Movement != nil && event.Movement.Kind == "taken" {
			control, amount = "RE", event.Quantity
		}
		if want := fmt.Sprint(strings.ReplaceAll(event.OrderID, "~", `\R\`), " ", control, " ", event.Patient, " ", event.Drug, " ", amount); dispenses[i] != want {
			t.Errorf("HAPI read %s, want %s", dispenses[i], want)
		}
	}
	for door := range doors {
		for _, deed := range wardsDay {
			if id := door + "-" + deed.dose; deed.what == "take" {
				record, err := s.client.Get(patient(t), fhirHospital, id)
				event := map[bool]string{true: "released", false: "rejected"}[deed.reason == ""]
				if record.Reason != deed.reason || record.Prescription != door+"-"+deed.prescription || record.By != "n17" || told[id] != event {
					t.Errorf("%s is %+v (%v), and the EHR was told %q", id, record, err, told[id])
				}
			}
		}
		for id, want := range map[string]string{"course": "stopped 2 21600 7200 1", "prn": "stopped 2 14400 0 " + map[string]string{"hl7": "0", "fhir": "1"}[door]} {
			p, err := s.client.Prescription(patient(t), fhirHospital, door+"-"+id)
			if got := fmt.Sprint(p.Status, " ", p.Quantity, p.EveryS, p.EarlyS, p.Doses); got != want {
				t.Errorf("%s-%s is %s (%v), want %s", door, id, got, err, want)
			}
		}
		doses, err := s.client.Doses(patient(t), fhirHospital, door+"-newborn")
		var left []string
		for _, dose := range doses.Doses {
			left = append(left, fmt.Sprint(strings.TrimPrefix(dose.OrderID, door+"-"), ":", dose.Quantity))
		}
		want := map[string]string{"hl7": "[due:1 only:1 vend~m:1]", "fhir": "[due:2 needed:1 only:1 vend~m:1]"}[door]
		if slices.Sort(left); fmt.Sprint(left) != want || told[door+"-vend~m"] != "movement" {
			t.Errorf("%s's doses are %v (%v), want %s, and the EHR was told %v", door, left, err, want, told)
		}
		for _, path := range []string{"MedicationDispense/escaped.%s-vend.tm", "MedicationRequest/%s-course", "MedicationRequest/%s-prn", "MedicationRequest/%s-due", "MedicationDispense/%s-due"} {
			shown[fmt.Sprint(len(shown))] = s.curl("GET", fhirBase(leader)+"/"+fmt.Sprintf(path, door), nil).Body
		}
	}
	findings := validateWithHAPI(t, shown)
	for name, resource := range shown {
		if found := findings[name]; strings.Contains(found, "ERROR ") || !strings.HasSuffix(found, "CHECKED\n") || strings.Contains(string(resource), "OperationOutcome") {
			t.Errorf("%s\n%s", resource, found)
		}
	}
	cabinet, err := s.deployment.System("cabinet")
	must(t, err)
	if lines, err := history.Read[history.Action](cabinet.ActionLog()); len(lines) != 3*len(doors) {
		t.Errorf("the cabinet's log has %+v (%v)", lines, err)
	}
}
