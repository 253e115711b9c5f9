package once_test

import (
	"math/big"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/once"
)

type Limits struct {
	Daily  int64 `json:"daily,omitempty"`
	Frozen bool  `json:"frozen,omitempty"`
}

type tab struct {
	Visits int64 `json:"visits"`
	*Limits
	Holder string        `json:"holder"`
	Spent  big.Int       `json:"spent"`
	Grace  time.Duration `json:"grace"`
}

func TestAReadShowsAValueAsItIsStored(t *testing.T) {
	tabs, visits := once.NewState[tab]("tabs"), once.NewHistory[tab]("visits")
	value := tab{Limits: &Limits{Frozen: true}, Spent: *big.NewInt(200), Grace: time.Second}
	app := shop
	app.Readable = []once.AnyTable{tabs, visits}
	app.Plan = func(p *once.Plan, s sale) {
		tabs.Claim(p, s.Item)
		visits.Claim(p, s.Item, s.Kind)
	}
	app.Run = func(t *once.Task, s sale) error {
		tabs.Set(t, s.Item, value)
		visits.Add(t, s.Item, s.Kind, value)
		return nil
	}
	c := openCounterOf(t, app)
	c.ask("PUT /v1/stores/t/sales/1", hat, http.StatusOK)
	for _, table := range []string{"tabs", "visits"} {
		c.ask("GET /v1/stores/t/state/"+table+"/hat", "", http.StatusOK, `"value":{"visits":0,"frozen":true,"holder":"","spent":200,"grace":1000000000}`)
	}
}

func TestARouteGivesNoAnswerThatJSONWouldChange(t *testing.T) {
	app := shop
	app.Doors = func(server *once.Server[sale]) error {
		answers := map[string]any{"nothing": nil, "none": []tab(nil), "lost": map[string]any{"spent": *big.NewInt(200)}}
		server.Route("GET /v1/answers/{name}", func(r *http.Request, _ once.Grant) (any, error) { return answers[r.PathValue("name")], nil })
		return nil
	}
	c := openCounterOf(t, app)
	c.ask("GET /v1/answers/nothing", "", http.StatusOK, "null")
	c.ask("GET /v1/answers/none", "", http.StatusOK, "null")
	c.ask("GET /v1/answers/lost", "", http.StatusServiceUnavailable)
}

func TestAStandinsReplyKeepsAFieldThatEncodesItselfByPointer(t *testing.T) {
	app := shop
	app.Name = "shop"
	app.Standins = []once.Standin{once.NewStandin("shelf", func() func(sale) tab {
		return func(sale) tab { return tab{Spent: *big.NewInt(200)} }
	})}
	request, err := app.Definition().Standins["shelf"](nil)([]byte(hat))
	if err != nil {
		t.Fatal(err)
	}
	if reply := string(request.Perform()); reply != `{"visits":0,"holder":"","spent":200,"grace":0}` {
		t.Errorf("it replied %s", reply)
	}
}

func TestARouteTakesOnlyTheParametersThatItNames(t *testing.T) {
	app := shop
	app.Doors = func(server *once.Server[sale]) error {
		server.Route("GET /v1/echo", func(r *http.Request, _ once.Grant) (any, error) { return r.URL.Query().Get("item"), nil }, "item")
		return nil
	}
	c := openCounterOf(t, app)
	c.ask("GET /v1/echo?item=hat", "", http.StatusOK, `"hat"`)
	c.ask("GET /v1/echo?item=hat&size=9", "", http.StatusBadRequest, "size is not a parameter of this route, which takes item")
	c.ask("GET /v1/export?state=rejected", "", http.StatusBadRequest, `"field":"state"`)
}
