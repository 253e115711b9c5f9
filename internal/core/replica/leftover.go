package replica

import (
	"cmp"
	"fmt"

	"larchfield.example/unidose/internal/core/engine/lineage"
	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
)

// Leftover says how far the disk had got, for a machine that no longer runs it. It needs no engine, so any build can tell.
func (s Saved) Leftover() (succession.Disk, error) {
	var state wire.EngineState
	if err := state.UnmarshalVT(s.Checkpoint.GetEngine()); err != nil {
		return succession.Disk{}, fmt.Errorf("%w: its checkpoint: %w", ErrUndecodable, err)
	}
	stretch, index, chain := state.Lineage.GetStretch(), state.Lineage.GetIndex(), state.Lineage.GetChain()
	point := func() *wire.Point { return &wire.Point{Stretch: stretch, Index: index, Hash: lineage.HashOf(chain)} }
	disk := succession.Disk{Committed: point(), Holders: s.Checkpoint.GetHolders()}
	// No head says how far the log is committed, but each tick names an entry that its leader had applied.
	var applied uint64
	for _, entry := range s.Entries {
		applied = max(applied, wire.HeaderOf(entry.Data).Decided.GetIndex())
	}
	for _, entry := range s.Entries {
		if entry.GetIndex() <= s.Checkpoint.GetIndex() || len(entry.Data) == 0 {
			continue
		}
		stretch = cmp.Or(wire.HeaderOf(entry.Data).Stretch, stretch)
		index, chain = index+1, lineage.NextChain(chain, entry.Data)
		if entry.GetIndex() <= applied {
			disk.Committed = point()
		}
	}
	disk.Last = point()
	return disk, nil
}
