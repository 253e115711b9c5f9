package api

import (
	"encoding/json"
	"net/http"
	"reflect"
	"strings"

	segment "github.com/segmentio/encoding/json"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/once/strictjson"
)

// A body that changes something is never guessed at. encoding/json alone would pass over a member such as
// "dry_run", take the last of two, and take null for false.

// readObject fills the struct that into points to. The body may have only that struct's members, each once and none
// null. A json.RawMessage has an outside system's words, which are left for the service to judge.
func readObject(w http.ResponseWriter, r *http.Request, into any) error {
	body, err := readJSON(w, r, httpdoor.MaxBodyBytes)
	if err != nil {
		return err
	}
	return decodeObject(body, into)
}

// readNothing is for a route that takes no members, and so needs no body.
func readNothing(w http.ResponseWriter, r *http.Request) error {
	body, err := httpdoor.ReadBody(w, r, httpdoor.MaxBodyBytes)
	if err != nil || len(body) == 0 {
		return err
	}
	return decodeObject(body, &struct{}{})
}

func decodeObject(body []byte, into any) error {
	fields := map[string]any{}
	for field, value := range reflect.ValueOf(into).Elem().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		fields[name] = value.Addr().Interface()
	}
	return decodeMembers("body", body, fields)
}

// decodeMembers decodes each member of the named object into the pointer that has the member's name.
func decodeMembers(objectName string, text []byte, fields map[string]any) error {
	object, seen := gjson.ParseBytes(text), map[string]bool{}
	if !object.IsObject() || !json.Valid(text) {
		return &app.FieldError{Field: objectName, Problem: "must be one JSON object"}
	}
	for name, value := range object.ForEach {
		problem := decodeMember([]byte(value.Raw), fields[name.Str])
		if seen[name.Str] {
			problem = "is given twice"
		}
		if problem != "" {
			return &app.FieldError{Field: name.Str[:min(len(name.Str), maxShownName)], Problem: problem}
		}
		seen[name.Str] = true
	}
	return nil
}

func decodeMember(value []byte, field any) (problem string) {
	switch field.(type) {
	case nil:
		return "is not a known field"
	case *json.RawMessage:
		if value[0] != '{' {
			return "must be an object"
		}
	case *[]json.RawMessage:
	default:
		if err := strictjson.Check(value); err != nil {
			return "can't be read, since " + err.Error()
		}
	}
	if string(value) == "null" || json.Unmarshal(value, field) != nil {
		return "must be " + kindOf(field)
	}
	return ""
}

func kindOf(field any) string {
	switch field.(type) {
	case *string:
		return "a string"
	case *bool:
		return "true or false"
	case *[]json.RawMessage:
		return "a list"
	}
	return "a whole number, within its range"
}

// readMessage is readObject for a message of our own, which wanted describes.
func readMessage(w http.ResponseWriter, r *http.Request, limit int64, into proto.Message, wanted string) error {
	body, err := readJSON(w, r, limit)
	if err != nil {
		return err
	}
	if !decodeMessage(body, into) {
		return &problem{Status: http.StatusBadRequest, Detail: "the body must be " + wanted}
	}
	return nil
}

// decodeMessage adds to protojson's own checks only that nothing is null, which that takes for absent.
func decodeMessage(body []byte, into proto.Message) (ok bool) {
	return protojson.Unmarshal(body, into) == nil && !hasNull(body)
}

func hasNull(valid []byte) bool {
	for t := segment.NewTokenizer(valid); t.Next(); {
		if t.Value.Null() {
			return true
		}
	}
	return false
}
