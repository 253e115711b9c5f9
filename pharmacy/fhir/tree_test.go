package fhir

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestABodyIsReadAsEncodingJSONReadsIt(t *testing.T) {
	bodies := []string{"", " ", "1", `"`, `"\`, "[1,]", `{"a":1,}`, `{1:1}`, "[}", "[] []", "nul", "\x00"}
	for _, depth := range []int{maxNesting, maxNesting + 1} {
		bodies = append(bodies, strings.Repeat("[", depth)+strings.Repeat("]", depth))
	}
	for s := newSpoiler(t, 2); len(bodies) < 5000; {
		var rubbish string
		for range s.IntN(7) {
			rubbish += s.pick(s.pick(someBytes...), s.pick(someScalars...))
		}
		bodies = append(bodies, s.next(), rubbish)
	}
	for _, body := range bodies {
		if valid := json.Valid([]byte(body)); cut(body).exists() != valid {
			t.Fatalf("%q is valid: %v", body, valid)
		}
		if resource := cut(body); resource.isObject() && utf8.ValidString(body) && checkShape(resource, requestModel) == nil {
			var got, want medicationRequest
			err := json.Unmarshal([]byte(body), &want)
			filled := requestModel.fill(reflect.ValueOf(&got).Elem(), resource)
			gotText, _ := json.Marshal([]any{got, got.ResourceType, got.Contained}) // These tell no empty list from none.
			wantText, _ := json.Marshal([]any{want, want.ResourceType, want.Contained})
			if filled != (err == nil) || filled && string(gotText) != string(wantText) {
				t.Fatalf("%q\ngives %s (%v),\nwant  %s (%v)", body, gotText, filled, wantText, err)
			}
		}
	}
}
