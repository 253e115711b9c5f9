package mapping

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// A source is a TOML file in which each value knows its line. It collects what is wrong with them.
type source struct {
	file string
	// lines is by a value's place.
	lines    map[string]int
	lineEnds []int
	problems []problem
}

type problem struct {
	line int
	text string
}

// A setting is one value of a source, or the absence of one.
type setting struct {
	*source
	value any
	// key is for people. place also has the indexes in lists.
	key, place string
	line       int
}

func placeOf(parent, key string) string { return parent + strconv.Quote(key) }

// parse quotes no line in an error, since a header may have a secret in plain text.
func (s *source) parse(text []byte) (setting, error) {
	var top map[string]any
	if err := toml.Unmarshal(text, &top); err != nil {
		if bad, placed := errors.AsType[*toml.DecodeError](err); placed {
			err = explain(bad, text)
		}
		return setting{}, fmt.Errorf("%s: %w", s.file, err)
	}
	s.findLines(text)
	return setting{source: s, value: top, line: 1}, nil
}

// explain names a character such as a curly quote or a no-break space, of which the parser shows only the first byte.
func explain(bad *toml.DecodeError, text []byte) error {
	line, column := bad.Position()
	if lines := bytes.Split(text, []byte("\n")); line <= len(lines) && column <= len(lines[line-1]) {
		if r, size := utf8.DecodeRune(lines[line-1][column-1:]); size > 1 {
			return fmt.Errorf("line %d, column %d: %#U can't stand here: use plain spaces, quotes and letters", line, column, r)
		}
	}
	return fmt.Errorf("line %d: %w", line, bad)
}

func (s *source) findLines(text []byte) {
	end := 0
	for line := range bytes.Lines(text) {
		end += len(line)
		s.lineEnds = append(s.lineEnds, end)
	}
	s.lines = map[string]int{}
	var parser unstable.Parser
	table, rows := "", map[string]int{}
	for parser.Reset(text); parser.NextExpression(); {
		expression := parser.Expression()
		if expression.Kind == unstable.KeyValue {
			s.notePair(table, expression)
			continue
		}
		table = ""
		for keys := expression.Key(); keys.Next(); {
			table = s.note(placeOf(table, string(keys.Node().Data)), keys.Node())
			if keys.IsLast() && expression.Kind == unstable.ArrayTable {
				rows[table]++
			}
			if rows[table] > 0 {
				table = s.note(placeOf(table, strconv.Itoa(rows[table]-1)), keys.Node())
			}
		}
	}
}

func (s *source) note(place string, node *unstable.Node) string {
	if s.lines[place] == 0 && node.Raw.Length > 0 {
		before, _ := slices.BinarySearch(s.lineEnds, int(node.Raw.Offset)+1)
		s.lines[place] = before + 1
	}
	return place
}

func (s *source) notePair(place string, pair *unstable.Node) {
	for keys := pair.Key(); keys.Next(); {
		place = s.note(placeOf(place, string(keys.Node().Data)), keys.Node())
	}
	s.noteInside(place, pair.Value())
}

func (s *source) noteInside(place string, value *unstable.Node) {
	for i, children := 0, value.Children(); children.Next(); i++ {
		if child := children.Node(); child.Kind == unstable.KeyValue {
			s.notePair(place, child)
		} else {
			s.noteInside(s.note(placeOf(place, strconv.Itoa(i)), child), child)
		}
	}
}

func (s *source) err() error {
	slices.SortStableFunc(s.problems, func(a, b problem) int { return cmp.Compare(a.line, b.line) })
	var errs []error
	for _, p := range slices.Compact(s.problems) {
		errs = append(errs, errors.New(p.text))
	}
	return errors.Join(errs...)
}

func (s setting) say(format string, args ...any) string {
	return fmt.Sprintf("%s: line %d: %s: %s", s.file, s.line, s.key, fmt.Sprintf(format, args...))
}

// require returns holds.
func (s setting) require(holds bool, format string, args ...any) bool {
	if !holds {
		s.problems = append(s.problems, problem{s.line, s.say(format, args...)})
	}
	return holds
}

func (s setting) given() bool { return s.value != nil }

// as requires a value of that type, which people know as kind.
func as[T any](s setting, kind string) (value T, ok bool) {
	value, ok = s.value.(T)
	return value, s.require(s.given(), "is missing") && s.require(ok, "must be %s", kind)
}

func (s setting) text() string {
	text, ok := as[string](s, "text in quotes")
	s.require(!ok || text != "", "is empty")
	return text
}

func (s setting) get(key string) setting {
	table, _ := s.value.(map[string]any)
	place := placeOf(s.place, key)
	return setting{s.source, table[key], strings.TrimPrefix(s.key+"."+key, "."), place, cmp.Or(s.lines[place], s.line)}
}

// members goes through a table, which may be absent, in the order of its keys.
func (s setting) members() iter.Seq2[string, setting] {
	return func(yield func(string, setting) bool) {
		table, isTable := s.value.(map[string]any)
		s.require(isTable || !s.given(), "must be a table")
		for _, key := range slices.Sorted(maps.Keys(table)) {
			if !yield(key, s.get(key)) {
				return
			}
		}
	}
}

// only refuses a table's other keys.
func (s setting) only(keys ...string) {
	for key, member := range s.members() {
		member.require(slices.Contains(keys, key), "is not one of %s", strings.Join(keys, ", "))
	}
}

// items returns those of a list, which may be absent.
func (s setting) items() (items []setting) {
	list, isList := s.value.([]any)
	s.require(isList || !s.given(), "must be a list in square brackets")
	for i, value := range list {
		place := placeOf(s.place, strconv.Itoa(i))
		items = append(items, setting{s.source, value, s.key, place, cmp.Or(s.lines[place], s.line)})
	}
	return items
}
