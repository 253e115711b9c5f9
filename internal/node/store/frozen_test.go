package store_test

import (
	"bytes"
	"errors"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/node/store"
)

func TestAFrozenStateIgnoresLaterCheckpoints(t *testing.T) {
	d := newDisk(t)
	d.checkpoint(1)
	frozen := d.Freeze()
	defer frozen.Close()
	d.checkpoint(2, engine.Write{Key: "record1"})
	for key, want := range map[string]bool{"record0": false, "record1": true, "record2": false} {
		if value, err := frozen.Get(key); err != nil || (value != nil) != want {
			t.Errorf("%s: %q, %v", key, value, err)
		}
	}
}

func TestNextGoesThroughTheKeysInOrder(t *testing.T) {
	d := newDisk(t)
	d.checkpoint(1, engine.Write{Key: "z1", Value: []byte("v")}, engine.Write{Key: "z10", Value: []byte("v")})
	for after, want := range map[string]string{"z": "z1", "z1": "z10", "z10": ""} {
		if next, err := d.Next(after); err != nil || next != want {
			t.Errorf("after %s comes %q, %v", after, next, err)
		}
	}
}

func TestAScanDoesNotHoldUpASnapshotButIsToldOfIt(t *testing.T) {
	d := newDisk(t)
	d.checkpoint(1)
	frozen := d.Freeze()
	defer frozen.Close()
	snapshot, err := d.ReceiveSnapshot(bytes.NewReader(snapshotBytes(t)))
	must(t, err)
	must(t, d.Install(snapshot))
	if _, err := frozen.Get("record1"); !errors.Is(err, store.ErrReplaced) {
		t.Errorf("got %v", err)
	}
}
