package exactjson

import (
	"encoding"
	"encoding/json"
	"reflect"
)

// CodesItself reports whether the value has a method that encodes or decodes it, as JSON or as text.
func CodesItself(value any) bool {
	return encodesItself(value) || DecodesItself(value)
}

func encodesItself(value any) bool {
	_, toJSON := value.(json.Marshaler)
	_, toText := value.(encoding.TextMarshaler)
	return toJSON || toText
}

// DecodesItself reports whether the target has a method that decodes it, from JSON or from text.
func DecodesItself(target any) bool {
	_, fromJSON := target.(json.Unmarshaler)
	_, fromText := target.(encoding.TextUnmarshaler)
	return fromJSON || fromText
}

// EmbedsStruct reports whether the field is an embedded struct, or an embedded pointer to one.
func EmbedsStruct(field reflect.StructField) bool {
	kind := field.Type
	if kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	return field.Anonymous && kind.Kind() == reflect.Struct
}

// EmbeddedCoder finds a struct that has taken on the encoding of one of its several fields, and
// that field's type. isCoder is given a pointer to each embedded type.
func EmbeddedCoder(isCoder func(any) bool, kind reflect.Type) (outer, coder reflect.Type) {
	if kind.Kind() != reflect.Struct {
		return nil, nil
	}
	for field := range kind.Fields() {
		inner := field.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		switch {
		case !field.Anonymous || !isCoder(reflect.New(inner).Interface()):
		case kind.NumField() > 1:
			return kind, inner
		case inner != kind:
			return EmbeddedCoder(isCoder, inner)
		}
	}
	return nil, nil
}
