//go:build interop

package interop

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
)

func (s *cell) wantACK(t *testing.T, what, message, code, mention string) {
	t.Helper()
	if ack := s.ackOf(t, message, code); !strings.Contains(ack, "MSA|"+code) || !strings.Contains(ack, mention) {
		t.Errorf("%s: got %q, want %s and %q", what, ack, code, mention)
	}
}

func (s *cell) wantCreate(t *testing.T, what string, request object, status int, mention string) {
	t.Helper()
	got := insist(func() httpAnswer { return s.curl("POST", fhirBase(s.replicas()[1])+"/MedicationRequest", request) })
	// A first sending that had to be repeated gets 200.
	if got.Status != status && (status != http.StatusCreated || got.Status != http.StatusOK) || !strings.Contains(string(got.Body), mention) {
		t.Errorf("%s: got %v, want %d and %q", what, got, status, mention)
	}
}

func (s *cell) wantReleases(t *testing.T, want int) {
	t.Helper()
	if released, err := history.Read[history.Action](s.cabinetLog(t)); err != nil || len(released) != want {
		t.Errorf("the cabinet acted %d times, want %d: %v", len(released), want, err)
	}
}

// requestLikeRDE is the order of rde, with an identifier of the given system.
func requestLikeRDE(id, system string) object {
	order := fhirOrder(id)
	order.OrderedAt = began.UTC().Format(time.RFC3339)
	request, identifier := medicationRequest(order), object{"value": id}
	if system != "" {
		identifier["system"] = system
	}
	request["identifier"] = []object{identifier}
	return request
}

func TestASecondHL7OrFHIRDoseUnderOneIDIsRefusedAsTaken(t *testing.T) {
	s := startCell(t, slackTiming)
	numbered := func(numbers string) string { return strings.Replace(s.rde("7"), "NW|7|", "NW|"+numbers, 1) }
	s.wantACK(t, "the first", numbered("7^EPIC|1"), "AA", "")
	s.wantACK(t, "its resend", numbered("7^EPIC|1"), "AA", "")
	s.wantCreate(t, "its resend through FHIR", requestLikeRDE("7", ""), http.StatusOK, "completed")
	s.wantACK(t, "another application's", numbered("7^ORSYS|1"), "AE", "|taken|")
	s.wantACK(t, "the next filler number", numbered("7^EPIC|2"), "AE", "|taken|")
	s.wantACK(t, "the next time", numbered("7^EPIC|1")+"TQ1|1||||||"+hl7Time(time.Now()), "AE", "|taken|")

	s.wantCreate(t, "the first", requestLikeRDE("8", "urn:ehr"), http.StatusCreated, "urn:ehr")
	s.wantACK(t, "its resend through HL7", s.rde("8"), "AA", "")
	s.wantCreate(t, "another system's", requestLikeRDE("8", "urn:theatre"), http.StatusUnprocessableEntity, "taken")
	for system, want := range map[string]int{"urn:ehr": 1, "urn:theatre": 0} {
		found := insist(func() httpAnswer {
			return s.curl("GET", fhirBase(s.replicas()[0])+"/MedicationDispense?identifier="+system+"%7C8", nil)
		})
		if found.Status != http.StatusOK || len(found.resource().Entry) != want {
			t.Errorf("searching in %s: %v", system, found)
		}
	}
	s.wantReleases(t, 2)
}

func TestAnHL7OrFHIROrderWithNoDateIsRefusedEvenUnderADatedOnesID(t *testing.T) {
	s := startCell(t, slackTiming)
	s.wantACK(t, "the dated order", s.rde("dated"), "AA", "")
	for _, id := range []string{"dated", "new"} {
		s.wantACK(t, id, strings.Replace(s.rde(id), "|||||||"+hl7Time(began), "", 1), "AE", "ORC-9")
		request := requestLikeRDE(id, "")
		delete(request, "authoredOn")
		s.wantCreate(t, id, request, http.StatusUnprocessableEntity, "authoredOn")
	}
	s.wantReleases(t, 1)
}

func TestAnHL7OrFHIRDoseIsReleasedOnlyWhileItIsDue(t *testing.T) {
	s := startCell(t, slackTiming)
	tomorrow, earlier := time.Now().Add(24*time.Hour), time.Now().Add(-time.Hour)
	s.wantACK(t, "due tomorrow", s.rde("a")+"TQ1|1||||||"+hl7Time(tomorrow), "AE", "|not_due|a||TQ1-7")
	s.wantACK(t, "ended", s.rde("b")+"TQ1|1|||||||"+hl7Time(earlier), "AE", "|expired|b||TQ1-8")
	// A sender three hours east of UTC, whose times have no offset.
	east := func(at time.Time) string { return at.UTC().Add(3 * time.Hour).Format("20060102150405") }
	fields := strings.Split(s.rde("g"), "|")
	fields[6] = east(time.Now())
	lapsed := strings.Replace(strings.Join(fields, "|"), hl7Time(began), hl7Time(earlier), 1) + "TQ1|1|||||||" + east(earlier)
	s.wantACK(t, "ended before it was sent", lapsed, "AE", "|unsupported|g||TQ1-8 has no offset")
	timed := func(id string, timing object) object {
		request := requestLikeRDE(id, "")
		request["dosageInstruction"] = []object{{"timing": timing}}
		return request
	}
	s.wantCreate(t, "due tomorrow", timed("c", object{"event": []time.Time{tomorrow}}), http.StatusUnprocessableEntity, "timing.event")
	s.wantCreate(t, "ended", timed("d", object{"repeat": object{"boundsPeriod": object{"end": earlier}}}), http.StatusUnprocessableEntity, "expired")
	s.wantReleases(t, 0)

	end := time.Now().Add(5 * time.Second)
	ending := "TQ1|1||ONCE|||||" + hl7Time(end)
	s.wantACK(t, "due now", s.rde("e")+ending, "AA", "")
	time.Sleep(time.Until(end.Add(2 * time.Second)))
	s.wantACK(t, "its resend, after its end", s.rde("e")+ending, "AA", "")
	s.wantACK(t, "a new order, after its end", s.rde("f")+ending, "AE", "|expired|")
	s.wantReleases(t, 1)
}
