package api

import (
	"maps"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/stall"
	"larchfield.example/unidose/pharmacy/doors"
)

// A generated client refuses an answer with a value that its enum lacks, and no run of a cell meets them all.
func TestOpenAPIListsEveryValueThatAnAnswerMayHave(t *testing.T) {
	app := doors.App()
	described, err := openapi3.NewLoader().LoadFromData(app.OpenAPI)
	if err != nil {
		t.Fatal(err)
	}
	member := func(schema, name string) *openapi3.Schema {
		return described.Components.Schemas[schema].Value.Properties[name].Value
	}
	for _, c := range []struct {
		what   string
		schema *openapi3.Schema
		values []string
	}{
		{"kind of stall", member("Status", "stalls").Items.Value.Properties["kind"].Value, stall.Kinds()},
		{"cause", member("Problem", "cause"), slices.Collect(maps.Values(causes))},
		{"cause", member("Problem", "cause"), []string{
			engine.CauseCell, engine.CauseDisk, engine.CauseDeferred, engine.CauseLane, engine.CauseOverload, engine.CauseQueue, engine.CauseToken,
		}},
		{"state", member("Record", "state"), service.Service{App: app.Definition()}.States()},
	} {
		for _, value := range c.values {
			if c.schema.VisitJSON(value) != nil {
				t.Errorf("openapi.yaml lacks the %s %q", c.what, value)
			}
		}
	}
}
