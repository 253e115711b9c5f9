// Copy to: internal/core/archive

package archive

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
)

// sameItemsInSegmentsOf is the archive of a replica. A size of its own stands for a build that ended segments apart.
func sameItemsInSegmentsOf(size int) *InMemory {
	random, disk := rand.New(rand.NewPCG(1, 2)), OpenInMemory(Memory{}, 1000)
	disk.SegmentBytes = size
	log := NewLog(disk.Version(), Records, ignore)
	for slot := range uint64(300) {
		log.Append(randomItem(random, slot+1))
		disk.Commit([]*Batch{log.Save()})
	}
	return disk
}

func TestASegmentIsMendedFromAPeerWhoseSegmentsEndedElsewhere(t *testing.T) {
	for name, peersSize := range map[string]int{"control": 2000, "apart": 3000} {
		t.Run(name, func(t *testing.T) {
			own, peer := sameItemsInSegmentsOf(2000), sameItemsInSegmentsOf(peersSize)
			head, listings, err := decodeManifest(own.memory[manifestInMemory])
			must(t, err)
			second := Listed{listings[1], head.Secret}
			key := MemoryPrefix + second.Items().Name
			own.memory[key][second.Items().Bytes/2] ^= 1

			// A peer lends its file of the same name.
			copies := []io.ReaderAt{bytes.NewReader(own.memory[key]), bytes.NewReader(peer.memory[key])}
			draft, err := Memory{}.Create("draft")
			must(t, err)
			must(t, second.MendItems(draft, copies))
		})
	}
}
