package store_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/prefetch"
)

var storedRecords = flag.Uint64("stored", 2_000_000, "how many records BenchmarkArchive stores")

const rareClass = 1

// recordLike has the keys of a record, and a short value. The first of its 6,100 groups has a twelfth of all.
func recordLike(slot uint64) archive.Item {
	random := rand.NewPCG(slot, 1)
	group := int(math.Pow(6100, float64(random.Uint64())/math.MaxUint64))
	item := archive.Item{
		Group: "h" + strconv.Itoa(group), Name: strconv.FormatUint(random.Uint64(), 16), Subject: strconv.FormatUint(random.Uint64()%50_000, 10),
		Rank: slot/100 + random.Uint64()%500, Value: []byte("dispensed"),
	}
	if random.Uint64()%100_000 == 0 {
		item.Class = rareClass
	}
	return item
}

// BenchmarkArchive measures the reads of one full log. Add -stored to choose its size.
func BenchmarkArchive(b *testing.B) {
	d := newDisk(b)
	log := archive.NewLog(d.Archive(), archive.Records, func(uint64) {})
	for log.Last() < *storedRecords {
		if slot := log.Append(recordLike(log.Last() + 1)); slot%50_000 == 0 {
			must(b, write(d.Store, slot, []engine.Write{{Batch: log.Save()}}))
			log.Stored(d.Archive())
		}
	}
	began := time.Now()
	d.reopen()
	opening := time.Since(began)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("opened in %v, with a heap of %d MB\n", opening, memory.HeapAlloc/1e6)

	r, random := d.Archive().Reader(archive.Records), rand.New(rand.NewPCG(1, 2))
	var burst prefetch.Burst
	type key struct{ Group, Name string }
	keysAfter := func(slot uint64) (keys []key) {
		for range 1 << 20 {
			item := recordLike(slot + 1 + random.Uint64N(r.Last()))
			keys = append(keys, key{Group: item.Group, Name: item.Name})
		}
		return keys
	}
	lookUp := func(keys []key, there, prefetch bool) func(*testing.B) {
		return func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(keys) {
				if prefetch && i%64 == 0 {
					for _, next := range keys[i : i+64] {
						r.Prefetch(&burst, next.Group, next.Name)
					}
					burst.Flush()
				}
				if _, found := r.Latest(keys[i].Group, keys[i].Name); found != there {
					b.Fatalf("%v: found is %v (%v)", keys[i], found, r.Err())
				}
			}
		}
	}
	absent := keysAfter(r.Last())
	b.Run("a new name", lookUp(absent, false, false))
	b.Run("a new name, prefetched", lookUp(absent, false, true))
	b.Run("an old name", lookUp(keysAfter(0), true, false))

	for name, q := range map[string]archive.Query{
		"the largest group":  {Group: "h1"},
		"its middle":         {Group: "h1", Before: archive.Place{Rank: r.Last() / 200}},
		"a rare class in it": {Group: "h1", Classes: 1 << rareClass},
		"one subject in it":  {Group: "h1", Subject: "7"},
		"a very small group": {Group: "h6000"},
	} {
		b.Run("a page of "+name, func(b *testing.B) {
			for q.Limit = 100; b.Loop(); {
				r.Ranked(q)
			}
		})
	}
	must(b, r.Err())
}
