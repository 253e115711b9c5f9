package pharmacy

import (
	"testing"
	"time"

	"larchfield.example/unidose/once"
)

func TestTheLedgerMarksOnlyWhatItsMovementsDoNotExplain(t *testing.T) {
	gone := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	release := func(remaining int64) LedgerLine {
		return LedgerLine{Kind: Released, Quantity: 1, Remaining: &remaining, AdmittedAt: gone.Add(time.Millisecond)}
	}
	taken, returned, seen := LedgerLine{Kind: Taken, Effect: NewDose, Quantity: 3}, LedgerLine{Kind: Returned, Quantity: 2}, LedgerLine{Kind: Taken, Effect: SameDose, Quantity: 1}
	otherBin := release(7)
	otherBin.Drug = "another"
	open, old := LedgerLine{Kind: Released, Quantity: 1, isOpen: true}, release(99)
	old.AdmittedAt = gone
	for name, c := range map[string]struct {
		lines []LedgerLine
		skip  int64
	}{
		"in step":                   {[]LedgerLine{seen, release(99)}, 0},
		"missing":                   {[]LedgerLine{seen, release(98)}, 1},
		"refilled":                  {[]LedgerLine{release(149)}, -50},
		"taken":                     {[]LedgerLine{taken, release(96)}, 0},
		"returned to the bin":       {[]LedgerLine{taken, returned, release(98)}, 0},
		"returned to a box":         {[]LedgerLine{taken, returned, release(96)}, 0},
		"more than was taken":       {[]LedgerLine{taken, release(94)}, 2},
		"taken before the last one": {[]LedgerLine{taken, release(96), release(92)}, 3},
		"behind an open call":       {[]LedgerLine{open, release(98)}, 0},
		"missing later":             {[]LedgerLine{open, release(98), release(95)}, 2},
		"after expired lines":       {[]LedgerLine{old, release(88)}, 0},
		"another bin's first":       {[]LedgerLine{otherBin}, 0},
	} {
		var cursor ledgerCursor
		lines := append([]LedgerLine{release(100)}, c.lines...)
		for i := range lines {
			cursor.pass(&lines[i], gone)
		}
		if got := lines[len(lines)-1].Skip; got != c.skip {
			t.Errorf("%s: it skips %d, want %d", name, got, c.skip)
		}
	}
}

func TestTheLedgerListsNeitherAnOpenCallNorALineFromAfterItBegan(t *testing.T) {
	d, _ := LedgerQuery{}.draft()
	d.see(once.Horizon{Position: 3})
	d.see(once.Horizon{Position: 5})
	for _, position := range []int64{5, 3, 2, 1} { // The fourth came too late for the scan.
		line := LedgerLine{Kind: Released, Quantity: 1, Position: uint64(position), AdmittedAt: time.Unix(position, 0), isOpen: position == 2}
		if !line.isOpen {
			line.Remaining = new(100 - position)
		}
		d.add(line)
	}
	if lines := d.page().Lines; len(lines) != 2 || lines[1].Position != 3 || lines[1].Skip != 0 {
		t.Errorf("it has %+v", lines)
	}
}

func TestALinesSkipDoesNotDependOnTheTimeThatIsAskedFor(t *testing.T) {
	start := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	// These are in order of admission, and the fifth has overtaken the fourth.
	var all []LedgerLine
	for _, l := range []struct {
		second, position, remaining int64
		drug                        string
	}{{0, 1, 101, "a"}, {1000, 2, 100, "a"}, {2000, 3, 0, "a"}, {3000, 5, 93, "a"}, {3001, 4, 94, "a"}, {4000, 6, 50, "b"}, {5000, 7, 0, "a"}, {6000, 8, 85, "a"}, {7000, 9, 48, "b"}} {
		line := LedgerLine{Drug: l.drug, Kind: Released, Quantity: 1, Position: uint64(l.position), AdmittedAt: start.Add(seconds(l.second)), Remaining: &l.remaining}
		if l.remaining == 0 {
			line.Kind, line.Effect, line.Quantity, line.Remaining = Taken, NewDose, 3, nil
		}
		all = append(all, line)
	}
	skips := map[uint64]int64{4: 2, 8: 4, 9: 1}
	for from := range all {
		for to := from + 1; to <= len(all); to++ {
			for _, limit := range []int{1, 2, 9} {
				q, shown := LedgerQuery{From: textOf(all[from].AdmittedAt), To: textOf(all[to-1].AdmittedAt.Add(time.Millisecond)), Limit: limit}, 0
				for more := true; more; more = q.After != "" {
					d, _ := q.draft()
					for i, wanted := len(all)-1, true; i >= 0 && wanted; i-- {
						d.add(all[i])
						wanted = d.reaches(all[i].AdmittedAt)
					}
					page := d.page()
					for _, line := range page.Lines {
						if shown++; line.Skip != skips[line.Position] {
							t.Errorf("%+v: position %d skips %d", q, line.Position, line.Skip)
						}
					}
					q.After = page.Next
				}
				if shown != to-from {
					t.Errorf("%+v shows %d lines", q, shown)
				}
			}
		}
	}
}
