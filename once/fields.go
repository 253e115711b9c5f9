package once

import (
	"bytes"
	"encoding/json"
	"iter"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"larchfield.example/unidose/internal/core/exactjson"
	"larchfield.example/unidose/once/strictjson"
)

// A jsonField is a field of a struct, as encoding/json sees it.
type jsonField struct {
	name     string
	kind     reflect.Type
	index    []int
	optional bool
	// quoted says that it is tagged "string", so its JSON is written inside a string.
	quoted bool
	// marksFact says that it is tagged once:"fact".
	marksFact bool
}

func fieldsOf(object reflect.Type) (fields []jsonField) {
	for field := range object.Fields() {
		tag := strings.Split(field.Tag.Get("json"), ",")
		inner := field.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		switch {
		case exactjson.EmbedsStruct(field) && tag[0] == "":
			for _, promoted := range fieldsOf(inner) {
				promoted.index = slices.Concat(field.Index, promoted.index)
				fields = append(fields, promoted)
			}
			continue
		case !field.IsExported() && !exactjson.EmbedsStruct(field) || field.Tag.Get("json") == "-":
			continue
		case tag[0] == "":
			tag[0] = field.Name
		}
		optional := field.Type.Kind() == reflect.Pointer || slices.Contains(tag[1:], "omitempty") || slices.Contains(tag[1:], "omitzero")
		// encoding/json ignores the tag on all but a bool, a number or a string.
		quoted := slices.Contains(tag[1:], "string") && (inner.Kind() <= reflect.Float64 || inner.Kind() == reflect.String)
		fields = append(fields, jsonField{tag[0], field.Type, field.Index, optional, quoted, field.Tag.Get("once") == "fact"})
	}
	return fields
}

// membersIn yields those of a valid object, in the order that they are written.
func membersIn(object []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		decoder := json.NewDecoder(bytes.NewReader(object))
		for _, _ = decoder.Token(); decoder.More(); {
			key, _ := decoder.Token()
			name, _ := key.(string)
			var value json.RawMessage
			if decoder.Decode(&value) != nil || !yield(name, value) {
				return
			}
		}
	}
}

func memberPath(object, name string) string {
	if object == "" {
		return name
	}
	return object + "." + name
}

// maxEchoedName is how much of an unknown field's name an error repeats.
const maxEchoedName = 64

// parse is the default parser. encoding/json alone would drop a field that it does
// not know, such as "dry_run", pick one of two amounts, and take a missing one for zero.
// Each of those is a guess at what the client meant. The body may repeat what its path says.
func (c checker) parse(body []byte, inPath map[string]string, request any) error {
	if strictjson.Check(body) != nil || !isObject(body) {
		return &FieldError{Field: "body", Problem: "must be one JSON object"}
	}
	if err := c.value("", bytes.TrimSpace(body), reflect.TypeOf(request).Elem(), inPath); err != nil {
		return err
	}
	if json.Unmarshal(body, request) != nil {
		return &FieldError{Field: "body", Problem: "has a value of the wrong type"}
	}
	if path, found := (comparison{}).changed("", bytes.TrimSpace(body), reflect.ValueOf(request)); found {
		return badField(path, "can't be kept exactly as it is written")
	}
	return nil
}

func isObject(body []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(body), []byte("{")) }

// A checker holds valid JSON against the type that it is meant for. In its methods, path
// names the value.
type checker struct {
	// mayLack lets an object leave out any field.
	mayLack bool
}

func (c checker) value(path string, value []byte, kind reflect.Type, inPath map[string]string) error {
	if string(value) == "null" {
		if isNullable(kind) {
			return nil
		}
		return badField(path, "must not be null")
	}
	for kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	is := func(kinds ...reflect.Kind) bool { return slices.Contains(kinds, kind.Kind()) }
	switch target := reflect.New(kind).Interface(); {
	case exactjson.DecodesItself(target):
	case value[0] == '{' && is(reflect.Struct, reflect.Map, reflect.Interface):
		return c.object(path, value, kind, inPath)
	case value[0] == '[' && is(reflect.Slice, reflect.Array, reflect.Interface):
		return c.list(path, value, kind)
	}
	if json.Unmarshal(value, reflect.New(kind).Interface()) != nil {
		return badField(path, "has the wrong type, or is out of range")
	}
	return nil
}

func isNullable(kind reflect.Type) bool {
	return slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface}, kind.Kind())
}

func (c checker) list(path string, list []byte, kind reflect.Type) error {
	var items []json.RawMessage
	if json.Unmarshal(list, &items) != nil || kind.Kind() == reflect.Array && len(items) != kind.Len() {
		return badField(path, "has the wrong length")
	}
	for i, item := range items {
		if err := c.value(path+"["+strconv.Itoa(i)+"]", item, elementOf(kind), nil); err != nil {
			return err
		}
	}
	return nil
}

func elementOf(container reflect.Type) reflect.Type {
	if container.Kind() == reflect.Interface {
		return container
	}
	return container.Elem()
}

func (c checker) object(path string, object []byte, kind reflect.Type, inPath map[string]string) error {
	if path != "" {
		path += "."
	}
	var fields []jsonField
	if kind.Kind() == reflect.Struct {
		fields = fieldsOf(kind)
	}
	seen := map[string]bool{}
	for name, value := range membersIn(object) {
		var err error
		i := slices.IndexFunc(fields, func(field jsonField) bool { return field.name == name })
		switch expected, isInPath := inPath[name]; {
		case seen[name]:
			err = badField(path+name, "is given twice")
		case kind.Kind() != reflect.Struct:
			err = c.value(path+name, value, elementOf(kind), nil)
		case i >= 0 && fields[i].quoted && string(value) != "null":
		case i >= 0:
			err = c.value(path+name, value, fields[i].kind, nil)
		case !isInPath:
			err = badField(path+name, "is not a known field")
		default:
			if text, _ := strictjson.Text(value); string(text) != expected {
				err = badField(name, "differs from the one in the path")
			}
		}
		if seen[name] = true; err != nil {
			return err
		}
	}
	for _, field := range fields {
		if !field.optional && !c.mayLack && !seen[field.name] {
			return badField(path+field.name, "is required")
		}
	}
	return nil
}

func badField(path, problem string) error {
	if path == "" {
		path = "body"
	}
	return &FieldError{Field: path[:min(len(path), maxEchoedName)], Problem: problem}
}
