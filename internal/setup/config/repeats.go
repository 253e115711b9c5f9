package config

import (
	"bytes"
	"hash/maphash"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Each of an application's [[tables]] may have its own copy of thousands of rows, as [[tables.rows]] or as rows = [...].
// The decoder is shown each different row once, and the copies then share what it made. See journal/vocabularies.md.

// readAbridged calls decode, which fills in the sections that reset last returned. If the abridged text won't do, it begins again with the whole.
func readAbridged(whole []byte, reset func() (sections any), decode func(text []byte) error) error {
	sections := reset()
	text, repeats := abridge(whole, sections)
	if err := decode(text); len(text) == len(whole) || err == nil && repeats.restore(sections) {
		return err
	}
	reset()
	return decode(whole)
}

// repeats say where the rows of each list are.
type repeats struct {
	lists []*rowList
	// tables counts each kind of [[table]].
	tables map[string]int
}

// A rowList is one key of one [[table]].
type rowList struct {
	table, key string
	// place is its table's among those of that kind.
	place int
	// rows has one for each piece that the file gives it, and kept counts those that the decoder is shown.
	rows []*piece
	kept int
}

// A piece is the first text of its kind: one row, or all the rows of a list that is written inline.
type piece struct {
	text   []byte
	list   *rowList
	place  int
	inline bool
}

type abridger struct {
	repeats
	whole, short []byte
	// copied is how much of whole has been dealt with.
	copied int
	seed   maphash.Seed
	pieces map[uint64]*piece
	// table is the kind that is being read, if it is one of the application's, and open has its lists, and nil for its other keys.
	table string
	open  map[string]*rowList
	// row is the list whose row began at rowStart, if one is being read. atTop says that keys are the table's own.
	row      *rowList
	rowStart int
	atTop    bool
}

// abridge leaves only the line ends of each piece that has come before. It returns the whole text, and
// no repeats, if that is malformed or a table's parts are not together.
func abridge(whole []byte, sections any) ([]byte, repeats) {
	if sections == nil {
		return whole, repeats{}
	}
	a := abridger{repeats: repeats{tables: map[string]int{}}, whole: whole, seed: maphash.MakeSeed(), pieces: map[uint64]*piece{}}
	var parser unstable.Parser
	var path [][]byte
	for parser.Reset(whole); parser.NextExpression(); {
		expression := parser.Expression()
		if expression.Kind == unstable.KeyValue && !a.atTop {
			continue
		}
		path = path[:0]
		start := len(whole)
		for parts := expression.Key(); parts.Next(); {
			path, start = append(path, parts.Node().Data), min(start, int(parts.Node().Raw.Offset))
		}
		var plain bool
		if expression.Kind == unstable.KeyValue {
			plain = a.value(path, expression)
		} else {
			plain = a.header(path, expression.Kind == unstable.ArrayTable, bytes.LastIndexByte(whole[:start], '\n')+1, sections)
		}
		if !plain {
			return whole, repeats{}
		}
	}
	if a.endRow(len(whole)); parser.Error() != nil || a.copied == 0 {
		return whole, repeats{}
	}
	return append(a.short, whole[a.copied:]...), a.repeats
}

// header reports false for one that may add to a row other than the last, or that spells a list in a second way.
func (a *abridger) header(path [][]byte, isArray bool, start int, sections any) bool {
	inTable := len(path) > 1 && a.table == string(path[0])
	if a.atTop = false; inTable && len(path) > 2 && a.row != nil && a.row.key == string(path[1]) {
		return true
	}
	switch a.endRow(start); {
	case inTable && len(path) == 2 && isArray:
		a.row, a.rowStart = a.listOf(path[1]), start
		return a.row != nil
	case inTable:
		folded := strings.ToLower(string(path[1]))
		list := a.open[folded]
		a.open[folded] = nil
		return list == nil
	case listNamed(reflect.ValueOf(sections).Elem(), string(path[0])).IsValid():
		a.table, a.open, a.atTop = string(path[0]), map[string]*rowList{}, true
		a.tables[a.table]++
		return isArray && len(path) == 1
	}
	a.table = ""
	return a.tables[strings.ToLower(string(path[0]))] == 0
}

// value reports false for a second value of a list.
func (a *abridger) value(path [][]byte, expression *unstable.Node) bool {
	folded, rows := strings.ToLower(string(path[0])), expression.Value()
	if list, taken := a.open[folded]; taken {
		return list == nil
	}
	if len(path) == 1 && rows.Kind == unstable.Array && rows.Child().Valid() && rows.Child().Kind == unstable.InlineTable {
		a.take(a.listOf(path[0]), int(expression.Raw.Offset), int(expression.Raw.Offset+expression.Raw.Length), true)
	} else {
		a.open[folded] = nil
	}
	return true
}

// listOf returns nil for a key that was written inline or in another case before. The decoder must judge that.
func (a *abridger) listOf(key []byte) *rowList {
	folded := strings.ToLower(string(key))
	list, taken := a.open[folded]
	if !taken {
		list = &rowList{table: a.table, key: string(key), place: a.tables[a.table] - 1}
		a.open[folded], a.lists = list, append(a.lists, list)
	} else if list == nil || list.key != string(key) || list.rows[0].inline {
		return nil
	}
	return list
}

func (a *abridger) endRow(end int) {
	if a.row != nil {
		a.take(a.row, a.rowStart, end, false)
		a.row = nil
	}
}

func (a *abridger) take(list *rowList, start, end int, inline bool) {
	text := bytes.TrimSpace(a.whole[start:end])
	sum := maphash.Bytes(a.seed, text)
	first := a.pieces[sum]
	if first != nil && first.list.table == list.table && bytes.Equal(first.text, text) {
		a.short = append(a.short, a.whole[a.copied:start]...)
		for range bytes.Count(a.whole[start:end], []byte("\n")) {
			a.short = append(a.short, '\n')
		}
		a.copied = end
	} else {
		first = &piece{text, list, list.kept, inline}
		a.pieces[sum] = first
		list.kept++
	}
	list.rows = append(list.rows, first)
}

// listNamed returns the field that has exactly that key, if it is a slice of structs.
func listNamed(table reflect.Value, key string) reflect.Value {
	for field, value := range table.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if name == key && field.IsExported() && value.Kind() == reflect.Slice && field.Type.Elem().Kind() == reflect.Struct {
			return value
		}
	}
	return reflect.Value{}
}

// restore fills in the rows that were left out. It reports false if what was decoded is not as it was counted.
func (r repeats) restore(sections any) bool {
	decoded, fields := map[*rowList]reflect.Value{}, map[*rowList]reflect.Value{}
	for _, list := range r.lists {
		tables := listNamed(reflect.ValueOf(sections).Elem(), list.table)
		if tables.Len() != r.tables[list.table] {
			return false
		}
		field := listNamed(tables.Index(list.place), list.key)
		if isWhole := list.rows[0].inline && list.kept == 1; !field.IsValid() || !isWhole && field.Len() != list.kept {
			return false
		}
		fields[list], decoded[list] = field, field.Slice(0, field.Len())
	}
	for i, list := range r.lists {
		twin := slices.IndexFunc(r.lists[:i], func(earlier *rowList) bool { return slices.Equal(earlier.rows, list.rows) })
		switch field := fields[list]; {
		case twin >= 0:
			field.Set(fields[r.lists[twin]])
		case list.kept < len(list.rows):
			field.Set(reflect.MakeSlice(field.Type(), len(list.rows), len(list.rows)))
			for at, row := range list.rows {
				field.Index(at).Set(decoded[row.list].Index(row.place))
			}
		}
	}
	return true
}
