package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// keyCheck finds the keys that none of several structs has. The decoder can't be asked
// that: it knows one struct at a time, misnames the keys of an inline table, and reads the
// whole file again for each key that it reports.
type keyCheck struct {
	// alsoKnown are dotted keys that are read without a struct.
	alsoKnown []string
	// lines gives the line of each dotted key.
	lines  func() map[string]int
	fields map[reflect.Type][]reflect.StructField
}

func (c keyCheck) fieldsOf(t reflect.Type) []reflect.StructField {
	if c.fields[t] == nil {
		c.fields[t] = reflect.VisibleFields(t)
	}
	return c.fields[t]
}

// linesOfKeys finds the last line on which a valid file has each key, but for those of inline tables.
func linesOfKeys(text []byte) map[string]int {
	var parser unstable.Parser
	var header []string
	lines, line, counted := map[string]int{}, 1, uint32(0)
	for parser.Reset(text); parser.NextExpression(); {
		expression, path := parser.Expression(), slices.Clip(header)
		if expression.Kind != unstable.KeyValue {
			path = nil
		}
		for parts := expression.Key(); parts.Next(); {
			part := parts.Node()
			line, counted = line+bytes.Count(text[counted:part.Raw.Offset], []byte("\n")), part.Raw.Offset
			path = append(path, string(part.Data))
			lines[strings.Join(path, ".")] = line
		}
		if expression.Kind != unstable.KeyValue {
			header = path
		}
	}
	return lines
}

// refuseUnknown names each key in what was written that has no field in any of the types.
// prefix is the dotted key of what was written, with its last dot.
func (c keyCheck) refuseUnknown(prefix string, written any, types ...reflect.Type) error {
	var errs []error
	switch written := written.(type) {
	case []any:
		for _, row := range written {
			errs = append(errs, c.refuseUnknown(prefix, row, types...))
		}
	case table:
		for _, key := range slices.Sorted(maps.Keys(written)) {
			path := prefix + key
			if inner := c.typesOfKey(key, types); inner != nil {
				errs = append(errs, c.refuseUnknown(path+".", written[key], inner...))
			} else if strings.Contains(key, ".") || !slices.Contains(c.alsoKnown, strings.ToLower(path)) {
				errs = append(errs, c.unknown(path))
			}
		}
	}
	return errors.Join(errs...)
}

func (c keyCheck) unknown(path string) error {
	if line, known := c.lines()[path]; known {
		return fmt.Errorf("line %d: unknown setting %s", line, path)
	}
	return fmt.Errorf("unknown setting %s", path)
}

// typesOfKey returns the types that a table's key is decoded into: an application may have a
// table of its own called doors. Like the decoder, it ignores case.
func (c keyCheck) typesOfKey(key string, tables []reflect.Type) (types []reflect.Type) {
	for _, t := range tables {
		for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
			t = t.Elem()
		}
		switch t.Kind() {
		case reflect.Interface:
			types = append(types, t)
		case reflect.Map:
			types = append(types, t.Elem())
		case reflect.Struct:
			for _, field := range c.fieldsOf(t) {
				name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
				if field.IsExported() && name != "-" && strings.EqualFold(cmp.Or(name, field.Name), key) {
					types = append(types, field.Type)
				}
			}
		}
	}
	return types
}
