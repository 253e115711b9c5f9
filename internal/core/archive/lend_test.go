package archive

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
)

// sameItemsInSegmentsOf is the archive of a replica. A size of its own stands for a build that ended segments apart.
func sameItemsInSegmentsOf(size int) *InMemory {
	random, disk := rand.New(rand.NewPCG(1, 2)), OpenInMemory(Memory{}, 1000)
	disk.SegmentBytes = size
	log := NewLog(disk.Version(), Records, ignore)
	for slot := range uint64(300) {
		if log.Append(randomItem(random, slot+1)); slot%3 == 2 {
			disk.Commit([]*Batch{log.Save()})
		}
	}
	return disk
}

func (m *InMemory) lend(name string) io.ReaderAt {
	files := map[string]*io.SectionReader{}
	for key, contents := range m.memory {
		files[strings.TrimPrefix(key, MemoryPrefix)] = io.NewSectionReader(bytes.NewReader(contents), 0, int64(len(contents)))
	}
	return Lend(name, files)
}

func TestEachSegmentIsMendedFromAPeerWhoseSegmentsEndedElsewhere(t *testing.T) {
	head, listings, err := decodeManifest(sameItemsInSegmentsOf(2000).memory[manifestInMemory])
	if must(t, err); len(listings) < 3 {
		t.Fatalf("there are only %d segments", len(listings))
	}
	for _, peersSize := range []int{700, 2000, 3000} {
		peer := sameItemsInSegmentsOf(peersSize)
		for _, l := range listings {
			draft, err := Memory{}.Create("draft")
			must(t, err)
			if err := (Listed{l, head.Secret}).MendItems(draft, []io.ReaderAt{peer.lend(l.Items().Name)}); err != nil {
				t.Errorf("%s, from segments of %d bytes: %v", l.Items().Name, peersSize, err)
			}
		}
	}
}

func TestNothingIsLentFromBeyondTheLastSlot(t *testing.T) {
	lent := sameItemsInSegmentsOf(2000).lend(fileName(Records, 400, itemsSuffix))
	if read, err := lent.ReadAt(make([]byte, 1), 0); read != 0 || err != io.EOF {
		t.Errorf("it read %d bytes (%v)", read, err)
	}
}
