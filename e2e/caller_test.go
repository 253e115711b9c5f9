package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/keys"
)

const (
	http1 = "HTTP/1.1"
	http2 = "HTTP/2.0"
)

// A caller asks one replica at a time, through the standard library and not our
// own client. It is safe for concurrent use.
type caller struct {
	cell            *cell
	protocol, token string
	http            *http.Client
}

// An answer has status 0 if none came.
type answer struct {
	status int
	header http.Header
	body   []byte
	err    error
}

func (a answer) String() string {
	if a.err != nil {
		return a.err.Error()
	}
	return fmt.Sprintf("%d %s", a.status, a.body)
}

func (a answer) record() (record client.Record) {
	_ = json.Unmarshal(a.body, &record) // What is no record has no state.
	return record
}

func (c *cell) newCaller(protocol string) *caller {
	trust, err := keys.Trusting(c.deployment.Dir)
	must(c.t, err)
	token, err := access.Token(c.deployment.Dir)
	must(c.t, err)
	transport := &http.Transport{TLSClientConfig: trust, Protocols: &http.Protocols{}}
	transport.Protocols.SetHTTP1(protocol == http1)
	transport.Protocols.SetHTTP2(protocol == http2)
	c.t.Cleanup(transport.CloseIdleConnections)
	return &caller{c, protocol, token, &http.Client{Transport: transport, Timeout: patience}}
}

// send makes one request. headers are names and values in turn.
func (c *caller) send(replica, method, path string, body []byte, headers ...string) answer {
	request, err := http.NewRequest(method, c.cell.member(replica).URL()+path, bytes.NewReader(body))
	if err != nil {
		return answer{err: err}
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	if path == "/v1/stream" {
		request.Header.Set("Content-Type", linesType)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := c.http.Do(request)
	if err != nil {
		return answer{err: err}
	}
	defer response.Body.Close()
	if response.Proto != c.protocol {
		return answer{err: fmt.Errorf("the answer came in %s", response.Proto)}
	}
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{err: err}
	}
	return answer{status: response.StatusCode, header: response.Header, body: text}
}

func (c *caller) serving(replica string) error {
	var status struct{ Serving bool }
	got := c.send(replica, http.MethodGet, "/v1/status", nil)
	if json.Unmarshal(got.body, &status) != nil || !status.Serving {
		return errors.New(replica + " is not serving: " + got.String())
	}
	return nil
}

func newOrder(id, patient, drug string, quantity int) history.Request {
	return history.Request{
		Hospital: "h900", OrderID: id, Patient: patient, Cabinet: "c1", Drug: drug, Quantity: quantity,
		OrderedAt: time.Now().UTC().Format(time.RFC3339),
	}
}

func pathOf(order history.Request) string {
	return "/v1/hospitals/" + order.Hospital + "/orders/" + order.OrderID
}

func bodyOf(order history.Request) []byte {
	taking := ""
	if order.Prescription != "" {
		taking = fmt.Sprintf(`,"prescription":%q,"by":%q`, order.Prescription, order.By)
	}
	return fmt.Appendf(nil, `{"patient":%q,"cabinet":%q,"drug":%q,"quantity":%d,"ordered_at":%q%s}`,
		order.Patient, order.Cabinet, order.Drug, order.Quantity, order.OrderedAt, taking)
}

// put and get each make one attempt, and keep it for the audit.
func (c *caller) put(replica string, order history.Request, headers ...string) answer {
	return c.cell.record("order", order, func() answer {
		return c.send(replica, http.MethodPut, pathOf(order), bodyOf(order), headers...)
	})
}

func (c *caller) get(replica string, order history.Request) answer {
	return c.cell.record("get", history.Request{Hospital: order.Hospital, OrderID: order.OrderID}, func() answer {
		return c.send(replica, http.MethodGet, pathOf(order), nil)
	})
}

func (c *cell) record(op string, request history.Request, attempt func() answer) answer {
	startUS := time.Now().UnixMicro()
	got := attempt()
	endUS := time.Now().UnixMicro()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.attempts = append(c.attempts, history.Attempt{
		Op: op, Request: request, DueUS: startUS, StartUS: startUS, EndUS: endUS, HTTP: got.status, Body: got.body,
	})
	return got
}

// place sends an order to one replica until the answer is final.
func (c *caller) place(replica string, order history.Request) answer {
	return insist(func() answer { return c.put(replica, order) })
}

// insist repeats an attempt for as long as the contract says to send it again.
func insist(attempt func() answer) answer {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		got := attempt()
		again := got.status == 0 || got.status == http.StatusAccepted ||
			got.status == http.StatusTooManyRequests || got.status == http.StatusServiceUnavailable
		if !again || time.Now().After(deadline) {
			return got
		}
	}
}
