package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// cutPower makes a write of which only some sectors reach the disk. The others keep
// what the file held before, under this name or an earlier one.
func (d *disk) cutPower(write *replica.LogWrite, random *rand.Rand) {
	const sectorBytes = 512
	paths := d.segments()
	oldest, err := os.ReadFile(paths[0])
	must(d.t, err)
	before, err := os.ReadFile(paths[len(paths)-1])
	must(d.t, err)
	must(d.t, d.WriteLog(write))
	if now := d.segments(); now[0] != paths[0] {
		before = oldest
	} else if len(now) > len(paths) {
		before = nil
	}
	d.spoil(func(contents []byte) []byte {
		before = append(before, make([]byte, len(contents)-len(before))...)
		for at, oneIn := 0, 1<<random.IntN(12); at < len(contents); at += sectorBytes {
			if random.IntN(oneIn) == 0 {
				copy(contents[at:min(at+sectorBytes, len(contents))], before[at:])
			}
		}
		return contents
	})
}

func TestAPowerCutInAFileThatIsWrittenOverLeavesTheLogBeforeOrAfterTheWrite(t *testing.T) {
	random, d := rand.New(rand.NewPCG(3, 4)), closedDisk(t)
	d.options.KeepLogBytes = 8 << 20
	d.reopen()
	d.writeLog(1, 0, 1, 1)
	d.reopen()
	head, entries := d.saved.Head, d.saved.Entries
	for term := uint64(2); term <= 150; term++ {
		compacted := max(0, len(entries)-8)
		base, next := head.BaseIndex+uint64(compacted), slices.Clone(entries[compacted:len(entries)-random.IntN(2)])
		kept := len(next)
		for range 1 + random.IntN(3) {
			data := bytes.Repeat(fmt.Appendf(nil, "%4d", term), random.IntN(1<<17))
			next = append(next, &raftpb.Entry{Index: new(base + uint64(len(next)) + 1), Term: new(term), Data: data})
		}
		write := &replica.LogWrite{Head: &wire.LogHead{Term: term, BaseIndex: base, LastIndex: base + uint64(len(next))}, Entries: next[kept:]}
		if random.IntN(3) > 0 {
			must(t, d.WriteLog(write))
			head, entries = write.Head, next
			continue
		}
		d.cutPower(write, random)
		if d.reopen(); d.saved.Head.GetTerm() == term {
			head, entries = write.Head, next
		}
		if !d.saved.Head.EqualVT(head) || !slices.EqualFunc(d.saved.Entries, entries, sameEntry) {
			t.Fatalf("after a cut in write %d, the log came back different, with the head %v", term, d.saved.Head)
		}
	}
}
