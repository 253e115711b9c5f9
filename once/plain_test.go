package once

import (
	"reflect"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/plainjson"
	"larchfield.example/unidose/internal/core/plainjson/plaintest"
)

func TestWhatIsReadAsPlainIsReadAlikeTheGeneralWay(t *testing.T) {
	type part struct {
		Kind string `json:"kind"`
		Size int8   `json:"size,omitempty"`
	}
	type whole struct {
		OK    bool      `json:"ok"`
		Cents int64     `json:"cents"`
		At    time.Time `json:"at"`
		Parts []part    `json:"parts"`
		Note  string    `json:"note,omitempty"`
	}
	for name, way := range map[string]struct {
		others  plainjson.Others
		general func([]byte, any) error
	}{
		"a reply":        {plainjson.SkipOthers, shapeOf[whole]().decodeAny},
		"a stored value": {plainjson.NoOthers, decodeAnyWhole},
		"a request":      {plainjson.NoOthers, func(body []byte, into any) error { return checker{}.parse(body, nil, into) }},
	} {
		taken := map[string]bool{}
		for text := range plaintest.Near(`{"ok":true,"cents":-120,"note":"n","at":"2027-01-04T08:30:00Z","parts":[{"kind":"a","size":12},{"kind":""}]}`) {
			var quickly, generally whole
			if !taken[string(text)] && plainjson.Decode(text, &quickly, way.others) {
				if taken[string(text)] = true; way.general(text, &generally) != nil {
					t.Fatalf("%s was taken as %s", text, name)
				}
			}
			if !reflect.DeepEqual(quickly, generally) {
				t.Fatalf("as %s, %s was read as %+v", name, text, quickly)
			}
		}
		if len(taken) < 100 {
			t.Errorf("only %d texts were taken as %s", len(taken), name)
		}
	}
}
