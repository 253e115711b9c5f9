package fhir

import (
	"encoding/json"
	"reflect"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"
)

// medicationRequest adds what the library's type lacks.
type medicationRequest struct {
	r4.MedicationRequest
	ResourceType string      `json:"resourceType"`
	Contained    []contained `json:"contained"`
	// sent has the same again, sorted, for the allow-list and the digest.
	sent node
}

// contained may be any resource, and is read only as far as a Medication is.
type contained struct {
	ResourceType string                    `json:"resourceType"`
	ID           string                    `json:"id"`
	Status       string                    `json:"status"`
	Code         *r4.CodeableConcept       `json:"code"`
	Ingredient   []r4.MedicationIngredient `json:"ingredient"`
}

// A model is what reflection says of one of those types, less any pointer to it.
type model struct {
	reflect.Type
	// fields is nil but for a struct, and item but for a slice. folded has the fields by their names in lower case.
	fields, folded map[string]field
	item           *model
	// isCode says that the type is one of the library's lists of codes.
	isCode bool
}

type field struct {
	index []int
	*model
}

var (
	requestModel                        = modelOf(reflect.TypeFor[medicationRequest](), map[reflect.Type]*model{})
	textType, numberType, containedType = reflect.TypeFor[string](), reflect.TypeFor[json.Number](), reflect.TypeFor[contained]()
)

func modelOf(t reflect.Type, known map[reflect.Type]*model) *model {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if known[t] != nil {
		return known[t]
	}
	m := &model{Type: t, isCode: reflect.PointerTo(t).Implements(reflect.TypeFor[json.Unmarshaler]())}
	switch known[t] = m; t.Kind() {
	case reflect.Slice:
		m.item = modelOf(t.Elem(), known)
	case reflect.Struct:
		m.fields, m.folded = map[string]field{}, map[string]field{}
		for _, f := range reflect.VisibleFields(t) {
			if name, _, _ := strings.Cut(f.Tag.Get("json"), ","); name != "" {
				m.fields[name] = field{f.Index, modelOf(f.Type, known)}
				m.folded[strings.ToLower(name)] = m.fields[name]
			}
		}
	}
	return m
}

// fill is json.Unmarshal for a node whose shape has been checked. It sets only a value of the very type
// that is wanted. What an integer, a null or a misfit means is still up to encoding/json.
func (m *model) fill(value reflect.Value, n node) bool {
	switch {
	case m.Type == textType && n.isText():
		pointee(value).SetString(n.text())
	case m.item != nil && n.isList():
		value.Grow(len(n.parts))
		value.SetLen(len(n.parts))
		for i, item := range n.parts {
			if !m.item.fill(value.Index(i), item) {
				return false
			}
		}
	case m.fields != nil && n.isObject():
		value = pointee(value)
		for _, member := range n.parts {
			if f, found := m.fieldInAnyCase(member.name); found && !f.fill(value.FieldByIndex(f.index), member) {
				return false
			}
		}
	case m.Type == numberType && n.isNumber():
		pointee(value).SetString(n.raw)
	case m.Kind() == reflect.Bool && (n.raw == "true" || n.raw == "false"):
		pointee(value).SetBool(n.raw == "true")
	case m.isCode && n.isText():
		return pointee(value).Addr().Interface().(json.Unmarshaler).UnmarshalJSON([]byte(n.raw)) == nil
	default:
		return json.Unmarshal([]byte(n.raw), value.Addr().Interface()) == nil
	}
	return true
}

// fieldInAnyCase matters only in extensions and contained resources. Elsewhere another case is refused.
func (m *model) fieldInAnyCase(name string) (f field, found bool) {
	if f, found = m.fields[name]; !found {
		f, found = m.folded[strings.ToLower(name)]
	}
	return f, found
}

func pointee(value reflect.Value) reflect.Value {
	if value.Kind() != reflect.Pointer {
		return value
	}
	value.Set(reflect.New(value.Type().Elem()))
	return value.Elem()
}
