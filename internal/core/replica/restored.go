package replica

import (
	"fmt"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// Restored returns the checkpoint that a cell starts from, in place of the one in its backup. The cell is fenced
// in it, so no start of any kind can serve from a backup. Its term is beyond any of the lost history's.
func Restored(cell string, rules engine.Rules, disk engine.Disk, backedUp *wire.Checkpoint) (CheckpointWrite, error) {
	e, err := engine.Restore(cell, rules, disk, backedUp.Engine)
	if err != nil {
		return CheckpointWrite{}, fmt.Errorf("restoring the checkpoint: %w", err)
	}
	e.FenceAsRestored()
	saved, writes := e.Save()
	return CheckpointWrite{Writes: writes, Checkpoint: &wire.Checkpoint{
		Index: backedUp.Index + 1, Term: backedUp.Term + termLeap + backedUp.Digest%termLeap,
		Digest: chain(backedUp.Digest, saved), Seqs: backedUp.Seqs, Engine: saved, Build: backedUp.Build,
	}}, e.Err()
}
