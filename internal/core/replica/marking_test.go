package replica

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAFenceShowsAsARollCallWhileItsMarksAreAwaited(t *testing.T) {
	r := &Replica{view: view{fence: &wire.Fence{}, mark: 7}, shims: []*shimLink{{name: "quick", marked: 7}, {name: "slow", marked: 5}}}
	r.Witnesses = []string{"quick", "slow", "down", engine.OtherCells}
	r.awaitMarks()
	if unmarked := r.unmarked(); unmarked != "slow down" || r.marking.until != markPatience {
		t.Errorf("it waits for %q until %v", unmarked, r.marking.until)
	}
	fenced := Status{Role: Leader, Halt: engine.Fenced, Fence: r.view.fence}
	if fenced.Shown() != fenced {
		t.Errorf("with its marks it shows as %+v", fenced.Shown())
	}
	if fenced.Marking = true; fenced.Shown() != (Status{Role: Recovering, Halt: engine.CallingRoll, Marking: true}) {
		t.Errorf("before its marks it shows as %+v", fenced.Shown())
	}
}
