//go:build interop

package interop

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestHAPIsClientsPlaceAnOrderAndCancelAnother(t *testing.T) {
	s := startCell(t, slackTiming, func(d *config.Deployment) {
		d.Tasks.Deadline.Duration, d.Timing.Call.Duration = 10*time.Minute, 5*time.Minute
	})
	leader := s.leader(t)
	send := func(want string, texts ...string) {
		t.Helper()
		args := []string{"--class-path", tools + "/jars/*", "testdata/PlaceAndCancel.java", s.caFile, s.token, fhirBase(leader), leader.Ports[settings.MLLP]}
		if got := strings.Join(strings.Fields(run(t, "java", append(args, texts...)...)), " "); got != want {
			t.Errorf("HAPI got %s, want %s", got, want)
		}
	}
	discontinue := func(id string) string { return strings.Replace(s.rde(id), "ORC|NW", "ORC|DC", 1) }
	resource, err := json.Marshal(medicationRequest(fhirOrder("f1")))
	must(t, err)
	send("201 409 AA AE", string(resource), "f1", s.rde("h1"), discontinue("h1"))

	must(t, s.Pause("standin-formulary"))
	for _, id := range []string{"f2", "h2"} {
		s.curl("POST", fhirBase(leader)+"/MedicationRequest", medicationRequest(fhirOrder(id)), "Prefer: wait=0")
	}
	send("200 AA", "f2", discontinue("h2"))
	must(t, s.Resume("standin-formulary"))
	for id, want := range map[string]string{"f1": "dispensed", "h1": "dispensed", "f2": "failed cancelled", "h2": "failed cancelled"} {
		record, err := s.client.Get(patient(t), fhirHospital, id)
		if got := strings.TrimSpace(string(record.State) + " " + record.Reason); got != want {
			t.Errorf("%s is %q (%v), want %s", id, got, err, want)
		}
	}
}
