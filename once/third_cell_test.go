package once_test

import "testing"

// A payment's record expires in a. The tenant goes to b and then to c, and both are restored from before it came.
func TestABalanceThatOnlyAThirdCellHasComesBackAfterBothEndsOfAMoveWereRestored(t *testing.T) {
	r := &region{t: t, cells: map[string]*cell[transfer]{}, backups: map[string]*cell[transfer]{}}
	for _, name := range r.Names() {
		r.cells[name] = startAs(t, name, ledger)
	}
	pay(r.cells["a"], "old", transfer{"x", "y", 5}, debit, credit)
	for name, c := range r.cells {
		c.wait(10 * hourMS)
		r.backups[name] = c.clone()
	}
	for _, to := range []string{"b", "c"} {
		if err := r.mover(1000).Move(t.Context(), to); err != nil {
			t.Fatal(err)
		}
	}
	r.restore("b", 100)
	r.restore("c", 101)
	r.cells["c"].submit("next", transfer{"x", "y", 1})
	r.cells["c"].wantNotes("next", `"earlier":0,"before":5`)
}
