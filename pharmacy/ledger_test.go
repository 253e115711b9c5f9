package pharmacy

import "testing"

func TestTheLedgerMarksOnlyWhatItsMovementsDoNotExplain(t *testing.T) {
	release := func(remaining int64) LedgerLine {
		return LedgerLine{Kind: Released, Quantity: 1, Remaining: &remaining}
	}
	taken, returned, seen := LedgerLine{Kind: Taken, Effect: NewDose, Quantity: 3}, LedgerLine{Kind: Returned, Quantity: 2}, LedgerLine{Kind: Taken, Effect: SameDose, Quantity: 1}
	otherBin := release(7)
	otherBin.Drug = "another"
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
		"another bin's first":       {[]LedgerLine{otherBin}, 0},
	} {
		var cursor ledgerCursor
		lines := append([]LedgerLine{release(100)}, c.lines...)
		for i := range lines {
			cursor.pass(&lines[i])
		}
		if got := lines[len(lines)-1].Skip; got != c.skip {
			t.Errorf("%s: it skips %d, want %d", name, got, c.skip)
		}
	}
}
