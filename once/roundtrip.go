package once

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"larchfield.example/unidose/internal/core/exactjson"
	"larchfield.example/unidose/once/strictjson"
)

// encoding/json changes what it can't carry, and says nothing. So whatever is decoded is held
// against its JSON here, as package exactjson decodes again whatever is encoded.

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
	case exactjson.DecodesItself(reflect.New(value.Type()).Interface()), value.Type() == reflect.TypeFor[json.Number]():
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
	case exactjson.CodesItself(reflect.New(value.Type()).Interface()):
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
	wholeKeys := kind.Key().Kind() != reflect.String && !exactjson.DecodesItself(reflect.New(kind.Key()).Interface())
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
