package once_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/api"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/node/trail/trailtest"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once"
)

// A sale takes an item from one shelf and puts it on another, with two calls to one system.
// Its field "kind" is named like a field of an incident.
type sale struct {
	Item string `json:"item"`
	Kind string `json:"kind"`
}

type shelved struct {
	Left int `json:"left"`
}

var (
	take  = once.NewCall[sale, shelved]("shelf.take")
	put   = once.NewCall[sale, shelved]("shelf.put")
	sold  = once.NewState[int]("sold")
	sales = once.NewHistory[string]("sales")
	// hidden is not Readable.
	hidden = once.NewState[int]("hidden")
)

var shop = once.App[sale]{
	Words: once.Words{Tenant: "store", Task: "sale", Subject: "item"},
	Calls: []once.AnyCall{take, put},
	Plan: func(p *once.Plan, s sale) {
		p.About(s.Item)
		sold.Claim(p, s.Item)
		sales.Claim(p, s.Item, s.Kind)
		hidden.Claim(p, s.Item)
	},
	Run: func(t *once.Task, s sale) error {
		before, _ := sold.Get(t, s.Item)
		_, _ = take.Do(t, s)
		_, err := put.Do(t, s)
		sold.Set(t, s.Item, before+1)
		sales.Add(t, s.Item, s.Kind, "one")
		t.Note("number", before+1)
		return err
	},
	Readable: []once.AnyTable{sold, sales},
	Doors: func(server *once.Server[sale]) error {
		server.Route("GET /v1/stores/{store}/items/{item}/sales", func(r *http.Request, grant once.Grant) (any, error) {
			_, records, err := once.RecordsIn(r.Context(), server, grant, sales, once.Query{Tenant: r.PathValue("store"), Key: r.PathValue("item")})
			return records, err
		})
		return nil
	},
}

// A counter is the JSON door of a cell of one engine, which never waits.
type counter struct {
	api.Node
	*cell[sale]
	door     http.Handler
	token    string
	recorder *trail.Recorder
	// tokens each have one role, for the store "t" alone.
	tokens map[access.Role]string
}

func openCounter(t *testing.T) *counter { return openCounterOf(t, shop) }

func openCounterOf(t *testing.T, app once.App[sale]) *counter {
	dir := t.TempDir()
	app.Name = "shop"
	definition := app.Definition()
	c := &counter{cell: start(t, app)}
	c.recorder = trailtest.New(t)
	initErr := access.Init(definition, dir)
	token, tokenErr := access.Token(dir)
	c.tokens = map[access.Role]string{}
	for _, role := range []access.Role{access.Reading, access.Submitting} {
		var err error
		c.tokens[role], err = access.Issue(definition, dir, role.Name(definition), []string{"t"}, []access.Role{role})
		tokenErr = errors.Join(tokenErr, err)
	}
	keeper, loadErr := access.Load(definition, dir)
	h, err := host.New(&config.Deployment{App: definition}, config.Replica{}, c, keeper)
	if err := errors.Join(initErr, tokenErr, loadErr, err); err != nil {
		t.Fatal(err)
	}
	c.door, c.token = api.New("a", c, h), token
	return c
}

func (c *counter) Trail() *trail.Recorder { return c.recorder }

func (c *counter) Deployment() *config.Deployment { return &config.Deployment{} }

func (c *counter) NowMS() int64 { return 0 }

func (c *counter) admitOne(request *replica.Request, index int) replica.Answer {
	asked := request.Tasks.At(index)
	receipt := c.commit(wire.CommandOf(asked))
	return replica.Answer{Request: request, Index: index, Refusal: receipt.Refusal, Record: c.engine.Record(asked.Tenant, asked.ID)}
}

func (c *counter) Do(_ context.Context, request *replica.Request, _ time.Duration) (answer replica.Answer) {
	if request.HasTasks() {
		return c.admitOne(request, 0)
	}
	if request.Command != nil {
		receipt := c.commit(request.Command)
		answer.Refusal, answer.Record = receipt.Refusal, receipt.Record
	}
	if request.Read != nil {
		answer.Unavailable = !request.Read(c.engine, c.engine.LastPosition())
	}
	if request.Scan != nil {
		request.Scan(c.engine.View(c.disk))
	}
	return answer
}

// ask checks the status of an answer, and that it is JSON with each of the parts in it.
func (c *counter) ask(route, body string, status int, parts ...string) string {
	c.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	request, answer := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+c.token)
	c.door.ServeHTTP(answer, request)
	if answer.Code != status || answer.Body.Len() > 0 && !json.Valid(answer.Body.Bytes()) {
		c.t.Fatalf("%s got %d: %s", route, answer.Code, answer.Body)
	}
	for _, part := range parts {
		if !strings.Contains(answer.Body.String(), part) {
			c.t.Fatalf("%s lacks %s: %s", route, part, answer.Body)
		}
	}
	return answer.Body.String()
}

const hat = `{"item":"hat","kind":"cash"}`

func TestTheJSONDoorShowsAnyApplicationInItsOwnWords(t *testing.T) {
	c := openCounter(t)
	c.ask("GET /v1/stores/t/sales/1", "", http.StatusNotFound, "there is no such sale")
	c.ask("PUT /v1/stores/t/sales/1", `{"item":"hat"}`, http.StatusBadRequest, `"field":"kind"`)
	c.ask("PUT /v1/stores/t/sales/1", hat, http.StatusAccepted, `"state":"pending","replies":{}}`)
	c.ask("PUT /v1/stores/t/sales/1", `{"item":"cap","kind":"cash"}`, http.StatusUnprocessableEntity, "sale_id is taken by a different sale")
	c.reply("1", take, "{\n\"left\": 4\n}")
	c.reply("1", put, `{"left":1}`)

	record := c.ask("PUT /v1/stores/t/sales/1", hat, http.StatusOK,
		`{"store":"t","sale_id":"1","item":"hat","kind":"cash","cell":"a","admission":1,"position":1,"admitted_at":"2027-01-04T08:00:00.001Z",`,
		`"state":"done","number":1,"replies":{"shelf.take":{"left":4},"shelf.put":{"left":1}}}`)
	c.ask("GET /v1/stores/t/sales/1", "", http.StatusOK, record)
	record = strings.TrimSuffix(record, "}\n")
	c.ask("GET /v1/stores/t/items/hat/sales", "", http.StatusOK, "["+record+"}]")
	c.ask("GET /v1/export", "", http.StatusOK, `"sales":[`+record+`,"slot":1}]`)
	c.ask("GET /v1/attempts?system=shelf", "", http.StatusOK, `"a:1:t:1:shelf.take:1"`, `"a:1:t:1:shelf.put:1"`)
	c.ask("GET /openapi.yaml", "", http.StatusNotFound)

	c.token = "guess"
	c.ask("GET /v1/stores/t/items/hat/sales", "", http.StatusUnauthorized)
	c.ask("GET /v1/stores/t/state/sold/hat", "", http.StatusUnauthorized)
}

func TestAReadOfTheStateWaitsForTheTasksAheadAndSeesOnlyWhatIsReadable(t *testing.T) {
	c := openCounter(t)
	c.ask("GET /v1/stores/t/state/sold/hat", "", http.StatusOK, `{"cell":"a","position":0,"value":0}`)
	c.ask("GET /v1/stores/t/state/sales/hat", "", http.StatusOK, `"value":[]`)
	c.ask("PUT /v1/stores/t/sales/1", hat, http.StatusAccepted)
	c.ask("GET /v1/stores/t/state/sold/hat", "", http.StatusServiceUnavailable)
	c.ask("GET /v1/stores/t/state/sales/hat", "", http.StatusServiceUnavailable)
	c.ask("GET /v1/stores/t/state/sold/cap", "", http.StatusOK)
	c.reply("1", take, `{"left":4}`)
	c.reply("1", put, `{"left":1}`)

	c.ask("GET /v1/stores/t/state/sold/hat", "", http.StatusOK, `{"cell":"a","position":1,"value":1}`)
	c.ask("GET /v1/stores/t/state/sales/hat", "", http.StatusOK, `"value":[{"id":"1","admitted_at":"2027-01-04T08:00:00.001Z","tag":"cash","value":"one"}]`)
	c.ask("GET /v1/stores/other/state/sold/hat", "", http.StatusOK, `"value":0`)
	c.ask("GET /v1/stores/t/state/hidden/hat", "", http.StatusNotFound)
}

func TestTheSecondCallToASystemIsDoubtedResolvedAndContradictedByItsName(t *testing.T) {
	c := openCounter(t)
	c.ask("PUT /v1/stores/t/sales/1", hat, http.StatusAccepted)
	c.reply("1", take, `{"left":4}`)
	c.reply("1", put, `{"error":"busy"}`)
	const call = `"call":"a:1:t:1:shelf.put:1"`
	c.ask("GET /v1/doubts?system=shelf", "", http.StatusOK, call, `"system":"shelf"`, `"store":"t","sale_id":"1","item":"hat","kind":"cash"}`)

	c.ask("POST /v1/stores/t/sales/2/resolutions", `{`+call+`,"reply":{"left":1},"why":"counted"}`, http.StatusBadRequest, "is not a call of this sale")
	c.ask("POST /v1/stores/t/sales/1/resolutions", `{`+call+`,"reply":{},"why":"counted"}`, http.StatusBadRequest, "lacks a field that the sale needs")
	c.ask("POST /v1/stores/t/sales/1/resolutions", `{`+call+`,"reply":{"left":1},"why":"counted"}`, http.StatusNoContent)
	c.ask("GET /v1/stores/t/sales/1", "", http.StatusOK, `"state":"done"`, `"resolutions":[{`+call+`,"performed":true`)

	c.commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: &wire.Evidence{Call: "a:1:t:1:shelf.put:1", Replies: [][]byte{[]byte(`{"left":2}`)}}}})
	incidents := c.ask("GET /v1/incidents", "", http.StatusOK, call, `"kind":"`+incidents.DifferentReply+`"`, `"store":"t","sale_id":"1","item":"hat","amended":false}`)
	if strings.Contains(incidents, "cash") {
		t.Errorf("the request's kind hides the incident's: %s", incidents)
	}
}

func TestAReadOfTheStateNeedsTheReadingRoleAndTheTenant(t *testing.T) {
	c := openCounter(t)
	for _, table := range []string{"sold", "sales"} {
		c.token = c.tokens[access.Reading]
		c.ask("GET /v1/stores/t/state/"+table+"/hat", "", http.StatusOK)
		c.ask("GET /v1/stores/other/state/"+table+"/hat", "", http.StatusForbidden)
		c.token = c.tokens[access.Submitting]
		c.ask("GET /v1/stores/t/state/"+table+"/hat", "", http.StatusForbidden)
	}
}

func TestAReplicaThatIsLeavingGivesNoRefusalThatItsTrailWouldLack(t *testing.T) {
	c := openCounter(t)
	c.recorder.Close(t.Context())
	c.token = c.tokens[access.Submitting]
	c.ask("GET /v1/stores/t/sales/1", "", http.StatusServiceUnavailable)
	c.ask("POST /v1/stream", `{"store":"another","sale_id":"1","body":{}}`, http.StatusOK, `"status":503`)
	c.token = "false"
	c.ask("GET /v1/stores/t/sales/1", "", http.StatusServiceUnavailable)
}
