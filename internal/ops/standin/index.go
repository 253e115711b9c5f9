package standin

import (
	"hash/maphash"

	"larchfield.example/unidose/internal/core/outside"
)

const (
	// Each table grows by itself, so that no growth holds up the replies for long.
	indexTables  = 256
	fileTogether = 64
)

// index finds a performed call in the log, by a hash of its id. A run performs millions and settles
// few, so it is made for adding. It files entries in groups, whose waits for memory then overlap,
// where a map would wait for each in turn.
type index struct {
	hash    func(id string) uint64
	unfiled []entry
	tables  [indexTables]table
	// touched keeps the compiler from dropping the reads that fetch a group's places.
	touched uint64
}

// An entry's hash is never 0, which marks a free place.
type entry struct {
	hash   uint64
	offset int64
}

// A table is probed linearly, and may have several entries of one hash. Its length is a power of two.
type table struct {
	places  []entry
	entries int
}

func newIndex() *index {
	seed := maphash.MakeSeed()
	return &index{hash: func(id string) uint64 { return max(maphash.String(seed, id), 1) }}
}

func (x *index) add(id string, offset int64) {
	if x.unfiled = append(x.unfiled, entry{x.hash(id), offset}); len(x.unfiled) == fileTogether {
		x.file()
	}
}

func (x *index) file() {
	var touched uint64
	for _, e := range x.unfiled {
		if t := x.tableOf(e.hash); t.entries > 0 {
			touched += t.at(e.hash, 0).hash
		}
	}
	for _, e := range x.unfiled {
		x.tableOf(e.hash).put(e)
	}
	x.unfiled, x.touched = x.unfiled[:0], touched
}

// find returns the latest action of the call.
func (x *index) find(id string, log Log) (latest outside.Action, found bool, err error) {
	x.file()
	hash, latestOffset := x.hash(id), int64(-1)
	t := x.tableOf(hash)
	for probe := 0; t.entries > 0 && t.at(hash, probe).hash != 0; probe++ {
		e := t.at(hash, probe)
		if e.hash != hash || e.offset < latestOffset {
			continue
		}
		action, err := log.At(e.offset)
		if err != nil {
			return outside.Action{}, false, err
		}
		if action.Call == id {
			latest, latestOffset = action, e.offset
		}
	}
	return latest, latestOffset >= 0, nil
}

func (x *index) tableOf(hash uint64) *table { return &x.tables[hash%indexTables] }

func (t *table) at(hash uint64, probe int) *entry {
	return &t.places[(int(hash/indexTables)+probe)&(len(t.places)-1)]
}

func (t *table) put(e entry) {
	if 4*t.entries >= 3*len(t.places) {
		t.grow()
	}
	probe := 0
	for t.at(e.hash, probe).hash != 0 {
		probe++
	}
	*t.at(e.hash, probe) = e
	t.entries++
}

func (t *table) grow() {
	old := t.places
	*t = table{places: make([]entry, max(2*len(old), 4))}
	for _, e := range old {
		if e.hash != 0 {
			t.put(e)
		}
	}
}
