package once_test

import (
	"encoding/json"
	"testing"

	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/onceclient"
)

// encoding/json reads "Call" as "call", and takes the last of the two.
func TestARequestsFieldsHideNothingOfADoubtOrAnIncidentWhateverTheirCase(t *testing.T) {
	type ticket struct{ Call, Lane, Reply, Kind, ID, At, Seat string }
	const call = "a:1:t:1:bank.debit:1"
	app := (&once.App[ticket]{Name: "a", Calls: []once.AnyCall{debit}, Run: func(*once.Task, ticket) error { return nil }}).Definition()
	request, _ := json.Marshal(ticket{"555-0100", "fast", "by mail", "single", "7", "noon", "4b"})

	var doubt onceclient.Doubt
	shown, err := record.WithRequest(app, service.Doubt{Call: call}, "t", "1", request)
	if err != nil || json.Unmarshal(shown, &doubt) != nil || doubt.Call != call || doubt.Lane != "" || doubt.Reply != nil {
		t.Errorf("%s is read as a doubt of %q in the lane %q with the reply %s, and the error is %v", shown, doubt.Call, doubt.Lane, doubt.Reply, err)
	}
	var incident onceclient.Incident
	shown, err = record.ShowIncident(app, "a", &wire.Incident{Id: "i", Kind: "k", Call: call, Request: request})
	if err == nil {
		err = json.Unmarshal(shown, &incident)
	}
	if err != nil || incident.Call != call || incident.ID != "i" || incident.Kind != "k" {
		t.Errorf("%s is read as the incident %q of %q, and the error is %v", shown, incident.ID, incident.Call, err)
	}
	var rest struct{ Seat string }
	if json.Unmarshal(shown, &rest) != nil || rest.Seat != "4b" {
		t.Errorf("%s lacks the request's other field", shown)
	}
}
