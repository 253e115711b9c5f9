package forward_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/pharmacy/forward"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

const (
	order    = `"id":"E1","at":"2027-01-04T08:30:00.3Z","hospital":"h1","order_id":"o1","patient":"ann","cabinet":"c1","drug":"d1","quantity":2`
	released = `{"kind":"released",` + order + `}`
)

func open(url string) (func(context.Context, json.RawMessage) error, error) {
	return forward.Receiver{URL: url, Hospital: "h1", Token: func() (string, error) { return "", nil }}.Open(&settings.Tables{})
}

func verdict(t *testing.T, url, event string) string {
	deliver, err := open(url)
	if err != nil {
		t.Fatal(err)
	}
	switch err := deliver(t.Context(), json.RawMessage(event)); {
	case err == nil:
		return "taken"
	case errors.Is(err, oncecli.ErrRefused):
		return "refused"
	}
	return "away"
}

// acking answers one message with those MSA segments, and hangs up.
func acking(t *testing.T, acks ...string) (url string, message <-chan string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	got := make(chan string, 1)
	go func() {
		defer listener.Close()
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			text, _ := mllp.NewReader(conn, 1<<20).Next()
			got <- string(text)
			for _, ack := range acks {
				_, _ = conn.Write(mllp.Append(nil, []byte("MSH|^~\\&|||||||ACK|1|P|2.5.1\r"+ack+"\r")))
			}
		}
	}()
	return "mllp://" + listener.Addr().String(), got
}

func TestOnlyItsOwnAcceptingACKTakesAnEvent(t *testing.T) {
	for acks, want := range map[string]string{
		"MSA|AA|E1": "taken", "MSA|CA|E1": "taken", "MSA|AE|E0,MSA|AA|E1": "taken",
		"MSA|AE|E1": "refused", "MSA|AR|E1": "refused", "MSA|AA|E0,MSA|CE|E1": "refused",
		"MSA|AA|E0": "away", "NTE|1": "away",
	} {
		url, _ := acking(t, strings.Split(acks, ",")...)
		if got := verdict(t, url, released); got != want {
			t.Errorf("after %s it is %s, want %s", acks, got, want)
		}
	}
}

func TestOnlyTheSuccessOfItsOwnPUTTakesAnEvent(t *testing.T) {
	for status, want := range map[int]string{200: "away", 204: "taken", 201: "taken", 302: "refused", 422: "refused", 500: "refused", 429: "away", 503: "away"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut && r.URL.Path == "/fhir/MedicationDispense/E1" {
				w.Header().Set("Location", "/login")
				w.WriteHeader(status)
			}
		}))
		if got := verdict(t, server.URL+"/fhir/", released); got != want {
			t.Errorf("after %d it is %s, want %s", status, got, want)
		}
		server.Close()
	}
}

func TestA200TakesAnEventOnlyIfItNamesIt(t *testing.T) {
	const outcome, own = `{"resourceType":"OperationOutcome","issue":[{"severity":"`, "https://ehr.example/fhir/MedicationDispense/E1/_history/1"
	for _, c := range []struct{ kind, location, body, want string }{
		{"application/fhir+json", "", `{"resourceType":"MedicationDispense","id":"E1"}`, "taken"},
		{"", own, "", "taken"},
		{"text/html", own, "", "taken"},
		{"", "MedicationDispense/E1", "", "taken"},
		{"application/fhir+json", own, outcome + `information"}]}`, "taken"},
		{"application/fhir+json", own, outcome + `error"}]}`, "refused"},
		{"application/fhir+json", "", `{"resourceType":"MedicationDispense","id":"E0"}`, "away"},
		{"application/json", "", `{"message":"sign in"}`, "away"},
		{"", "/login?next=/MedicationDispense/E1/", "", "away"},
		{"text/html", own, "<html>Sign in</html>", "away"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header()["Content-Type"], w.Header()["Location"] = []string{c.kind}, []string{c.location}
			_, _ = io.WriteString(w, c.body)
		}))
		if got := verdict(t, server.URL, released); got != c.want {
			t.Errorf("%+v is %s", c, got)
		}
		server.Close()
	}
}

func TestTheAuthorityInHL7IsNoneOfFHIRs(t *testing.T) {
	url, messages := acking(t, "MSA|AA|E1")
	tables := &settings.Tables{Vocabularies: []intake.Tables{{Hospitals: []string{"h1"}, PatientIDAuthorities: []string{"Patient/", "urn:x", "STMARY"}}}}
	deliver, err := forward.Receiver{URL: url, Hospital: "h1", Token: func() (string, error) { return "", nil }}.Open(tables)
	if err != nil {
		t.Fatal(err)
	}
	if err := deliver(t.Context(), json.RawMessage(released)); err != nil {
		t.Fatal(err)
	}
	if got := <-messages; !strings.Contains(got, "|ann^^^STMARY|") {
		t.Errorf("it is %q", got)
	}
}

func TestOnlyADoseThatLeftHasAQuantity(t *testing.T) {
	resources := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		resources <- string(body)
	}))
	defer server.Close()
	for event, want := range map[string]struct{ control, amount, status string }{
		`"kind":"released"`:                                 {"RE", "2", "completed"},
		`"kind":"rejected","reason":"dose_limit"`:           {"UA", "0", "declined"},
		`"kind":"failed","reason":"deadline"`:               {"OC", "0", "cancelled"},
		`"kind":"incident","incident":{"kind":"different"}`: {"SC", "0", "unknown"},
		`"kind":"incident","incident":{"extra_dose":true}`:  {"RE", "2", "completed"},
	} {
		event = "{" + event + "," + order + "}"
		url, messages := acking(t, "MSA|AA|E1")
		verdict(t, url, event)
		if got := <-messages; !strings.Contains(got, "\rORC|"+want.control+"|o1|") || !strings.Contains(got, "\rRXD|1|d1|20270104083000.300+0000|"+want.amount+"|||o1\r") {
			t.Errorf("%s is %q", event, got)
		}
		verdict(t, server.URL, event)
		if got := <-resources; !strings.Contains(got, `"status":"`+want.status+`"`) || strings.Contains(got, `"quantity":{"value":2}`) != (want.amount == "2") {
			t.Errorf("%s is %s", event, got)
		}
	}
}

func TestAnAddressThatCouldNotBeMeantIsRefused(t *testing.T) {
	for _, url := range []string{"", "ehr.example:2575", "mllp://ehr.example", "http://ehr.example/fhir", "https://me:secret@ehr.example", "https://ehr.example?a=b"} {
		if _, err := open(url); err == nil {
			t.Errorf("%q was taken", url)
		}
	}
}
