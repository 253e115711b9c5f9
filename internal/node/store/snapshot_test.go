package store_test

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// snapshotBytes is that of a disk with records 7 and 8, one in a table and one not.
func snapshotBytes(t testing.TB) []byte {
	sender := newDisk(t)
	sender.checkpoint(7)
	sender.reopen()
	sender.checkpoint(8)
	var stream bytes.Buffer
	must(t, sender.SendSnapshot(&stream))
	return stream.Bytes()
}

func TestASnapshotReplacesTheStateAndOvertakesEarlierCheckpoints(t *testing.T) {
	d := newDisk(t)
	d.checkpoint(1)
	before := d.Generation()
	snapshot, err := d.ReceiveSnapshot(bytes.NewReader(snapshotBytes(t)))
	must(t, err)
	must(t, d.Install(snapshot))
	snapshot.Discard()
	must(t, d.WriteCheckpoint(before, replica.CheckpointWrite{Checkpoint: &wire.Checkpoint{Index: 2}}))
	d.reopen()
	if d.saved.Checkpoint.GetIndex() != 8 || d.has("record1") || !d.has("record7") || !d.has("record8") {
		t.Errorf("the checkpoint is %v", d.saved.Checkpoint)
	}
}

func TestASnapshotThatEndsBeforeItsCheckpointPointsToItsSender(t *testing.T) {
	if _, err := newDisk(t).ReceiveSnapshot(bytes.NewReader(nil)); err == nil || err.Error() != "its sender broke off, and says why in its own log" {
		t.Errorf("it gave %v", err)
	}
}

func TestASnapshotThatIsCutShortIsRefusedOrWhole(t *testing.T) {
	stream := snapshotBytes(t)
	const tarBlockBytes = 512
	for end := 0; end < len(stream); end += tarBlockBytes {
		d := newDisk(t)
		if snapshot, err := d.ReceiveSnapshot(bytes.NewReader(stream[:end])); err == nil {
			must(t, d.Install(snapshot))
			if !d.has("record7") || !d.has("record8") {
				t.Errorf("%d of %d bytes passed for a snapshot, which lacks a record", end, len(stream))
			}
		}
		d.close()
	}
}

func archiveOf(t testing.TB, header tar.Header) []byte {
	var stream bytes.Buffer
	archive := tar.NewWriter(&stream)
	must(t, archive.WriteHeader(&header))
	must(t, archive.Close())
	return stream.Bytes()
}

// A snapshot that is not installed stops nothing, changes nothing and leaves nothing.
func FuzzReceiveSnapshot(f *testing.F) {
	f.Add(snapshotBytes(f))
	f.Add(archiveOf(f, tar.Header{Name: "../../label"}))
	f.Add(archiveOf(f, tar.Header{Name: "../escaped"}))
	f.Add(archiveOf(f, tar.Header{Name: "LOCK", Typeflag: tar.TypeSymlink, Linkname: "../../label"}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		d := closedDisk(t)
		d.options.Fail = func(err error) { t.Errorf("the replica was stopped: %v", err) }
		d.reopen()
		d.checkpoint(1)
		if snapshot, err := d.ReceiveSnapshot(bytes.NewReader(stream)); err == nil {
			snapshot.Discard()
		}
		if left, _ := os.ReadDir(filepath.Join(d.options.Dir, "transfer")); len(left) > 0 {
			t.Errorf("it left %v", left)
		}
		if d.reopen(); !d.has("record1") {
			t.Error("the state was lost")
		}
	})
}
