package store_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
)

func TestAValueThatWasReadAheadIsNeverOld(t *testing.T) {
	d := newDisk(t)
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for range 2 {
		readers.Go(func() {
			for !done.Load() {
				d.Warm("sh1/k")
			}
		})
	}
	for index := uint64(1); index <= 100; index++ {
		var value []byte
		if index%5 != 0 {
			value = fmt.Append(nil, index)
		}
		d.Warm("sh1/k")
		d.checkpoint(index, engine.Write{Key: "sh1/k", Value: value})
		if got, err := d.Get("sh1/k"); err != nil || string(got) != string(value) {
			t.Fatalf("checkpoint %d wrote %q, and then the key has %q (%v)", index, value, got, err)
		}
	}
}
