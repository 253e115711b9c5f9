package replicad

import (
	"io"
	"testing"
)

func TestADiskIsKeptWhileASilentPeerMayBeItsCellsOnlyHope(t *testing.T) {
	for name, test := range map[string]struct {
		lenders  []*lender
		hopeless bool
	}{
		"nobody answers":                     {nil, false},
		"three answer, and do not serve":     {[]*lender{{}, {}, {}}, false},
		"the fourth breaks off":              {[]*lender{{}, {}, {}, {broken: io.EOF}}, false},
		"all four have given what they have": {[]*lender{{}, {}, {}, {}}, true},
		"the cell serves without it":         {[]*lender{{serving: true, short: true}}, true},
		"three lack it, and do not serve":    {[]*lender{{short: true}, {short: true}, {short: true}}, false},
		"three serve with the same damage":   {[]*lender{{serving: true}, {serving: true}, {serving: true}}, false},
		"one of those that serve has it":     {[]*lender{{serving: true, short: true}, {serving: true}}, false},
	} {
		if isHopeless(test.lenders, 4) != test.hopeless {
			t.Errorf("%s: want hopeless to be %v", name, test.hopeless)
		}
	}
}
