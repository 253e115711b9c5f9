package api

import (
	"errors"
	"testing"

	"larchfield.example/unidose/internal/core/app"
)

func TestAQueryHasOnlyItsRoutesParameters(t *testing.T) {
	taken := []parameter{orEmpty(number("after")), flag("copies"), choice("system", "bank"), text("payer")}
	for query, wantField := range map[string]string{
		"": "",
		"after=7&copies=true&system=bank&payer=a%26b": "",
		"after=":                 "",
		"copies=":                "copies",
		"system=":                "system",
		"payer=":                 "payer",
		"payer":                  "payer",
		"state=rejected":         "state",
		"after=1&After=2":        "After",
		"after=1&after=2":        "after",
		"after=-1":               "after",
		"after=1e3":              "after",
		"copies=yes":             "copies",
		"system=bnak":            "system",
		"after=1;state=rejected": "query",
		"payer=%zz":              "query",
	} {
		var field string
		if refusal, ok := errors.AsType[*app.FieldError](checkQuery(query, taken)); ok {
			field = refusal.Field
		}
		if field != wantField {
			t.Errorf("%q is refused for %q, want %q", query, field, wantField)
		}
	}
}
