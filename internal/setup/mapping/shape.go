package mapping

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
)

// This file holds a call's table against the types that the application declares. Some of those read or write
// their own JSON, and say what they need only when they are tried. So they are tried on samples.

// ref is the member by which any reply may name its performance.
var ref = app.Field{Name: "ref", Type: reflect.TypeFor[string]()}

func namesOf(fields []app.Field) (names []string) {
	for _, field := range fields {
		names = append(names, field.Name)
	}
	return names
}

// checkNames takes any name for a request that declares none, as a map does.
func (c *callReader) checkNames(s setting, t template) {
	known := append([]string{callField}, namesOf(c.shape.Request)...)
	for name := range t.fields() {
		s.require(c.shape.Request == nil || slices.Contains(known, name), "{%s} is not one of {%s}", name, strings.Join(known, "}, {"))
		c.named = append(c.named, name)
	}
}

func (c *callReader) checkReply(table setting, fields map[string]any) {
	declared := c.shape.Reply
	if !slices.Contains(namesOf(declared), ref.Name) {
		declared = append(slices.Clip(declared), ref)
	}
	before := len(c.problems)
	table.only(namesOf(declared)...)
	whole := sampleOf(declared)
	mapped := maps.Clone(whole)
	for _, field := range declared {
		member := table.get(field.Name)
		if !member.given() {
			member.require(!field.Required, "is missing")
			delete(mapped, field.Name)
		} else if constant, isConstant := constantOf(fields[field.Name]); isConstant {
			mapped[field.Name] = constant
			member.require(json.Unmarshal(encode(constant), reflect.New(field.Type).Interface()) == nil,
				`must be of the type %v, or point into the response, as "/%s" does`, field.Type, field.Name)
			member.require(field.Name != ref.Name, `must differ from call to call: point into the response, as "/id" does, or give "{call}"`)
		}
	}
	if len(c.problems) == before && c.app.Rules.CheckReply(c.index, encode(whole)) == nil {
		err := c.app.Rules.CheckReply(c.index, encode(mapped))
		table.require(err == nil, "would make a bad reply: %v", err)
	}
}

// constantOf returns the value of a leaf that depends on neither the request nor the response.
func constantOf(leaf any) (value any, isConstant bool) {
	switch leaf := leaf.(type) {
	case template:
		return leaf[0], len(leaf) == 1
	case bool, int64, float64:
		return leaf, true
	}
	return nil, false
}

func sampleOf(fields []app.Field) map[string]any {
	sample := map[string]any{}
	for _, field := range fields {
		sample[field.Name] = nil
		for _, value := range []string{`1`, `"1"`, `true`, `[]`, `{}`} {
			if field.Type != nil && json.Unmarshal([]byte(value), reflect.New(field.Type).Interface()) == nil {
				sample[field.Name] = json.RawMessage(value)
				break
			}
		}
	}
	return sample
}

// Fields names all that a system's requests can have.
func Fields(application *app.Definition, system string) (names []string) {
	for index, spec := range application.Rules.Calls() {
		if callid.System(spec.Name) == system {
			names = append(names, namesOf(application.Shape(index).Request)...)
		}
	}
	return names
}

// whatARestoreLacks warns unless the vendor is sent the call's id, and each field without which its task is rebuilt otherwise.
func (c *callReader) whatARestoreLacks(table setting) (unsent, warnings []string) {
	needed := []string{callField}
	whole := sampleOf(c.shape.Request)
	rebuilt := c.app.Rules.Rebuild(c.index, encode(whole), 0)
	for _, name := range namesOf(c.shape.Request) {
		less := maps.Clone(whole)
		delete(less, name)
		if !bytes.Equal(c.app.Rules.Rebuild(c.index, encode(less), 0), rebuilt) {
			needed = append(needed, name)
		}
	}
	if unsent = c.unnamed(needed); len(unsent) == 0 {
		return nil, nil
	}
	return unsent, []string{table.say("does not send {%s}, so the vendor's records may lack what unfence needs after a restore", strings.Join(unsent, "}, {"))}
}

// unnamed returns those of the fields that no template so far has named.
func (c *callReader) unnamed(fields []string) []string {
	return slices.DeleteFunc(slices.Clone(fields), func(name string) bool { return slices.Contains(c.named, name) })
}

// A need is a field without which a setting's text can't be worded. Only a member of a body or a reply that is one field alone can be left out.
type need struct {
	setting
	field string
}

func (c *callReader) noteNeeds(s setting, t template) {
	for name := range t.fields() {
		c.needs = append(c.needs, need{s, name})
	}
}

// checkNeeds refuses a mapping that can't word each request that it will be given. It is given no fact's if it lacks the mark of one.
func (c *callReader) checkNeeds(call *exchange) {
	for _, n := range c.needs {
		i := slices.IndexFunc(c.shape.Request, func(field app.Field) bool { return field.Name == n.field })
		if i < 0 {
			continue
		}
		field := c.shape.Request[i]
		isInAll := field.Required && (!field.NotInFacts || len(call.unsentMarks) > 0)
		n.require(isInAll, `some requests have no {%s}, so this could not be worded: send it as a member of the body by itself, as in x = "{%[1]s}"`, n.field)
	}
}

func (r *reader) fieldsInHeaders() (fields []string) {
	for _, header := range r.headers {
		fields = slices.AppendSeq(fields, header.fields())
	}
	return fields
}
