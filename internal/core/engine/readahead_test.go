package engine_test

import (
	"errors"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// A barredDisk fails every read of the archive's files while it is barred.
type barredDisk struct {
	et.Disk
	archive.Memory
	version *archive.Version
	barred  bool
}

type barredFile struct {
	archive.File
	disk *barredDisk
}

func (d *barredDisk) Archive() *archive.Version { return d.version }

func (d *barredDisk) Open(name string) (archive.File, error) {
	file, err := d.Memory.Open(name)
	return barredFile{file, d}, err
}

func (f barredFile) ReadAt(into []byte, at int64) (int, error) {
	if f.disk.barred {
		return 0, errors.New("the engine waited for the disk")
	}
	return f.File.ReadAt(into, at)
}

func TestWhatWasReadAheadIsNotReadByTheEngine(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("given", "bob", "aspirin"))
	exceed(c, "rejected")
	c.Offer(c.Order("next", "bob", "aspirin"))
	saved, _ := c.Save()
	for id, command := range map[string]*wire.Command{
		"given":    {Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "given", Why: "a test"}}},
		"rejected": {Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: "rejected", Why: "a test"}}},
		"next":     {Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: c.Call("formulary", "next", 1), Body: []byte(et.Free)}}},
	} {
		for _, readsAhead := range []bool{true, false} {
			disk := &barredDisk{Disk: c.Disk, Memory: archive.Memory(c.Disk)}
			stored, err := archive.Open(archive.Options{Folder: disk}, c.Disk[archive.MemoryPrefix+"manifest"])
			if err != nil {
				t.Fatal(err)
			}
			disk.version = stored.Version()
			e, err := engine.Restore("a", pharmacytest.Rules, disk, saved)
			if err != nil {
				t.Fatal(err)
			}
			e.Begin(&wire.Entry{})
			e.Apply(&wire.Command{Kind: &wire.Command_Notice{Notice: &wire.Notice{Tenant: et.Hospital, Id: id}}})
			e.End()
			if readahead, _ := e.TakeReadahead(); readsAhead {
				readahead.Run()
			}
			disk.barred = true
			e.Begin(&wire.Entry{})
			e.Apply(command)
			if e.End(); (e.Err() == nil) != readsAhead {
				t.Errorf("%s, read ahead %v: %v", id, readsAhead, e.Err())
			}
		}
	}
}
