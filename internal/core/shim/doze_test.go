package shim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

func TestDozingDelaysNoCallHoweverTheVotesCome(t *testing.T) {
	f, random := newFleet(t, 3), rand.New(rand.NewPCG(1, 2))
	var log []*wire.Stream
	var arrived, read [6]int
	wakes := 0
	const messages = 5000
	for range messages {
		id := 1 + random.Uint64N(5)
		for arrived[id] > len(f.forwarded)+random.IntN(8)/7 {
			id = 1 + random.Uint64N(5)
		}
		if arrived[id]++; arrived[id] > len(log) {
			log = append(log, f.bind(1+random.Uint64N(3), fmt.Sprint(len(log))))
		}
		if f.now += 100 * time.Microsecond; !f.Dozes(0, id) {
			wakes++
			f.Advance(f.now)
			for id := range read {
				for ; read[id] < arrived[id]; read[id]++ {
					f.FromReplica(0, uint64(id), &wire.ToShim{StampUs: 1, Streams: log[read[id]:][:1]})
				}
			}
			for _, calls := range f.Flush().Forward {
				f.forwarded = append(f.forwarded, calls.Votes...)
			}
		}
		voters := 0
		for _, count := range arrived {
			if count > len(f.forwarded) {
				voters++
			}
		}
		if voters >= 3 {
			t.Fatalf("call %d waits, though these many votes have come: %v", len(f.forwarded)+1, arrived)
		}
	}
	if wakes > messages*9/10 {
		t.Errorf("%d of %d messages woke it", wakes, messages)
	}
}
