//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

type object = map[string]any

// An httpAnswer has Status 0 if none came.
type httpAnswer struct {
	Status int
	Body   json.RawMessage
}

func (a httpAnswer) String() string { return fmt.Sprintf("%d %s", a.Status, a.Body) }

// resource is as much of any resource as these tests read.
type resource struct {
	ResourceType, ID, Status string
	Quantity                 struct{ Value int }
	Entry                    []struct{ Resource resource }
	Issue                    []struct {
		Code       string
		Expression []string
	}
}

func (a httpAnswer) resource() (r resource) {
	_ = json.Unmarshal(a.Body, &r) // What is no resource has no type.
	return r
}

// curl sends a body, unless it is nil. It may be called from any goroutine.
func (s *cell) curl(method, url string, body any, headers ...string) httpAnswer {
	command := exec.Command("curl", "--silent", "--max-time", "60", "--cacert", s.caFile, "--write-out", "%{http_code}",
		"--oauth2-bearer", s.token, "--request", method, url)
	if body != nil {
		text, _ := json.Marshal(body)
		command.Args = append(command.Args, "--data-binary", string(text))
		headers = append(headers, "Content-Type: application/json")
	}
	for _, header := range headers {
		command.Args = append(command.Args, "--header", header)
	}
	output, err := command.Output()
	if err != nil {
		return httpAnswer{}
	}
	status, _ := strconv.Atoi(string(output[len(output)-3:]))
	return httpAnswer{status, output[:len(output)-3]}
}

// fhirKit calls a method of fhir-kit-client. It may be called from any goroutine.
func (s *cell) fhirKit(t *testing.T, at config.Replica, method string, argument object) (answer httpAnswer) {
	text, _ := json.Marshal(argument)
	command := exec.CommandContext(patient(t), "node", "testdata/fhir-client.mjs", tools, fhirBase(at), s.token, method, string(text))
	command.Env = append(command.Environ(), "NODE_EXTRA_CA_CERTS="+s.caFile)
	if output, err := command.CombinedOutput(); err != nil || json.Unmarshal(output, &answer) != nil {
		t.Errorf("fhir-kit-client: %v\n%s", err, output)
	}
	return answer
}

const fhirHospital = "h001"

func fhirBase(at config.Replica) string { return at.URL() + "/fhir/" + fhirHospital }

func orderURL(at config.Replica, order history.Request) string {
	return at.URL() + "/v1/hospitals/" + order.Hospital + "/orders/" + order.OrderID
}

// fhirOrder needs all four outside systems.
func fhirOrder(id string) history.Request {
	return history.Request{
		Hospital: fhirHospital, OrderID: id, Patient: "p-" + id, Cabinet: "c1", Drug: "d0003", Quantity: 2,
		OrderedAt: time.Now().UTC().Format(time.RFC3339),
	}
}

func medicationRequest(order history.Request) object {
	request := object{
		"resourceType": "MedicationRequest", "status": "active", "intent": "order",
		"identifier":                []object{{"system": "urn:example:orders", "value": order.OrderID}},
		"medicationCodeableConcept": object{"coding": []object{{"code": order.Drug}}},
		"subject":                   object{"reference": "Patient/" + order.Patient},
		"dispenseRequest":           object{"quantity": object{"value": order.Quantity}, "performer": object{"reference": "Organization/" + order.Cabinet}},
	}
	if order.OrderedAt != "" {
		request["authoredOn"] = order.OrderedAt
	}
	return request
}

func ifNoneExist(order history.Request) string {
	return "identifier=urn:example:orders|" + order.OrderID
}

// timed makes one attempt at an order, and keeps what the client saw.
func timed(order history.Request, send func() httpAnswer) history.Attempt {
	startUS := time.Now().UnixMicro()
	answer := send()
	return history.Attempt{
		Op: "order", Request: order, DueUS: startUS, StartUS: startUS, EndUS: time.Now().UnixMicro(), HTTP: answer.Status, Body: answer.Body,
	}
}

func sendAgain(status int) bool {
	return status == 0 || status == http.StatusAccepted || status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// insist repeats a request for as long as the answer says to.
func insist(send func() httpAnswer) httpAnswer {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if answer := send(); !sendAgain(answer.Status) || time.Now().After(deadline) {
			return answer
		}
	}
}

// auditDispensed demands that every order was dispensed and audits the attempts.
// The audit reads records, so a FHIR acknowledgment is replaced by the order's
// final record, once the two are seen to agree. It keeps its times.
func (s *cell) auditDispensed(t *testing.T, attempts []history.Attempt) {
	t.Helper()
	leader, records := s.leader(t), map[string]httpAnswer{}
	for i := range attempts {
		attempt, id := &attempts[i], attempts[i].Request.OrderID
		if records[id].Status == 0 {
			records[id] = insist(func() httpAnswer { return s.curl("GET", orderURL(leader, attempt.Request), nil) })
		}
		var record struct {
			State     string
			OrderedAt string `json:"ordered_at"`
		}
		if json.Unmarshal(records[id].Body, &record) != nil || record.State != "dispensed" {
			t.Fatalf("%s was not dispensed: %v", id, records[id])
		}
		switch shown := (httpAnswer{Body: attempt.Body}).resource(); {
		case shown.ResourceType == "":
		case sendAgain(attempt.HTTP):
			attempt.HTTP, attempt.Body = 0, nil
		case shown.Status == "completed" && shown.ID == id && strings.Contains(string(attempt.Body), record.OrderedAt):
			attempt.HTTP, attempt.Body = http.StatusOK, records[id].Body
		default:
			t.Errorf("the record is %v, but the client got %d %s", records[id], attempt.HTTP, attempt.Body)
		}
	}
	s.audit(t, attempts)
}
