package store_test

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
)

// newLog has one write for each entry, which is of that term.
func newLog(t *testing.T, terms ...uint64) *disk {
	d := newDisk(t)
	for i, term := range terms {
		d.writeLog(term, 0, uint64(i+1), uint64(i+1))
	}
	return d
}

func (d *disk) borrowFrom(peers ...*disk) {
	d.options.Borrow = func(file string, mend func([]io.ReaderAt) error) error {
		var copies []io.ReaderAt
		for _, peer := range peers {
			copies = append(copies, store.Lend(peer.options.Dir, file))
		}
		return mend(copies)
	}
}

// wantMendedLog also demands that the mending lasts, and costs no trust.
func (d *disk) wantMendedLog(want string) {
	d.t.Helper()
	for _, mends := range []bool{true, false} {
		d.reopen()
		d.wantLog(want)
		if d.Mended() != mends || d.saved.Loss() != "" {
			d.t.Fatalf("mended: %v, and the loss is %q", d.Mended(), d.saved.Loss())
		}
	}
}

func TestDamageToALogBeforeItsCheckpointNeedsNoPeer(t *testing.T) {
	for checkpoint, want := range map[uint64]string{3: "4@1 5@1", 4: "5@1", 5: "", 6: ""} {
		d := newLog(t, 1, 1, 1, 1, 1)
		d.checkpoint(checkpoint)
		d.spoil(flipping("2@1"))
		d.wantMendedLog(want)
	}
}

func TestALogIsMendedThoughNoPeerHasItWhole(t *testing.T) {
	d, one, other := newLog(t, 1, 1, 1, 2, 2, 2, 2), newLog(t, 1, 1, 1, 2, 2, 2, 2), newLog(t, 1, 1, 1, 2, 2, 2, 2)
	d.spoil(flipping("6@2"))
	one.spoil(flipping("3@1"))
	other.spoil(flipping("5@2"))
	d.borrowFrom(other, one)
	d.wantMendedLog("1@1 2@1 3@1 4@2 5@2 6@2 7@2")
}

func TestALogIsMendedThoughNoPeerHasItsLastEntry(t *testing.T) {
	d := newLog(t, 1, 2, 2)
	d.spoil(flipping("2@2"))
	d.borrowFrom(newLog(t, 1, 2))
	d.wantMendedLog("1@1 2@2 3@2")
}

func TestALogThatHasBeenMendedStillLendsItsOlderEntries(t *testing.T) {
	d, peer := newLog(t, 1, 1, 1, 1), newLog(t, 1, 1, 1, 1, 1, 1)
	peer.checkpoint(5)
	peer.spoil(flipping("1@1"))
	peer.wantMendedLog("6@1")
	d.spoil(flipping("3@1"))
	d.borrowFrom(peer)
	d.wantMendedLog("1@1 2@1 3@1 4@1")
}

func TestALogIsMendedThoughOnlyAHeadFollowsItsGap(t *testing.T) {
	d := newLog(t, 1, 1, 2)
	must(t, d.WriteLog(&replica.LogWrite{Head: &wire.LogHead{Term: 3, LastIndex: 3, LastTerm: 2}}))
	d.spoil(flipping("3@2"))
	d.borrowFrom(newLog(t, 1, 1, 1), newLog(t, 1, 1, 2, 2))
	d.wantMendedLog("1@1 2@1 3@2")
}

func TestALogIsNotMendedWithEntriesThatItNeverHad(t *testing.T) {
	d := newLog(t, 1, 3, 3)
	d.spoil(flipping("2@3"))
	d.borrowFrom(newLog(t, 1, 2, 2), newLog(t, 1, 2))
	if d.reopen(); !d.saved.SetAside {
		t.Errorf("it came back with %v", d.saved.Entries)
	}
}

func TestALogThatWaitsForALoanIsNotSetAside(t *testing.T) {
	d, stopped := newLog(t, 1, 1, 1), errors.New("stopped while it waited")
	d.spoil(flipping("2@1"))
	d.options.Borrow = func(string, func([]io.ReaderAt) error) error { return stopped }
	if err := d.open(); !errors.Is(err, stopped) {
		t.Fatalf("it opened with %v", err)
	}
	d.borrowFrom(newLog(t, 1, 1, 1))
	d.wantMendedLog("1@1 2@1 3@1")
}

func TestAnUnreadablePageOfALogIsPassedOverUnlessItMayBeTheEnd(t *testing.T) {
	for last, opens := range map[uint64]bool{2: false, 1000: true} {
		d := newDisk(t)
		d.writeLog(1, 0, 1, last)
		d.writeLog(1, 0, last+1, last+2)
		d.checkpoint(last + 1)
		info, err := os.Stat(d.segments()[0])
		must(t, err)
		store.OpenOn(t, badSectorFS{vfs.Default, info})
		if opens {
			d.wantMendedLog("1002@1")
		} else if err := d.open(); !errors.Is(err, syscall.EIO) || len(d.segments()) == 0 {
			t.Errorf("a log whose end can't be read opened with %v", err)
		}
	}
}
