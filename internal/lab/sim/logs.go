package sim

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/lineage"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// A Log is one history of a cell: the entries that an engine was given, from the cell's first.
type Log struct {
	Cell    string
	Entries [][]byte
}

// A logTree has every entry that a cell has committed. It forks where the cell was restored.
type logTree struct {
	entries []*loggedEntry
	// byChain finds an entry by the hash of the log up to it.
	byChain map[uint64]*loggedEntry
}

type loggedEntry struct {
	data     []byte
	before   *loggedEntry
	followed bool
}

// take adds the entries of a job that is about to run.
func (t *logTree) take(job *replica.Job) {
	if t.byChain == nil {
		t.byChain = map[uint64]*loggedEntry{0: {}}
	}
	chain := job.Engine().Ancestry().Chain
	for _, entry := range job.Entries() {
		before := t.byChain[chain]
		if before == nil || len(entry.Data) == 0 { // A scenario may forge a replica's past.
			continue
		}
		if chain = lineage.NextChain(chain, entry.Data); t.byChain[chain] == nil {
			t.byChain[chain], before.followed = &loggedEntry{data: entry.Data, before: before}, true
			t.entries = append(t.entries, t.byChain[chain])
		}
	}
}

// logs returns one for each branch of each cell's tree.
func (w *world) logs() (logs []Log) {
	for _, c := range w.cells {
		for _, last := range c.logged.entries {
			if last.followed {
				continue
			}
			log := Log{Cell: c.name}
			for entry := last; entry.before != nil; entry = entry.before {
				log.Entries = append(log.Entries, entry.data)
			}
			slices.Reverse(log.Entries)
			logs = append(logs, log)
		}
	}
	return logs
}

// A Disk is a simulated one, for an engine that has no replica.
type Disk struct{ *disk }

// NewDisk returns a blank one.
func NewDisk() Disk { return Disk{blankDisk()} }

// Write stores what an engine's Save returned.
func (d Disk) Write(writes []engine.Write) {
	d.writeCheckpoint(&replica.CheckpointWrite{Writes: writes})
}

// lastOn returns the last entry on the disk that is known to have been committed, in whatever history, or nil.
func (t *logTree) lastOn(d *disk) (last *loggedEntry) {
	var state wire.EngineState
	_ = state.UnmarshalVT(d.checkpoint.GetEngine()) // The simulator spoils no checkpoint.
	chain := state.Lineage.GetChain()
	if chain != 0 {
		last = t.byChain[chain]
	}
	for _, entry := range d.entries {
		if entry.GetIndex() > d.checkpoint.GetIndex() && len(entry.Data) > 0 {
			chain = lineage.NextChain(chain, entry.Data)
			last = cmp.Or(t.byChain[chain], last)
		}
	}
	return last
}

// isLive reports whether the entry is in the history that has grown last.
func (t *logTree) isLive(entry *loggedEntry) bool {
	for live := t.entries[len(t.entries)-1]; live != nil; live = live.before {
		if live == entry {
			return true
		}
	}
	return false
}
