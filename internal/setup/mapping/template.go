package mapping

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// callField stands for the call's id.
const callField = "call"

// A template is text and the names of fields in turn. It begins and ends with text.
type template []string

var braces = regexp.MustCompile(`\{\{|\}\}|\{[^{}]+\}|[{}]`)

func readTemplate(s setting, text string) template {
	t, done := template{""}, 0
	for _, at := range braces.FindAllStringIndex(text, -1) {
		t[len(t)-1] += text[done:at[0]]
		switch found := text[at[0]:at[1]]; found {
		case "{{", "}}":
			t[len(t)-1] += found[:1]
		case "{", "}":
			s.require(false, "has a lone %s: write a field as {name}, and the brace itself twice", found)
		default:
			t = append(t, found[1:len(found)-1], "")
		}
		done = at[1]
	}
	t[len(t)-1] += text[done:]
	return t
}

func (t template) isLoneField() bool { return len(t) == 3 && t[0]+t[2] == "" }

func (t template) fields() iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := 1; i < len(t) && yield(t[i]); i += 2 {
		}
	}
}

// A pointer is a JSON Pointer (RFC 6901), as its steps.
type pointer []string

var (
	pointerPattern = regexp.MustCompile(`^(/([^/~]|~[01])*)+$`)
	unescapeStep   = strings.NewReplacer("~1", "/", "~0", "~")
)

func readPointer(s setting, text string) (p pointer) {
	s.require(pointerPattern.MatchString(text), `%q is not a JSON Pointer, such as "/items/0/id"`, text)
	for _, step := range strings.Split(text, "/")[1:] {
		p = append(p, unescapeStep.Replace(step))
	}
	return p
}

var errTwice = errors.New("its body has twice a member that the mapping reads")

// find takes valid JSON. The result keeps the value's own text, so no digit of a long number is lost.
func (p pointer) find(value gjson.Result) (_ gjson.Result, err error) {
	for _, step := range p {
		if !value.IsObject() && !value.IsArray() {
			return gjson.Result{}, err
		}
		var found gjson.Result
		index := 0
		value.ForEach(func(key, member gjson.Result) bool {
			if value.IsArray() {
				key.Str = strconv.Itoa(index)
				index++
			}
			if key.Str == step && found.Exists() {
				err = errTwice
			} else if key.Str == step {
				found = member
			}
			return true
		})
		value = found
	}
	return value, err
}

// A scope is what templates and pointers are filled from.
type scope struct {
	call              string
	request, response gjson.Result
}

func (s scope) field(name string) (gjson.Result, error) {
	if name == callField {
		return gjson.ParseBytes(encode(s.call)), nil
	}
	return pointer{name}.find(s.request)
}

// text fills a template. escape is given all that comes before a value, and the value.
func (s scope) text(t template, escape func(before, value string) string) (string, error) {
	text := t[0]
	for i := 1; i < len(t); i += 2 {
		value, err := s.field(t[i])
		switch {
		case err != nil, value.Type == gjson.Null, value.Type == gjson.JSON:
			return "", fmt.Errorf("the request has no text, number or boolean for {%s}", t[i])
		case value.Type == gjson.String:
			text += escape(text, value.Str) + t[i+1]
		default:
			text += escape(text, value.Raw) + t[i+1]
		}
	}
	return text, nil
}

func verbatim(_, value string) string { return value }

// fill returns a tree's value. That is nil for a lone field or a pointer that finds nothing, and a table leaves it out.
func (s scope) fill(tree any) (any, error) {
	switch tree := tree.(type) {
	case map[string]any:
		table := map[string]any{}
		for key, member := range tree {
			value, err := s.fill(member)
			if err != nil {
				return nil, err
			}
			if value != nil {
				table[key] = value
			}
		}
		return table, nil
	case []any:
		list, errs := make([]any, len(tree)), make([]error, len(tree))
		for i, item := range tree {
			list[i], errs[i] = s.fill(item)
		}
		return list, errors.Join(errs...)
	case pointer:
		return raw(tree.find(s.response))
	case template:
		if tree.isLoneField() {
			return raw(s.field(tree[1]))
		}
		return s.text(tree, verbatim)
	}
	return tree, nil
}

func raw(value gjson.Result, err error) (any, error) {
	if !value.Exists() {
		return nil, err
	}
	return json.RawMessage(value.Raw), err
}

// encode sorts a table's keys, so equal values have equal bytes.
func encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // Every value here is made of checked constants and valid JSON.
	return bytes.TrimSpace(text.Bytes())
}
