package once_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/once"
)

func (c *counter) Begin(_ context.Context, request *replica.Request, _ time.Duration, answered func(replica.Answer)) {
	for i := range request.Parts() {
		answered(c.admitOne(request, i))
	}
}

func (c *counter) Observe(context.Context, replica.Answer, time.Time) {}

func (c *counter) Leaving() <-chan struct{} { return make(chan struct{}) }

// A refusal as malformed says that nothing was admitted, so its sender might use another id.
func TestAResendGetsItsRecordAtEveryDoorThoughANewBuildRefusesIt(t *testing.T) {
	const pen, ink = `{"item":"pen","kind":"gift"}`, `{"item":"ink","kind":"gift"}`
	for name, check := range map[string]func(sale) error{
		"refuses": func(sale) error { return errors.New("no gifts") },
		"panics":  func(sale) error { panic("no gifts") },
	} {
		t.Run(name, func(t *testing.T) {
			app, planned := shop, map[string]bool{}
			app.Plan = func(p *once.Plan, s sale) { planned[s.Item] = true; shop.Plan(p, s) }
			app.Check = check
			app.Doors = func(server *once.Server[sale]) error {
				server.Route("POST /v1/own/{id}/{item}", func(r *http.Request, grant once.Grant) (any, error) {
					return server.Submit(r.Context(), grant, "t", r.PathValue("id"), sale{r.PathValue("item"), "gift"}, 0)
				})
				return nil
			}
			c := openCounterOf(t, app)
			c.upgrade(shop)
			c.submit("1", sale{"pen", "gift"})
			c.upgrade(app)
			c.token = c.tokens["submitting"]

			c.ask("PUT /v1/stores/t/sales/1", pen, http.StatusAccepted)
			c.ask("PUT /v1/stores/t/sales/1", ink, http.StatusUnprocessableEntity)
			c.ask("PUT /v1/stores/t/sales/2", ink, http.StatusBadRequest)
			c.ask("POST /v1/own/1/pen", "", http.StatusOK, `"pending"`)
			c.ask("POST /v1/own/1/ink", "", http.StatusUnprocessableEntity)
			c.ask("POST /v1/own/2/ink", "", http.StatusBadRequest)
			c.ask("POST /v1/stream", `{"store":"t","sale_id":"1","body":`+pen+`}`, http.StatusOK, `"status":202`)
			c.ask("POST /v1/stream", `{"store":"t","sale_id":"1","body":`+ink+`}`, http.StatusOK, `"status":422`)
			c.ask("POST /v1/stream", `{"store":"t","sale_id":"2","body":`+ink+`}`, http.StatusOK, `"status":400`)
			if planned["ink"] || c.engine.LastAdmission() != 1 {
				t.Errorf("it has planned %v, and admitted %d", planned, c.engine.LastAdmission())
			}
		})
	}
}

func TestAResendGetsItsRecordThoughItLacksAFieldThatIsNowRequired(t *testing.T) {
	c := openCounter(t)
	c.submit("1", sale{Item: "pen"}) // The field is zero, as in what an earlier build stored.
	c.ask("PUT /v1/stores/t/sales/1", `{"item":"pen"}`, http.StatusAccepted)
	c.ask("PUT /v1/stores/t/sales/1", `{"item":"ink"}`, http.StatusUnprocessableEntity)
	c.ask("PUT /v1/stores/t/sales/1", `{"item":"pen","dry_run":true}`, http.StatusBadRequest, "dry_run")
	c.ask("PUT /v1/stores/t/sales/2", `{"item":"pen"}`, http.StatusBadRequest, "kind is required")
}
