package once

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"larchfield.example/unidose/once/strictjson"
)

// A replyShape is the JSON names of a reply's fields, and which of them may be left out.
type replyShape struct {
	names        []string
	optional     []bool
	sharesMemory bool
}

func shapeOf[A any]() (shape replyShape) {
	reply := reflect.TypeFor[A]()
	if reply.Kind() != reflect.Struct {
		panic(fmt.Sprintf("once: a reply must be a struct, which %v is not", reply))
	}
	shape.sharesMemory = sharesMemory(reply)
	for _, field := range fieldsOf(reply) {
		shape.names, shape.optional = append(shape.names, field.name), append(shape.optional, field.optional)
	}
	return shape
}

// decode takes no missing or odd field for false or zero: that would be a guess. Its
// errors quote nothing from the reply, so they may be logged.
func (s replyShape) decode(encoded []byte, reply any) error {
	if err := strictjson.Check(encoded); err != nil {
		return err
	}
	if own, ok := reply.(json.Unmarshaler); ok {
		return own.UnmarshalJSON(encoded)
	}
	values := make([][]byte, len(s.names))
	if err := strictjson.Members(encoded, s.names, values); err != nil {
		return err
	}
	for i, value := range values {
		if !s.optional[i] && (value == nil || string(value) == "null") {
			return fmt.Errorf("it lacks %s", s.names[i])
		}
	}
	if err := json.Unmarshal(encoded, reply); err != nil {
		return errors.New("one of its fields has the wrong type")
	}
	if checked, ok := reply.(interface{ Check() error }); ok {
		return checked.Check()
	}
	return nil
}

// agree compares only the declared fields, and a field that one reply leaves out
// contradicts nothing.
func (s replyShape) agree(believed, truth []byte) bool {
	var a, b map[string]any
	if json.Unmarshal(believed, &a) != nil || json.Unmarshal(truth, &b) != nil {
		return true
	}
	return !slices.ContainsFunc(s.names, func(name string) bool {
		return a[name] != nil && b[name] != nil && !reflect.DeepEqual(a[name], b[name])
	})
}
