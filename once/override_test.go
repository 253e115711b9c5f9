package once_test

import (
	"net/http"
	"testing"

	"larchfield.example/unidose/once"
)

func TestAnyApplicationCanHaveOverrides(t *testing.T) {
	app := shop
	app.Overridable = []string{"closed"}
	app.Run = func(t *once.Task, s sale) error {
		if !t.Waives("closed") {
			return once.Reject("closed")
		}
		return shop.Run(t, s)
	}
	app.Doors = func(server *once.Server[sale]) error {
		server.Route("POST /v1/stores/{store}/favours/{id}", func(r *http.Request, grant once.Grant) (any, error) {
			return server.Override(r.Context(), grant, r.PathValue("store"), r.PathValue("id"), "a friend", 0)
		})
		return nil
	}
	c := openCounterOf(t, app)
	c.ask("PUT /v1/stores/t/sales/1/override", `{"why":"early"}`, http.StatusNotFound)
	c.ask("PUT /v1/stores/t/sales/1", hat, http.StatusOK, `"reason":"closed"`)
	c.ask("PUT /v1/stores/t/sales/1~o", hat, http.StatusBadRequest, `"field":"sale_id"`)
	c.ask("PUT /v1/stores/t/sales/1/override", `{}`, http.StatusBadRequest, `"field":"why"`)
	c.ask("POST /v1/stores/t/favours/1", "", http.StatusOK, `"sale_id":"1~o"`, `"state":"pending"`)
	c.ask("PUT /v1/stores/t/sales/1/override", `{"why":"again"}`, http.StatusAccepted, `"overrides":"1"`, `"why":"a friend"`)
	c.ask("GET /v1/stores/t/sales/1~o", "", http.StatusOK, `"waives":["closed"]`)
	c.ask("PUT /v1/stores/t/sales/2/cancellation", `{"why":"typo"}`, http.StatusOK, `"unknown":true`, "no sale has that id now")
	c.ask("PUT /v1/stores/t/sales/1~o/override", `{"why":"more"}`, http.StatusConflict, "the sale was not rejected")
}
