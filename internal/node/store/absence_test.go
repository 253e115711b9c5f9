package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/node/store"
)

func (d *disk) knownAbsentOf100() (known int) {
	for i := range 100 {
		if d.KnowsAbsent(fmt.Sprint("i-never-written-", i)) {
			known++
		}
	}
	return known
}

// The keys fall on both sides of the records, and of wherever a scan has got to.
func TestNoKeyIsCalledAbsentWhileFiltersAreBuiltAndOutgrown(t *testing.T) {
	store.ShrinkFilters(t)
	d, random := newDisk(t), rand.New(rand.NewPCG(1, 2))
	var keys []string
	for index := uint64(1); index <= 200; index++ {
		var writes []engine.Write
		for range 10 {
			key := fmt.Sprintf("%c%x", "irs"[random.IntN(3)], random.Uint64())
			keys, writes = append(keys, key), append(writes, engine.Write{Key: key, Value: []byte("there")})
		}
		if index == 120 {
			if d.knownAbsentOf100() < 50 {
				t.Error("the first filter is not in use")
			}
			d.reopen()
		}
		d.checkpoint(index, writes...)
		for _, key := range keys {
			if !d.has(key) {
				t.Fatalf("after checkpoint %d, %s is gone", index, key)
			}
		}
	}
	if known := d.knownAbsentOf100(); known < 90 {
		t.Errorf("only %d of 100 lookups are spared", known)
	}
}

func TestASnapshotsKeysAreNotCalledAbsent(t *testing.T) {
	store.ShrinkFilters(t)
	sender := newDisk(t)
	sender.checkpoint(100, engine.Write{Key: "i-theirs", Value: []byte("there")})
	var stream bytes.Buffer
	must(t, sender.SendSnapshot(&stream))

	for name, ownKeys := range map[string]int{"a filter is in use": 1, "a scan is under way": 80} {
		d := newDisk(t)
		var writes []engine.Write
		for i := range ownKeys {
			writes = append(writes, engine.Write{Key: fmt.Sprint("s-ours-", i), Value: []byte("there")})
		}
		d.checkpoint(1, writes...)
		snapshot, err := d.ReceiveSnapshot(bytes.NewReader(stream.Bytes()))
		must(t, err)
		must(t, d.Install(snapshot))
		for index := uint64(101); index < 104; index++ {
			if !d.has("i-theirs") {
				t.Fatalf("installed while %s, the snapshot has lost its key before checkpoint %d", name, index)
			}
			d.checkpoint(index)
		}
	}
}
