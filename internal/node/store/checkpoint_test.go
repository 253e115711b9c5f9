package store

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/klauspost/compress/s2"

	"larchfield.example/unidose/internal/core/wire"
)

func TestACheckpointIsCompressedWithNoCopyOfItsEngine(t *testing.T) {
	for _, tasks := range []int{0, 1, 1 << 20} {
		checkpoint := &wire.Checkpoint{Index: 7, Term: 2, Digest: 9, Seqs: []uint64{1, 2}, Build: 3, SpanOpen: true, Engine: bytes.Repeat([]byte("a task that waits for a cabinet"), tasks)}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		encoded, err := encodeCheckpoint(checkpoint)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || allocated > 24<<20 {
			t.Errorf("%d tasks took %d MiB, with error %v", tasks, allocated>>20, err)
		}
		read := &wire.Checkpoint{}
		if decoded, err := s2.Decode(nil, encoded); err != nil || read.UnmarshalVT(decoded) != nil || !read.EqualVT(checkpoint) {
			t.Errorf("%d tasks are read back otherwise, with error %v", tasks, err)
		}
	}
}
