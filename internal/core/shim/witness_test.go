package shim_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

// The nonces of three stretches of a log.
const first, second, third = 11, 22, 33

// newWitness returns a shim that has seen entry 150 of the first stretch.
func newWitness(t *testing.T) *rig {
	r := newRig(t)
	r.lineage = wire.Lineage{Stretch: first, Index: 150}
	r.wait(heartbeat)
	return r
}

func (r *rig) wantTestimony(want bool) {
	r.t.Helper()
	got := reported(r, (*wire.Command).GetTestimony)
	if (len(got) > 0) != want || want && (got[0].Point.Stretch != first || got[0].Point.Index != 150) {
		r.t.Fatalf("the shim has testified %v", got)
	}
}

func TestANewLeaderCostsAShimNoTestimony(t *testing.T) {
	r := newWitness(t)
	r.vote(1, "one", 1) // This replica has yet to hear of the new leader.
	r.lineage = wire.Lineage{Stretch: second, Index: 152, Parent: first, ParentEnd: 151}
	r.vote(1, "one", 2, 3)
	r.wantForwarded("one")
	r.wantTestimony(false)
}

func TestAShimThatMissedTwoLeadersForwardsOnceItsTestimonyHasPassed(t *testing.T) {
	r := newWitness(t)
	r.lineage = wire.Lineage{Stretch: third, Index: 170, Parent: second, ParentEnd: 160}
	r.vote(1, "one", 1, 2, 3)
	r.wantForwarded()
	r.wantTestimony(true)
	r.commit()
	r.vote(1, "one", 1, 2, 3)
	r.wantForwarded("one")
}

func TestAShimForwardsNothingForARestoredCellInWhichItsEpochIsOpen(t *testing.T) {
	for name, restore := range map[string]func(*rig){
		"with a new leader": func(r *rig) { r.lineage = wire.Lineage{Stretch: second, Index: 200, Parent: first, ParentEnd: 120} },
		"with its memory":   func(r *rig) { r.lineage.Index = 120 },
	} {
		t.Run(name, func(t *testing.T) {
			r := newWitness(t)
			restore(r)
			r.vote(1, "one", 1, 2, 3, 4, 5)
			r.wantTestimony(true)
			r.fenced = true
			r.commit()
			r.vote(1, "one", 1, 2, 3, 4, 5)
			r.wantForwarded()
		})
	}
}

func TestAShimHoldsALongerLogOfTheSameStretchAgainstItsHash(t *testing.T) {
	const seen, next, other = "aaaa", "bbbb", "xxxx"
	for name, test := range map[string]struct {
		index      uint64
		hashes     string
		recognized bool
	}{
		"the same history":           {151, seen + next, true},
		"another as long":            {150, other, false},
		"another that is longer":     {151, other + next, false},
		"one whose hashes it missed": {152, next + next, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.lineage = wire.Lineage{Stretch: first, Index: 150, Hashes: []byte(seen)}
			r.wait(heartbeat)
			r.lineage = wire.Lineage{Stretch: first, Index: test.index, Hashes: []byte(test.hashes)}
			r.vote(1, "one", 1, 2, 3)
			if r.wantTestimony(!test.recognized); test.recognized {
				r.wantForwarded("one")
			} else {
				r.wantForwarded()
			}
		})
	}
}

func TestAShimIsStillAWitnessAfterARestart(t *testing.T) {
	memory := newWitness(t).memory
	r := startIncarnation(t, 2, nil, nil)
	r.Remember(memory)
	r.lineage = wire.Lineage{Stretch: second, Index: 3} // The cell's disks are blank.
	r.wait(heartbeat)
	r.wantTestimony(true)
}

func TestAShimStillRemembersACellThatItsConfigurationLackedAtOneStart(t *testing.T) {
	absent := &wire.Testimony{Epoch: 7, Point: &wire.Point{Cell: "b", Stretch: second, Index: 40, Position: 12}}
	for _, addedLater := range []bool{false, true} {
		r := startIncarnation(t, 2, nil, nil)
		r.Remember([]*wire.Testimony{absent})
		if addedLater {
			r.AddCell("b")
		}
		r.lineage = wire.Lineage{Stretch: first, Index: 3}
		r.wait(2 * heartbeat)
		if len(r.memory) != 2 || !r.memory[1].Point.EqualVT(absent.Point) || r.memory[1].Epoch != absent.Epoch {
			t.Errorf("with the cell added later (%t), the shim saved %v", addedLater, r.memory)
		}
	}
}
