package store_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A disk is a store that a test can close and open again.
type disk struct {
	*store.Store
	t       testing.TB
	options store.Options
	saved   replica.Saved
}

func closedDisk(t testing.TB) *disk {
	d := &disk{t: t, options: store.Options{
		Dir: t.TempDir(), MarkerDir: t.TempDir(), Deployment: "ours", Name: "a1", Fail: func(error) {},
	}}
	t.Cleanup(d.close)
	return d
}

func newDisk(t testing.TB) *disk {
	d := closedDisk(t)
	d.reopen()
	return d
}

func (d *disk) close() {
	if d.Store != nil {
		must(d.t, d.Close())
		d.Store = nil
	}
}

func (d *disk) open() (err error) {
	d.close()
	d.Store, d.saved, err = store.Open(d.options)
	return err
}

func (d *disk) reopen() {
	d.t.Helper()
	must(d.t, d.open())
}

// writeLog makes the log hold the entries after base, with new ones from first to last.
func (d *disk) writeLog(term, base, first, last uint64) {
	marker := &wire.Marker{Incarnation: 1, Syncs: last}
	write := &replica.LogWrite{Head: &wire.LogHead{Term: term, BaseIndex: base, LastIndex: last, Marker: marker}, Marker: marker}
	for index := first; index <= last; index++ {
		write.Entries = append(write.Entries, &raftpb.Entry{Index: &index, Term: &term, Data: fmt.Appendf(nil, "%d@%d", index, term)})
	}
	must(d.t, d.WriteLog(write))
}

// checkpoint writes one, in which the record of that number is added.
func (d *disk) checkpoint(index uint64, more ...engine.Write) {
	writes := append(more, engine.Write{Key: fmt.Sprint("record", index), Value: []byte("dispensed")})
	must(d.t, d.WriteCheckpoint(d.Generation(), replica.CheckpointWrite{Checkpoint: &wire.Checkpoint{Index: index}, Writes: writes}))
}

func (d *disk) SendSnapshot(w io.Writer) error { return d.Store.SendSnapshot(w, nil, func() {}) }

// ReceiveSnapshot reads one whose sender was told of no holdings.
func (d *disk) ReceiveSnapshot(r io.Reader) (*store.Snapshot, error) {
	return d.Store.ReceiveSnapshot(r, func(*wire.HeldFiles) {})
}

func (d *disk) has(key string) bool {
	value, err := d.Get(key)
	must(d.t, err)
	return value != nil
}

func (d *disk) wantLog(want string) {
	d.t.Helper()
	var got []string
	for _, entry := range d.saved.Entries {
		got = append(got, string(entry.Data))
	}
	if strings.Join(got, " ") != want {
		d.t.Fatalf("the log is %q, want %s", got, want)
	}
}

func TestTheLogComesBackAsItWasLastCutAndCompacted(t *testing.T) {
	d := newDisk(t)
	d.writeLog(1, 0, 1, 6)
	d.writeLog(2, 2, 4, 4)
	d.reopen()
	d.wantLog("3@1 4@2")
	if d.saved.Head.Term != 2 {
		t.Errorf("the head is %v", d.saved.Head)
	}
}

func TestACheckpointComesBackWithItsWritesAndDeletes(t *testing.T) {
	d := newDisk(t)
	d.checkpoint(1)
	d.checkpoint(2, engine.Write{Key: "record1"})
	d.reopen()
	if d.saved.Checkpoint.GetIndex() != 2 || d.has("record1") || !d.has("record2") {
		t.Errorf("the checkpoint is %v", d.saved.Checkpoint)
	}
}

func TestTheMarkerFollowsTheSyncsAndGoesWhenTrustDoes(t *testing.T) {
	if _, err := os.Stat("/proc/sys/kernel/random/boot_id"); err != nil {
		t.Skip("no marker can be kept here")
	}
	d := newDisk(t)
	d.writeLog(1, 0, 1, 3)
	d.reopen()
	if !d.saved.Marker.EqualVT(d.saved.Head.Marker) {
		t.Fatalf("the marker is %v, and the head %v", d.saved.Marker, d.saved.Head)
	}
	must(t, d.WriteLog(&replica.LogWrite{Head: d.saved.Head}))
	if d.reopen(); d.saved.Marker != nil {
		t.Errorf("a suspect left the marker %v", d.saved.Marker)
	}
}

func TestADiskInUseOrOfAnotherOwnerIsRefusedAndLeftAlone(t *testing.T) {
	d := newDisk(t)
	d.writeLog(1, 0, 1, 1)
	if _, _, err := store.Open(d.options); err == nil {
		t.Fatal("it was opened twice")
	}
	for _, owner := range [][2]string{{"theirs", "a1"}, {"ours", "a2"}} {
		if d.options.Deployment, d.options.Name = owner[0], owner[1]; d.open() == nil {
			t.Fatalf("%v opened it", owner)
		}
	}
	d.options.Deployment, d.options.Name = "ours", "a1"
	d.reopen()
	d.wantLog("1@1")
}

func TestADamagedDiskIsSetAsideAndADivergedOneRefused(t *testing.T) {
	d := newDisk(t)
	d.writeLog(1, 0, 1, 1)
	must(t, d.Condemn(replica.ErrDamaged))
	d.reopen()
	if _, err := os.Stat(filepath.Join(d.options.Dir, "damaged", "log")); err != nil || d.saved.Head != nil || d.saved.Marker != nil {
		t.Fatalf("it came back with %+v (%v)", d.saved, err)
	}
	must(t, d.Condemn(replica.ErrDiverged))
	if d.open() == nil {
		t.Error("a diverged disk was opened")
	}
}

func TestANoteThatCannotBeReadIsNotTakenForAbsent(t *testing.T) {
	for _, note := range []string{"DIVERGED", "DAMAGED"} {
		d := newDisk(t)
		d.writeLog(1, 0, 1, 1)
		must(t, os.Mkdir(filepath.Join(d.options.Dir, note), 0o700)) // Even root can't read a folder as a file.
		if d.open() == nil {
			t.Errorf("a disk with the note %s was opened", note)
		}
		must(t, os.Remove(filepath.Join(d.options.Dir, note)))
		d.reopen()
		d.wantLog("1@1")
	}
}

func TestADiskThatIsSetAsideDoesNotDestroyTheOneBefore(t *testing.T) {
	d := newDisk(t)
	d.writeLog(1, 0, 1, 1)
	for range 3 {
		must(t, d.Condemn(replica.ErrDamaged))
		d.reopen()
	}
	d.close()
	d.options.Dir = filepath.Join(d.options.Dir, "damaged.1")
	must(t, os.Remove(filepath.Join(d.options.Dir, "DAMAGED")))
	d.reopen()
	d.wantLog("1@1")
}

func TestACheckpointThatIsIntactButUndecodableLeavesTheDiskInPlace(t *testing.T) {
	d := newDisk(t)
	d.writeLog(1, 0, 1, 1)
	d.checkpoint(1, engine.Write{Key: "\x00checkpoint", Value: []byte{0xff}})
	if err := d.open(); err == nil || errors.Is(err, replica.ErrDamaged) {
		t.Errorf("it opened with the error %v", err)
	}
	if _, err := os.Stat(filepath.Join(d.options.Dir, "damaged")); err == nil {
		t.Error("it was set aside")
	}
}
