package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

// The file describes one line of a stream, so these tests send only one.
func init() { openapi3filter.RegisterBodyDecoder(linesType, openapi3filter.JSONBodyDecoder) }

// A description holds a cell's answers against the /openapi.yaml that it serves.
type description struct {
	*cell
	file      *openapi3.T
	succeeded map[string]bool
}

func (c *cell) description() *description {
	file, err := openapi3.NewLoader().LoadFromData(c.caller.send("a1", http.MethodGet, "/openapi.yaml", nil).body)
	must(c.t, err)
	must(c.t, file.Validate(c.context()))
	for _, schema := range file.Components.Schemas {
		forbidOtherFields(schema)
	}
	return &description{c, file, map[string]bool{}}
}

// forbidOtherFields makes a field that the file omits an error. The file itself
// allows them, so that clients made from it survive our next version.
func forbidOtherFields(schema *openapi3.SchemaRef) {
	if schema == nil {
		return
	}
	for _, property := range schema.Value.Properties {
		schema.Value.AdditionalProperties.Has = new(false)
		forbidOtherFields(property)
	}
	forbidOtherFields(schema.Value.Items)
}

// check demands the status, and an answer that the file describes.
func (d *description) check(route string, status int, got answer) answer {
	d.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	item := d.file.Paths.Value(path)
	if item == nil || item.GetOperation(method) == nil {
		d.t.Fatalf("the file lacks %s", route)
	}
	err := openapi3filter.ValidateResponse(d.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{
			Request: &http.Request{Method: method}, Route: &routers.Route{Spec: d.file, Operation: item.GetOperation(method)},
		},
		Status: got.status, Header: got.header, Body: io.NopCloser(bytes.NewReader(got.body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
	if err != nil || got.status != status {
		d.t.Errorf("%s: want %d, got %v: %v", route, status, got, err)
	}
	d.succeeded[route] = d.succeeded[route] || status < 300
	return got
}

// ask sends a request about the order, with its usual body if body is "".
func (d *description) ask(route string, order history.Request, body string, status int, headers ...string) answer {
	d.t.Helper()
	method, path, usual := requestAbout(route, order)
	if body != "" {
		usual = []byte(body)
	}
	return d.check(route, status, insist(func() answer { return d.caller.send("a1", method, path, usual, headers...) }))
}

func TestAnswersAreAsOpenAPIDescribesThem(t *testing.T) {
	const (
		put, get, resolve = "PUT " + orderRoute, "GET " + orderRoute, "POST " + orderRoute + "/resolutions"
		step, page        = "PUT /v1/moves/{hospital}", "GET /v1/moves/{hospital}/records"
		move              = `{"tenant":"h900","version":1,"from":"a","to":"b"}`
	)
	var powerless string
	c := startCell(t, func(d *config.Deployment) {
		var err error
		powerless, err = access.Issue(d.App, d.Dir, "powerless", []string{"h901"}, []access.Role{access.Admin})
		must(t, err)
	})
	d, order := c.description(), newOrder("o1", "p1", "d0003", 2)

	d.ask(get, order, "", 404)
	d.check(put, 200, c.caller.place("a1", order))
	d.check(put, 200, c.caller.place("a1", newOrder("unlisted", "p1", "d0099", 1)))
	d.ask(put, order, "{}", 400)
	d.ask(put, order, strings.Repeat(" ", 65<<10), 413)
	d.ask(put, order, "", 415, "Content-Type", "text/plain")
	d.ask(put, newOrder("o1", "p2", "d0003", 2), "", 422)

	d.check(cancelRoute, 200, c.caller.cancel("a1", newOrder("unlisted", "p1", "d0099", 1)))
	d.check(put, 200, c.caller.place("a1", newOrder("excess", "p3", "d0003", 99)))
	d.ask(outlookRoute, newOrder("excess", "p3", "d0003", 99), "", 200)
	d.check(overrideRoute, 200, c.caller.override("a1", newOrder("excess", "p3", "d0003", 99)))
	d.ask("PUT "+prescriptionRoute, order, "", 200)
	d.askOfPatientsAndMovements()
	d.ask("POST /v1/stream", order, "", 200)
	d.ask("POST /v1/stream", order, "{}", 200)
	d.ask("POST /v1/stream", order, "", 415, "Content-Type", "text/plain")

	d.ask(page, order, "", 409)
	d.ask(step, order, `{"offer":`+move+`}`, 400)
	c.grow()
	eventually(t, func() error { // Until the replica has read of the new cell, it refuses the name.
		if got := c.caller.send("a1", http.MethodPut, "/v1/moves/h900", []byte(`{"offer":`+move+`}`)); got.status != http.StatusNoContent {
			return fmt.Errorf("the offer got %v", got)
		}
		return nil
	})
	d.ask(step, order, `{"offer":`+move+`}`, 204)
	d.ask(page, order, "", 200)
	d.ask(step, order, `{"undo":`+move+`}`, 204)
	d.ask(step, order, `{"undo":`+move+`}`, 409)

	held := newOrder("held", "p2", "d0003", 1)
	c.leaveInDoubt(held)
	d.check(put, 202, c.caller.put("a1", held, "Prefer", "wait=0"))
	var doubts []struct{ Call string }
	must(t, json.Unmarshal(d.ask("GET /v1/doubts", held, "", 200).body, &doubts))
	// Killed while paused, the stand-in never performs the call, so this is true.
	c.kill("standin-cabinet")
	void := fmt.Sprintf(`{"call":%q,"void":true,"why":"the drawer is full"}`, doubts[0].Call)
	d.ask(resolve, held, void, 204)
	d.ask(resolve, held, void, 409)
	c.restart("standin-cabinet")
	d.check(put, 200, c.caller.place("a1", held))
	d.ask("POST "+orderRoute+"/evidence", order, "", 204)
	d.ask("POST /v1/incidents/closures", order, "", 409)
	d.ask("GET /v1/incidents", order, "", 200)
	d.ask("POST /v1/incidents/closures", order, `{"call":"a:1:h900:o1:billing:1","why":"refunded"}`, 204)
	d.ask("POST /v1/vouch", order, "", 204)
	d.ask("POST /v1/replay", order, `{"after":{"run":1}}`, 409)
	unused := c.byHand(c.caller.token, "h900").caller // Cell b has never had an order, so it takes a replay.
	d.check("POST /v1/replay", 204, insist(func() answer { return unused.send("b1", http.MethodPost, "/v1/replay", []byte(`{"after":{"run":1}}`)) }))
	d.ask("POST /v1/acts", order, `{"id":1,"why":"it is of no kind"}`, 409)
	d.ask("POST /v1/acts", order, `{"id":1,"why":"more room","changeSettings":`+protojson.Format(replicad.Settings(c.deployment))+`}`, 204)
	d.ask("POST /v1/backup", order, "{}", 200)
	d.ask("GET /v1/keys", order, "", 200)

	for _, route := range routesInSource(t) {
		if !strings.Contains(route, " /v1/") {
			continue
		}
		if !d.succeeded[route] {
			d.ask(route, order, "", 200)
		}
		method, path, body := requestAbout(route, order)
		d.check(route, 400, insist(func() answer { return c.caller.send("a1", method, path+"?status=rejected", body) }))
		d.ask(route, order, "", 401, "Authorization", "")
		if rules[route].scope != anyToken {
			d.ask(route, order, "", 403, "Authorization", "Bearer "+powerless)
		}
	}
	c.auditAllAcknowledged()

	c.kill("a3", "a4", "a5")
	d.check(get, 503, c.caller.get("a1", order))
}

func TestAFailedOrderIsAsOpenAPIDescribesIt(t *testing.T) {
	c := startCell(t, func(d *config.Deployment) { d.Tasks.Deadline.Duration = time.Second })
	must(t, c.Stop("shim-formulary"))
	c.description().check("PUT "+orderRoute, 424, c.caller.place("a1", newOrder("o1", "p1", "d0003", 2)))
	c.audit()
}
