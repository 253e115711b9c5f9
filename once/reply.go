package once

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"larchfield.example/unidose/internal/core/exactjson"
	"larchfield.example/unidose/internal/core/plainjson"
	"larchfield.example/unidose/once/strictjson"
)

// A replyShape is the fields of a reply, or of an object inside one, and their JSON names.
type replyShape struct {
	names      []string
	fields     []jsonField
	references references
}

func shapeOf[A any]() replyShape {
	reply := reflect.TypeFor[A]()
	if reply.Kind() != reflect.Struct {
		panic(fmt.Sprintf("once: a reply must be a struct, which %v is not", reply))
	}
	shape := shapeOfStruct(reply)
	shape.references = referencesIn(reply)
	return shape
}

func shapeOfStruct(kind reflect.Type) (shape replyShape) {
	shape.fields = fieldsOf(kind)
	for _, field := range shape.fields {
		shape.names = append(shape.names, field.name)
	}
	return shape
}

// A selfChecker is a json.Unmarshaler that refuses all that strictjson.Check does.
type selfChecker interface{ ChecksItsJSON() }

// decode takes no missing or odd field for false or zero: that would be a guess. Its
// errors quote nothing from the reply, so they may be logged.
// A reply that this same build has understood before is not searched for such faults again.
func (s *replyShape) decode(encoded []byte, reply any, understood bool) (err error) {
	if own, ok := reply.(json.Unmarshaler); ok {
		if _, checks := own.(selfChecker); !understood && !checks {
			err = strictjson.Check(encoded)
		}
		if err != nil {
			return err
		}
		return own.UnmarshalJSON(encoded)
	}
	switch {
	case plainjson.Decode(encoded, reply, plainjson.SkipOthers):
	case understood:
		err = json.Unmarshal(encoded, reply)
	default:
		err = s.decodeAny(encoded, reply)
	}
	if err != nil {
		return err
	}
	if checked, ok := reply.(interface{ Check() error }); ok {
		return checked.Check()
	}
	return nil
}

// decodeAny reads the fields of a reply that need not be plain.
func (s replyShape) decodeAny(encoded []byte, reply any) error {
	if err := strictjson.Check(encoded); err != nil {
		return err
	}
	if err := s.require(encoded); err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, reply); err != nil {
		return errors.New("one of its fields has the wrong type")
	}
	if _, found := (comparison{longFractions: true}).changed("", bytes.TrimSpace(encoded), reflect.ValueOf(reply)); found {
		return errors.New("one of its fields can't be read exactly as it is written")
	}
	return nil
}

// require refuses an object that lacks a field, at any depth.
func (s replyShape) require(object []byte) error {
	values := make([][]byte, len(s.names))
	if err := strictjson.Members(object, s.names, values); err != nil {
		return err
	}
	for i, value := range values {
		switch field := s.fields[i]; {
		case value != nil && string(value) != "null":
			if err := requireInside(value, field.kind); err != nil {
				return err
			}
		case field.optional:
		case value == nil:
			return fmt.Errorf("it lacks %s", field.name)
		default:
			return fmt.Errorf("it has null for %s, which is not tagged omitempty or omitzero", field.name)
		}
	}
	return nil
}

// requireInside leaves a value of the wrong type for encoding/json to refuse.
func requireInside(value []byte, kind reflect.Type) error {
	for kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	if value[0] != '{' && value[0] != '[' || exactjson.DecodesItself(reflect.New(kind).Interface()) {
		return nil
	}
	var items []json.RawMessage
	switch kind.Kind() {
	case reflect.Struct:
		return shapeOfStruct(kind).require(value)
	case reflect.Slice, reflect.Array:
		_ = json.Unmarshal(value, &items)
	case reflect.Map:
		var members map[string]json.RawMessage
		_ = json.Unmarshal(value, &members)
		for _, name := range slices.Sorted(maps.Keys(members)) {
			items = append(items, members[name])
		}
	}
	for _, item := range items {
		if string(item) == "null" && !isNullable(kind.Elem()) {
			return errors.New("it has a null in a list or a map")
		}
		if err := requireInside(item, kind.Elem()); err != nil {
			return err
		}
	}
	return nil
}

// agree compares only the declared fields, and a field that one reply leaves out
// contradicts nothing.
func (s replyShape) agree(believed, truth []byte) bool {
	a, _ := valueOf(believed).(map[string]any)
	b, _ := valueOf(truth).(map[string]any)
	return !slices.ContainsFunc(s.names, func(name string) bool {
		return a[name] != nil && b[name] != nil && !sameValue(a[name], b[name])
	})
}

// valueOf keeps numbers as they were written. It returns nil for what is not JSON.
func valueOf(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value)
	return value
}

// sameValue takes 1.50 for 1.5, but rounds no digit away: as float64s, two ids above 2^53
// can be equal.
func sameValue(a, b any) bool {
	switch a := a.(type) {
	case map[string]any:
		b, ok := b.(map[string]any)
		names := slices.Sorted(maps.Keys(a))
		differs := func(name string) bool { return !sameValue(a[name], b[name]) }
		return ok && slices.Equal(names, slices.Sorted(maps.Keys(b))) && !slices.ContainsFunc(names, differs)
	case []any:
		b, ok := b.([]any)
		return ok && slices.EqualFunc(a, b, sameValue)
	case json.Number:
		b, ok := b.(json.Number)
		return ok && decimalOf(string(a)) == decimalOf(string(b))
	}
	return a == b
}
