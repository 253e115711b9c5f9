package history

import (
	"encoding/json"
	"reflect"
	"testing"
)

// Every field is filled by reflection, so that one which is added and not written fails here.
func TestALineIsWhatTheTagsSay(t *testing.T) {
	var full Attempt
	var fill func(reflect.Value)
	fill = func(value reflect.Value) {
		switch value.Kind() {
		case reflect.Struct:
			for _, field := range value.Fields() {
				fill(field)
			}
		case reflect.Pointer:
			value.Set(reflect.New(value.Type().Elem()))
			fill(value.Elem())
		case reflect.String:
			value.SetString("a \"b\"\né")
		case reflect.Slice:
			value.SetBytes([]byte(`{"state":"dispensed"}`))
		case reflect.Bool:
			value.SetBool(true)
		default:
			value.SetInt(-7)
		}
	}
	fill(reflect.ValueOf(&full).Elem())
	for _, a := range []Attempt{{}, full} {
		want, err := json.Marshal(a)
		if got := string(a.AppendLine(nil)); err != nil || got != string(want)+"\n" {
			t.Errorf("got %swant %s (%v)", got, want, err)
		}
	}
}
