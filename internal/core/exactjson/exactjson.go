// Package exactjson encodes an application's own types, for the cell and for its clients alike.
//
// It uses encoding/json, by which those types are read. Quicker libraries differ from that in
// what they leave out. But encoding/json too changes what it can't carry, and says nothing: it
// mends text that is not UTF-8, and drops what has no place to go. No list of such cases is
// complete, so whatever is encoded is decoded again. A type that codes itself is trusted.
package exactjson

import (
	"encoding/json"
	"errors"
	"reflect"
	"unicode/utf8"
)

var errChanged = errors.New("JSON would change a part of it")

// Marshal is json.Marshal, but refuses a value that its JSON does not stand for.
func Marshal(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil || value == nil {
		return encoded, err
	}
	before, after := reflect.ValueOf(value), reflect.New(reflect.TypeOf(value)).Elem()
	// A part that is only ever written may be skipped as of the wrong type, which harms no other part.
	err = json.Unmarshal(encoded, after.Addr().Interface())
	if _, skipped := errors.AsType[*json.UnmarshalTypeError](err); err != nil && !skipped {
		after = before // Most of what JSON loses shows in the value itself.
	}
	if !cameBack(before, after) {
		return nil, errChanged
	}
	return encoded, nil
}

// PointerTo returns a pointer to a copy of the value, unless that is nil or a pointer. Without
// one, encoding/json passes over a field's method that takes a pointer, such as that of a big.Int.
func PointerTo(value any) any {
	given := reflect.ValueOf(value)
	if value == nil || given.Kind() == reflect.Pointer {
		return value
	}
	pointer := reflect.New(given.Type())
	pointer.Elem().Set(given)
	return pointer.Interface()
}

// cameBack reports whether a value is the same after it was encoded and decoded. An empty
// slice or map may have become nil.
func cameBack(before, after reflect.Value) bool {
	if CodesItself(reflect.New(before.Type()).Interface()) {
		return hasOwnEncoding(before)
	}
	switch before.Kind() {
	case reflect.String:
		return before.Equal(after) && utf8.ValidString(before.String())
	case reflect.Interface:
		_, err := Marshal(before.Interface()) // JSON keeps no type, so only its contents can come back.
		return err == nil
	case reflect.Pointer:
		return before.IsNil() || !after.IsNil() && cameBack(before.Elem(), after.Elem()) || after.IsNil() && isNull(before)
	case reflect.Struct:
		for field, value := range before.Fields() {
			switch {
			case field.Tag.Get("json") == "-" || field.Name == "_":
			case !field.IsExported() && !field.Anonymous && value.IsZero():
			case !field.IsExported() && !EmbedsStruct(field), !cameBack(value, after.FieldByIndex(field.Index)):
				return false
			}
		}
		return true
	case reflect.Slice, reflect.Array:
		for i := range min(before.Len(), after.Len()) {
			if !cameBack(before.Index(i), after.Index(i)) {
				return false
			}
		}
		return before.Len() == after.Len()
	case reflect.Map:
		ownKeys := CodesItself(reflect.New(before.Type().Key()).Interface())
		for key, value := range before.Seq2() {
			if back := after.MapIndex(key); back.IsValid() && !cameBack(value, back) || !ownKeys && (!back.IsValid() || !cameBack(key, key)) {
				return false
			}
		}
		return ownKeys || before.Len() == after.Len()
	}
	return before.Equal(after)
}

// hasOwnEncoding is for a value whose type codes itself. It is false if that encoding is an embedded
// field's, or if encoding/json passes it over: a big.Int in a map or an any is written as {}.
func hasOwnEncoding(value reflect.Value) bool {
	kind := value.Type()
	outer, _ := EmbeddedCoder(encodesItself, kind)
	byPointerOnly := encodesItself(reflect.New(kind).Interface()) && !encodesItself(reflect.Zero(kind).Interface())
	return outer == nil && (value.CanAddr() || !byPointerOnly)
}

// isNull reports whether a pointer leads to nothing, as one to a nil slice does.
func isNull(pointer reflect.Value) bool {
	if inner := pointer.Elem(); inner.Kind() == reflect.Struct {
		return inner.IsZero() // It is embedded, and all of its fields were left out.
	}
	encoded, _ := json.Marshal(pointer.Interface())
	return string(encoded) == "null"
}
