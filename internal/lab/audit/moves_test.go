package audit_test

import (
	"testing"

	"larchfield.example/unidose/internal/lab/audit"
)

// placeIn places an order whose record claims that cell and count of moves.
func (r *run) placeIn(cell string, moves int, id string) {
	r.cell = cell
	r.place(id, "dee", "plain", 1)
	r.tell(id, 200, object{"moves": moves})
}

func TestAnOrderResentAcrossTwoMovesIsPlacedByItsCountOfThem(t *testing.T) {
	r := cleanRun()
	r.placeIn("b", 1, "there")
	r.placeIn("a", 2, "back")
	r.first("back").StartUS = r.first("there").StartUS
	if report := audit.Check(r.Evidence); !report.OK() {
		t.Fatal(report)
	}
}

func TestFalseCountsOfMovesAreCaught(t *testing.T) {
	expectCaught(t, audit.Serial, []planted{
		{"two cells at once", "two_owners", "other", func(r *run) { r.placeIn("b", 1, "there"); r.placeIn("c", 1, "other") }},
		{"the old cell goes on", "real_time", "stale", func(r *run) { r.placeIn("b", 1, "there"); r.placeIn("a", 0, "stale") }},
		{"against its cell's positions", "moves_order", "later", func(r *run) {
			r.placeIn("b", 2, "there")
			r.placeIn("b", 1, "later")
			r.first("later").StartUS = r.first("there").StartUS
		}},
		{"a dose left behind", "unsafe_call", "there", func(r *run) {
			r.placeIn("a", 0, "here")
			clear(r.doses)
			r.placeIn("b", 1, "there")
		}},
		{"a read that lacks the old cell's dose", "wrong_doses", "here", func(r *run) {
			r.placeIn("a", 0, "here")
			r.cell = "b"
			read := r.read("dee", "here")
			read.Body, read.StartUS = with(read.Body, object{"moves": 1}), r.first("here").StartUS
		}},
	})
}

// No dose gives these reads away: the patient has none.
func TestReadsByACellThatIsNotTheOwnerAreCaught(t *testing.T) {
	readIn := func(r *run, cell string, moves int) {
		r.cell = cell
		read := r.read("eve")
		read.Body = with(read.Body, object{"moves": moves})
	}
	expectCaught(t, audit.Serial, []planted{
		{"the old cell goes on", "real_time", "there", func(r *run) { r.placeIn("b", 1, "there"); readIn(r, "a", 0) }},
		{"the new cell starts early", "real_time", "here", func(r *run) { readIn(r, "b", 1); r.placeIn("a", 0, "here") }},
		{"two cells at once", "two_owners", "there", func(r *run) { r.placeIn("b", 1, "there"); readIn(r, "c", 1) }},
	})
}
