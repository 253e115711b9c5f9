package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// hundredRecords is a dump.State.
type hundredRecords struct{}

func (hundredRecords) Checkpoint() *wire.Checkpoint { return &wire.Checkpoint{Index: 9, Term: 2} }

func (hundredRecords) EachRow(visit func(key, value []byte) error) error {
	return visit([]byte("~key"), []byte("value"))
}

func (hundredRecords) Archive() *archive.Version {
	disk := archive.OpenInMemory(archive.Memory{}, 0)
	log := archive.NewLog(disk.Version(), archive.Records, func(uint64) {})
	for i := range 100 {
		log.Append(archive.Item{Group: "h1", Name: fmt.Sprint("o", i+1)})
	}
	disk.Commit([]*archive.Batch{log.Save()})
	return disk.Version()
}

// The format is spelled out, so that whoever raises it also teaches Restore to convert the backups of this one.
func TestABackupOfFormat12IsRestoredAlikeEverywhereThoughARestoreDied(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disksIn := func(dir string) (disks []store.Options) {
		for _, name := range []string{"a1", "a2"} {
			disks = append(disks, store.Options{Dir: filepath.Join(dir, name), MarkerDir: t.TempDir(), Name: name, Fail: func(err error) { t.Error(err) }})
		}
		return disks
	}
	whole, err := dump.HeadOf(hundredRecords{})
	check(err)
	head := dump.Head{Cell: "a", Format: 12, Logs: map[dump.Kind]dump.Slots{dump.Records: {After: 30, Through: 100}}}
	first, crashed := t.TempDir(), t.TempDir()
	give := func(take func(dump.Piece) error) error {
		return dump.Cut(hundredRecords{}, whole, dump.Request{}, take)
	}
	check(store.Restore(disksIn(first), pharmacytest.Rules, head, func(take func(dump.Piece) error) error {
		return errors.Join(os.CopyFS(crashed, os.DirFS(first)), give(take))
	}))
	if _, _, err := store.Open(disksIn(crashed)[1]); err == nil || !strings.Contains(err.Error(), "interrupted") {
		t.Fatalf("half a restore gave %v", err)
	}
	check(store.Restore(disksIn(crashed), pharmacytest.Rules, head, give))

	digests := map[uint64]bool{}
	for _, disk := range slices.Concat(disksIn(first), disksIn(crashed)) {
		s, saved, err := store.Open(disk)
		check(err)
		e, err := engine.Restore("a", pharmacytest.Rules, s, saved.Checkpoint.Engine)
		check(err)
		records := s.Archive().Reader(archive.Records)
		_, expired := records.Latest("h1", "o30")
		oldest, _ := records.Latest("h1", "o31")
		if value, _ := s.Get("~key"); e.Halt() != engine.Fenced || expired || oldest.Slot != 31 || records.Last() != 100 || string(value) != "value" {
			t.Errorf("%s has the halt %q, %+v as its oldest record, and the value %q", disk.Dir, e.Halt(), oldest, value)
		}
		digests[saved.Checkpoint.Digest] = true
		check(s.Close())
	}
	if len(digests) != 1 {
		t.Error("two restores of one backup differ")
	}
}
