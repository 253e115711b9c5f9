package store_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func (d *disk) segments() []string {
	paths, err := filepath.Glob(filepath.Join(d.options.Dir, "log", "*.log"))
	must(d.t, err)
	return paths
}

// spoil changes the last segment of a closed disk.
func (d *disk) spoil(change func(contents []byte) []byte) {
	d.close()
	paths := d.segments()
	contents, err := os.ReadFile(paths[len(paths)-1])
	must(d.t, err)
	must(d.t, os.WriteFile(paths[len(paths)-1], change(contents), 0o600))
}

func flipping(text string) func([]byte) []byte {
	return func(contents []byte) []byte {
		contents[bytes.Index(contents, []byte(text))] ^= 0xff
		return contents
	}
}

func sameEntry(a, b *raftpb.Entry) bool {
	return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && bytes.Equal(a.Data, b.Data)
}

func TestATornLastWriteIsDroppedAndTheLogGoesOn(t *testing.T) {
	d := newDisk(t)
	d.writeLog(1, 0, 1, 2)
	d.writeLog(1, 0, 3, 9)
	d.spoil(func(contents []byte) []byte { return contents[:len(contents)-1] })
	d.reopen()
	d.wantLog("1@1 2@1")
	if d.saved.Head.Marker.Syncs >= d.saved.Marker.Syncs {
		t.Error("the marker does not show that the disk is older")
	}
	d.writeLog(2, 0, 3, 3)
	d.reopen()
	d.wantLog("1@1 2@1 3@2")
}

func TestALostWriteDoesNotBringBackTheEntryThatItReplaced(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	d := newDisk(t)
	d.writeLog(1, 0, 1, 2)
	d.writeLog(2, 0, 2, 2)
	d.writeLog(2, 0, 3, 3)
	d.spoil(flipping("2@2"))
	d.reopen()
	if d.saved.Head != nil {
		t.Errorf("the disk was not set aside, and has %v", d.saved.Entries)
	}
}

func TestDamageBehindTheBaseDoesNoHarm(t *testing.T) {
	d := newDisk(t)
	d.writeLog(1, 0, 1, 2)
	d.writeLog(1, 2, 3, 4)
	d.spoil(flipping("2@1"))
	d.reopen()
	d.wantLog("3@1 4@1")
}

func TestALogThatIsCutCompactedAndReopenedAtRandomStaysTrueAndSmall(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 2)), closedDisk(t)
	d.options.KeepLogBytes = 8 << 20
	d.reopen()
	var base uint64
	var want []*raftpb.Entry
	for term := uint64(1); term <= 400; term++ {
		// At first nothing is compacted, so that there is an excess to be rid of.
		if compacted := max(0, len(want)-random.IntN(20)); term > 150 {
			base, want = base+uint64(compacted), want[compacted:]
		}
		want = want[:max(0, len(want)-random.IntN(2))]
		kept := len(want)
		for range random.IntN(5) {
			data := bytes.Repeat(fmt.Appendf(nil, "%4d", term), random.IntN(1<<17))
			want = append(want, &raftpb.Entry{Index: new(base + uint64(len(want)) + 1), Term: new(term), Data: data})
		}
		head := &wire.LogHead{Term: term, BaseIndex: base, LastIndex: base + uint64(len(want))}
		must(t, d.WriteLog(&replica.LogWrite{Head: head, Entries: want[kept:]}))
		if random.IntN(20) > 0 {
			continue
		}
		d.reopen()
		if !d.saved.Head.EqualVT(head) || !slices.EqualFunc(d.saved.Entries, want, sameEntry) {
			t.Fatalf("after write %d, the log came back different, with the head %v", term, d.saved.Head)
		}
	}
	if count := len(d.segments()); count > 13 {
		t.Errorf("%d segments hold %d entries", count, len(want))
	}
}

func FuzzSegment(f *testing.F) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	original := newDisk(f)
	original.writeLog(1, 0, 1, 2)
	original.writeLog(2, 1, 2, 3)
	original.spoil(func(contents []byte) []byte { f.Add(contents); return contents })
	f.Fuzz(func(t *testing.T, contents []byte) {
		d := closedDisk(t)
		must(t, os.CopyFS(d.options.Dir, os.DirFS(original.options.Dir)))
		d.spoil(func([]byte) []byte { return contents })
		d.reopen()
		d.wantLog(map[uint64]string{1: "1@1 2@1", 2: "2@2 3@2"}[d.saved.Head.GetTerm()])
	})
}
