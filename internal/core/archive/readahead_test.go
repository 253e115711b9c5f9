package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// An expecter expects lookups, and has their readaheads run at once, beside the log, or never.
type expecter struct {
	random   *rand.Rand
	expected []expectation
}

type expectation struct {
	like   Item
	ticket Ticket
}

func (x *expecter) check(log *Log, m model, others *sync.WaitGroup) error {
	slot := func() uint64 { return x.random.Uint64N(log.Last()+1) * x.random.Uint64N(2) }
	for range 3 {
		like := randomItem(x.random, 0)
		x.expected = append(x.expected, expectation{like, log.Expect(like.Group, like.Name, slot())})
		log.ExpectLatest(like.Group, like.Name)
	}
	switch readahead := log.TakeReadahead(); x.random.IntN(4) {
	case 0:
	case 1:
		others.Go(func() { readahead.Run(10) })
	default:
		readahead.Run(10)
	}
	for range 8 {
		e, after := x.expected[x.random.IntN(len(x.expected))], slot()
		named := m.where(after, func(i Item) bool { return i.Group == e.like.Group && i.Name == e.like.Name })
		slices.Reverse(named)
		if got := slices.Collect(log.Named(e.like.Group, e.like.Name, after, e.ticket)); !slices.EqualFunc(got, named, sameItem) {
			return fmt.Errorf("a ticket led to %d items, want %d, or to others", len(got), len(named))
		}
		latest, _ := log.Latest(e.like.Group, e.like.Name)
		if after == 0 && !sameItem(latest, append(named, Item{})[0]) {
			return fmt.Errorf("the latest was found in slot %d", latest.Slot)
		}
	}
	return nil
}

// A countedFolder counts the reads of its files.
type countedFolder struct {
	Memory
	reads *int
}

type countedFile struct {
	File
	reads *int
}

func (f countedFolder) Open(name string) (File, error) {
	file, err := f.Memory.Open(name)
	return countedFile{file, f.reads}, err
}

func (f countedFile) ReadAt(into []byte, at int64) (int, error) {
	*f.reads++
	return f.File.ReadAt(into, at)
}

func TestALookupWhoseReadaheadIsDoneReadsNoFile(t *testing.T) {
	memory, m := filled()
	folder := countedFolder{memory, new(int)}
	w, err := Open(Options{Folder: folder}, memory[manifestInMemory])
	must(t, err)
	log := NewLog(w.Version(), Records, ignore)
	for _, item := range m.items {
		ticket := log.Expect(item.Group, item.Name, item.Slot-1)
		log.ExpectLatest(item.Group, item.Name)
		log.TakeReadahead().Run(0)
		*folder.reads = 0
		named := slices.Collect(log.Named(item.Group, item.Name, item.Slot-1, ticket))
		if _, found := log.Latest(item.Group, item.Name); !found || len(named) == 0 || *folder.reads > 0 {
			t.Fatalf("slot %d: found is %v, with %d items, after %d reads", item.Slot, found, len(named), *folder.reads)
		}
	}
}
