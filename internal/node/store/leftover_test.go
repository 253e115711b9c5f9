package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
)

// leftDisk has a checkpoint at the first of four entries. The last begins a stretch, and shows the second to be committed.
func leftDisk(t *testing.T) *disk {
	d := newDisk(t)
	write := &replica.LogWrite{Head: &wire.LogHead{Term: 1, LastIndex: 4}}
	for i, entry := range []*wire.Entry{{Stretch: 7}, {StampUs: 2}, {StampUs: 3}, {Stretch: 9, Decided: &wire.Digest{Index: 2}}} {
		write.Entries = append(write.Entries, &raftpb.Entry{Index: new(uint64(i + 1)), Term: new(uint64(1)), Data: wire.EncodeEntry(entry)})
	}
	must(t, d.WriteLog(write))
	engine := wire.Marshal(&wire.EngineState{Lineage: &wire.Lineage{Stretch: 7, Index: 1}})
	must(t, d.WriteCheckpoint(d.Generation(), replica.CheckpointWrite{Checkpoint: &wire.Checkpoint{Index: 1, Engine: engine, Holders: &wire.Holders{RestoredMs: 5}}}))
	d.close()
	return d
}

func TestALeftoverSaysHowFarItHadGot(t *testing.T) {
	left, err := store.Leftover(leftDisk(t).options)
	must(t, err)
	if left.Committed.Stretch != 7 || left.Committed.Index != 2 || left.Last.Stretch != 9 || left.Last.Index != 4 || left.Holders.RestoredMs != 5 {
		t.Errorf("it is %+v", left)
	}
}

func TestAHalfErasedDiskIsErasedWithNoMoreProof(t *testing.T) {
	d := leftDisk(t)
	must(t, os.Rename(filepath.Join(d.options.Dir, "log"), filepath.Join(d.options.Dir, "erasing")))
	if left, err := store.Leftover(d.options); err != nil || left.Last == nil || left.Last.Index != 0 {
		t.Errorf("it is %+v: %v", left, err)
	}
	must(t, store.Erase(d.options))
	if files, _ := os.ReadDir(d.options.Dir); len(files) > 0 {
		t.Errorf("%v are left", files)
	}
}

func TestADamagedLeftoverIsSetAsideAndOutlastsAnErase(t *testing.T) {
	d := leftDisk(t)
	manifests, _ := filepath.Glob(filepath.Join(d.options.Dir, "state", "*MANIFEST*"))
	for _, path := range manifests {
		must(t, os.WriteFile(path, []byte("spoiled"), 0o600))
	}
	if left, _ := store.Leftover(d.options); !left.Damaged || left.Last != nil {
		t.Fatalf("it is %+v", left)
	}
	must(t, store.SetAside(d.options))
	if id, err := store.NameOn(d.options.Dir, "ours", []string{"a1"}); id != 0 || err != nil {
		t.Errorf("the folder has the disk of %d: %v", id, err)
	}
	must(t, store.Erase(d.options))
	_, err := os.Stat(filepath.Join(d.options.Dir, "damaged", "log"))
	must(t, err)
}

func TestADivergedDiskIsNotErased(t *testing.T) {
	d := leftDisk(t)
	d.reopen()
	must(t, d.Condemn(replica.ErrOutlived))
	d.close()
	if left, _ := store.Leftover(d.options); !left.Diverged || store.Erase(d.options) == nil {
		t.Errorf("it is %+v, or was erased", left)
	}
}
