package ondisk

import (
	"math"

	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// appendStateKey is told which set a plain value is in. Histories have only one.
func AppendStateKey(key []byte, tenant string, claim planning.Claim, secondSet bool) []byte {
	kind := byte('h')
	if !claim.History {
		kind = kindOfValues(secondSet)
	}
	key = append(append(append(key, kind), tenant...), '/')
	return append(append(append(key, claim.State...), '/'), claim.Key...)
}

func kindOfValues(secondSet bool) byte {
	if secondSet {
		return 'v'
	}
	return 's'
}

// valuesPrefix begins the keys of one set of a tenant's plain values, and no others.
func ValuesPrefix(tenant string, secondSet bool) string {
	return string(kindOfValues(secondSet)) + tenant + "/"
}

// setValue deletes a plain value that is empty.
func SetValue(t *table.Table, key, value []byte) {
	if len(value) == 0 {
		value = nil
	}
	t.Set(string(key), value)
}

// Entry is one line of a history.
type Entry = shelf.Entry

// These select every entry that has not expired.
const (
	AnyTime     = math.MinInt64
	AnyPosition = math.MaxUint64
)

func HistoryKey(tenant string, claim planning.Claim) string {
	return string(AppendHistoryKey(nil, tenant, claim))
}

// HistoryKeys returns that of each claim.
func HistoryKeys(tenant string, claims []planning.Claim) (keys []string) {
	for _, claim := range claims {
		keys = append(keys, HistoryKey(tenant, claim))
	}
	return keys
}

func AppendHistoryKey(key []byte, tenant string, claim planning.Claim) []byte {
	key = append(append(key, tenant...), '/')
	return append(append(append(key, claim.State...), '/'), claim.Key...)
}

// eraMS has a reader pass over few entries that no longer count, and a checkpoint list few eras.
func EraMS(settings *wire.Settings) int64 {
	return max(settings.GetWindowMs()/16, settings.GetRetentionMs()/512)
}

// entriesOf decodes a history that this cell has made.
func EntriesOf(history []byte, fail func(error)) []Entry {
	entries, err := shelf.Decode(history)
	if err != nil {
		fail(err)
	}
	return entries
}
