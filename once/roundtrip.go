package once

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"larchfield.example/unidose/once/strictjson"
)

// encoding/json changes what it can't carry, and says nothing: it rounds a number, mends text
// that is not UTF-8, and drops what has no place to go. No list of such cases is complete. So
// whatever is decoded is held against its JSON, and whatever is encoded is decoded again.
// A type that codes itself is trusted.

var errChanged = errors.New("JSON would change a part of it")

// marshal is json.Marshal, but refuses a value that its JSON does not stand for.
func marshal(value any) ([]byte, error) {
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

// cameBack reports whether a value is the same after it was encoded and decoded. An empty
// slice or map may have become nil.
func cameBack(before, after reflect.Value) bool {
	if codesItself(reflect.New(before.Type()).Interface()) {
		return hasOwnEncoding(before)
	}
	switch before.Kind() {
	case reflect.String:
		return before.Equal(after) && utf8.ValidString(before.String())
	case reflect.Interface:
		_, err := marshal(before.Interface()) // JSON keeps no type, so only its contents can come back.
		return err == nil
	case reflect.Pointer:
		return before.IsNil() || !after.IsNil() && cameBack(before.Elem(), after.Elem()) || after.IsNil() && isNull(before)
	case reflect.Struct:
		for field, value := range before.Fields() {
			switch {
			case field.Tag.Get("json") == "-" || field.Name == "_":
			case !field.IsExported() && !field.Anonymous && value.IsZero():
			case !field.IsExported() && !embedsStruct(field), !cameBack(value, after.FieldByIndex(field.Index)):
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
		ownKeys := codesItself(reflect.New(before.Type().Key()).Interface())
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
	outer, _ := embeddedCoder(encodesItself, kind)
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

// A comparison holds valid JSON against the value that it was decoded into. It passes over
// a member for which a struct has no field.
type comparison struct {
	// longFractions lets a fraction be a float's own value, written to more digits than it needs.
	// Many systems write 0.1 as 0.10000000000000001.
	longFractions bool
}

// changed returns the path of a part that the value does not hold as it was written.
func (c comparison) changed(path string, text []byte, value reflect.Value) (where string, found bool) {
	if string(text) == "null" {
		return "", false
	}
	for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	switch {
	case !value.IsValid():
		return path, true
	case decodesItself(reflect.New(value.Type()).Interface()), value.Type() == reflect.TypeFor[json.Number]():
		return "", false
	case text[0] == '{' && value.Kind() == reflect.Struct:
		return c.changedField(path, text, value)
	case text[0] == '{' && value.Kind() == reflect.Map:
		return c.changedEntry(path, text, value)
	case text[0] == '[' && (value.Kind() == reflect.Slice || value.Kind() == reflect.Array):
		var items []json.RawMessage
		if json.Unmarshal(text, &items) != nil || len(items) != value.Len() {
			return path, true
		}
		for i := 0; i < len(items) && !found; i++ {
			where, found = c.changed(path+"["+strconv.Itoa(i)+"]", items[i], value.Index(i))
		}
		return where, found
	case value.CanFloat():
		return path, !c.sameFloat(string(text), value.Float(), value.Type().Bits())
	case codesItself(reflect.New(value.Type()).Interface()):
		return "", false
	}
	again, _ := json.Marshal(value.Interface())
	return path, !bytes.Equal(again, text) && !sameValue(valueOf(again), valueOf(text))
}

func (c comparison) changedField(path string, object []byte, value reflect.Value) (where string, found bool) {
	fields := fieldsOf(value.Type())
	for name, text := range membersIn(object) {
		i := slices.IndexFunc(fields, func(field jsonField) bool { return field.name == name })
		if i < 0 {
			continue
		}
		field, err := value.FieldByIndexErr(fields[i].index)
		if err != nil {
			return memberPath(path, name), true
		}
		if inner, isText := strictjson.Text(text); fields[i].quoted && isText {
			if text = inner; strictjson.Check(text) != nil {
				return memberPath(path, name), true
			}
		}
		if where, found = c.changed(memberPath(path, name), bytes.TrimSpace(text), field); found {
			break
		}
	}
	return where, found
}

func (c comparison) changedEntry(path string, object []byte, value reflect.Value) (where string, found bool) {
	kind, members := value.Type(), 0
	wholeKeys := kind.Key().Kind() != reflect.String && !decodesItself(reflect.New(kind.Key()).Interface())
	for name, text := range membersIn(object) {
		// A key that decodes itself can't be looked up, so each entry is decoded on its own.
		entry := reflect.New(kind.Elem())
		if members++; json.Unmarshal(text, entry.Interface()) != nil || wholeKeys && !json.Valid([]byte(name)) {
			return memberPath(path, name), true
		}
		if where, found = c.changed(memberPath(path, name), text, entry); found {
			return where, true
		}
	}
	return path, members != value.Len()
}

func (c comparison) sameFloat(written string, float float64, bits int) bool {
	number := decimalOf(written)
	return number == decimalOf(strconv.FormatFloat(float, 'e', -1, bits)) ||
		c.longFractions && number.exponent < 0 && number == decimalOf(strconv.FormatFloat(float, 'e', len(number.digits)-1, bits))
}

// A decimal is a number in a form that is the same for 1.50, 1.5 and 15e-1. It is its digits
// times ten to the exponent.
type decimal struct {
	negative bool
	digits   string
	exponent int64
}

// decimalOf takes a JSON number.
func decimalOf(number string) decimal {
	mantissa, power, _ := strings.Cut(strings.ToLower(number), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	padded := strings.TrimLeft(whole+fraction, "-0")
	digits := strings.TrimRight(padded, "0")
	if digits == "" {
		return decimal{}
	}
	exponent, _ := strconv.ParseInt(power, 10, 62) // None gives zero, and one that is too large gives the largest.
	return decimal{number[0] == '-', digits, exponent + int64(len(padded)-len(digits)-len(fraction))}
}
