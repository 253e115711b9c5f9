package store_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
)

// growTo writes the same checkpoints on any disk, and expires nothing.
func (d *disk) growTo(last uint64) {
	for index := d.saved.Checkpoint.GetIndex() + 1; index <= last; index++ {
		must(d.t, advance(d.Store, index, grown(index)))
	}
	d.reopen()
}

func grown(index uint64) span { return span{0, index * 20} }

// fetch calls midway once the sender knows what the receiver holds. It returns the bytes sent.
func (d *disk) fetch(from *disk, midway func()) (*store.Snapshot, int, error) {
	var stream bytes.Buffer
	var sent int
	snapshot, err := d.Store.ReceiveSnapshot(&stream, func(held *wire.HeldFiles) {
		must(d.t, from.Store.SendSnapshot(&stream, held, func() {}))
		sent = itemBytes(d.t, bytes.NewReader(stream.Bytes()))
		midway()
	})
	return snapshot, sent, err
}

func itemBytes(t testing.TB, stream io.Reader) (bytes int) {
	for files := tar.NewReader(stream); ; {
		header, err := files.Next()
		if err == io.EOF {
			return bytes
		}
		if must(t, err); archive.IsFile(header.Name) {
			bytes += int(header.Size)
		}
	}
}

func (d *disk) catchUp(from *disk) (sent int) {
	d.t.Helper()
	snapshot, sent, err := d.fetch(from, func() {})
	must(d.t, err)
	must(d.t, snapshot.WhileSound(func() { must(d.t, d.Install(snapshot)) }))
	snapshot.Discard()
	return sent
}

func TestASnapshotCarriesOnlyWhatItsReceiverLacks(t *testing.T) {
	store.ShrinkSegments(t)
	sender := newDisk(t)
	sender.growTo(40)
	whole := newDisk(t).catchUp(sender)
	for _, had := range []uint64{1, 2, 20, 21, 22, 37, 38, 39, 40} {
		receiver := newDisk(t)
		receiver.growTo(had)
		if sent := receiver.catchUp(sender); sent > whole*int(40-had+1)/40 || had == 40 && sent > 0 {
			t.Errorf("with %d checkpoints of 40, it was sent %d bytes of %d", had, sent, whole)
		}
		must(t, holds(receiver, grown(40)))
		receiver.reopen()
		receiver.growTo(45)
		must(t, errors.Join(holds(receiver, grown(45)), receiver.Scrub(io.Discard)))
	}
}

func TestAReceiverKeepsNoFileThatDiffersFromItsSenders(t *testing.T) {
	store.ShrinkSegments(t)
	sender := newDisk(t)
	sender.growTo(20)
	for _, last := range []uint64{7, 100, 390, 500} {
		receiver := newDisk(t)
		for index, filled := uint64(1), uint64(0); filled < last; index++ {
			filled = min(filled+13, last) // Its blocks end elsewhere.
			must(t, advance(receiver.Store, index, span{0, filled}))
		}
		snapshot, _, err := receiver.fetch(sender, func() {})
		must(t, err)
		snapshot.Discard()
		must(t, errors.Join(holds(receiver, span{0, last}), receiver.Scrub(io.Discard)))
		receiver.catchUp(sender)
		must(t, errors.Join(holds(receiver, grown(20)), receiver.Scrub(io.Discard)))
	}
}

func TestACheckpointSpoilsASnapshotThatSharesItsFileAndIsNotSpoiledByIt(t *testing.T) {
	sender, other := newDisk(t), span{0, 47}
	sender.growTo(5)
	for _, early := range []bool{true, false} {
		receiver := newDisk(t)
		receiver.growTo(2)
		overtake := func() { must(t, advance(receiver.Store, 3, other)) }
		if early {
			if _, _, err := receiver.fetch(sender, overtake); err == nil {
				t.Error("it was received")
			}
		} else {
			snapshot, _, err := receiver.fetch(sender, func() {})
			must(t, err)
			overtake()
			if snapshot.WhileSound(func() { t.Error("it was used") }) == nil {
				t.Error("it passed for sound")
			}
			snapshot.Discard()
		}
		receiver.reopen()
		must(t, errors.Join(holds(receiver, other), receiver.Scrub(io.Discard)))
	}
}
