package engine

import (
	"errors"

	"larchfield.example/unidose/internal/core/wire"
)

// ErrDecidedDifferently means that these rules don't decide what the rules of another
// build did. Nothing is wrong with the disk, and that other build can still use it.
var ErrDecidedDifferently = errors.New("this build decides differently from the one before it")

// Digest covers all that the engine has decided so far.
func (e *Engine) Digest() uint64 { return uint64(e.table.Digest) }

// HaltDiverged is the halt of a cell in which no three replicas have decided the same, as
// when the rules read a clock. Nobody can then say which of them is right.
const HaltDiverged = "diverged"

// takeComparison halts the cell or lets it go on. Replicas that have differed agree again
// only once they have taken their state from one disk. A leader that has lost touch with
// a peer may fall back on an older checkpoint, which says nothing new.
func (e *Engine) takeComparison(comparison *wire.Comparison) {
	if comparison.GetIndex() > e.state.ComparedIndex {
		e.state.ComparedIndex = comparison.Index
		e.setHalt(HaltDiverged, !comparison.Agreed)
	}
}
