package migrate

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
)

type mapTable map[string][]byte

func (m mapTable) Get(key string) ([]byte, error) { return m[key], nil }

func (m mapTable) Set(key string, value []byte) error {
	if m[key] = value; value == nil {
		delete(m, key)
	}
	return nil
}

func (m mapTable) Scan(prefix string, visit func(string, []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if strings.HasPrefix(key, prefix) {
			if err := visit(key, m[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (mapTable) Drop(...string) {}

func (mapTable) ScanRecords(func(uint64, []byte) error) error { return nil }

func (mapTable) Append(archive.Kind, archive.Item) error { return nil }

func made(fill func(*message)) []byte {
	m := &message{}
	fill(m)
	encoded, _ := m.encode()
	return encoded
}

func TestARecoveryThatIsUnderWayIsRefusedByName(t *testing.T) {
	fenced := made(func(state *message) { state.addChild(52) })
	for name, c := range map[string]struct {
		format int
		state  []byte
		table  mapTable
		want   string
	}{
		"a fence of format 7":  {7, fenced, nil, "cell a is fenced"},
		"a fence of format 11": {11, fenced, nil, "cell a is fenced"},
		"a fence of format 12": {12, fenced, nil, "cell a is fenced"},
		"a stranded task":      {7, made(func(state *message) { state.addChild(stateTasks).setUint(50, 1) }), nil, "`doubts`"},
		"a stranded queue":     {7, made(func(state *message) { state.addChild(stateParking).addChild(1).setUint(5, 3) }), nil, "`doubts`"},
		"a parked stranded call": {7, nil, mapTable{
			"qh1/1": made(func(task *message) { task.addChild(taskCalls).setUint(50, 1) }),
		}, "`doubts`"},
		"lost records": {7, made(func(state *message) {
			tenancy := state.addChild(stateTenants)
			tenancy.addChild(1).setBytes(1, []byte("h1"))
			tenancy.addChild(11)
		}), nil, "lost the records of h1"},
		"a state that is cut short": {11, fenced[:1], nil, "decoding"},
		"a chart that is cut short": {7, nil, mapTable{"hh1/p": {0x0a, 0x05}}, "EOF"},
	} {
		if _, err := Convert(c.format, "a", nil, c.state, c.table); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s gave %v, want %q", name, err, c.want)
		}
	}
}

func TestAParkedTaskThatWasOnceStrandedIsNotTakenForSuspended(t *testing.T) {
	table := mapTable{"qh1/1": made(func(task *message) { task.setUint(2, 7); task.setUint(50, 1) })}
	if _, err := Convert(7, "a", nil, nil, table); err != nil || !bytes.Equal(table["qh1/1"], made(func(task *message) { task.setUint(2, 7) })) {
		t.Errorf("it became %x, with %v", table["qh1/1"], err)
	}
}

func TestAMessageKeepsTheFieldsThatAreLeftAlone(t *testing.T) {
	// Fields 1 to 4 are a varint, a fixed64, a message and a fixed32.
	original := []byte("\x08\x96\x01" + "\x11\x01\x02\x03\x04\x05\x06\x07\x08" + "\x1a\x02\x08\x01" + "\x25\x01\x02\x03\x04")
	m := decode(original)
	m.child(3).setUint(1, 2)
	m.child(9).setUint(1, 2)
	if got, err := m.encode(); err != nil || !bytes.Equal(got, bytes.Replace(original, []byte("\x1a\x02\x08\x01"), []byte("\x1a\x02\x08\x02"), 1)) {
		t.Errorf("it became %x, with %v", got, err)
	}
}
