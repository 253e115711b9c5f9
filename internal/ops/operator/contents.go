package operator

import (
	"cmp"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/onceclient"
)

// contents finds a performed call's line again, to hold what it says against the call's record.
// A log may have tens of millions of lines, so this keeps only where each is.
type contents struct {
	log   io.ReaderAt
	lines []placedLine
}

type placedLine struct {
	call uint64
	actionlog.Extent
}

func (c *contents) add(action *outside.Action, at actionlog.Extent) {
	if actionlog.Performed(action) {
		c.lines = append(c.lines, placedLine{xxhash.Sum64String(action.Call), at})
	}
}

// seal follows the last add.
func (c *contents) seal() {
	slices.SortFunc(c.lines, func(a, b placedLine) int { return cmp.Compare(a.call, b.call) })
}

// contradicted returns the hashes of the attempts whose lines say other than their records.
func (c *contents) contradicted(attempts []onceclient.CallAttempt) (calls []uint64, _ error) {
	for _, attempt := range attempts {
		hash := xxhash.Sum64String(attempt.Call)
		i, logged := slices.BinarySearchFunc(c.lines, hash, func(line placedLine, call uint64) int { return cmp.Compare(line.call, call) })
		if !logged {
			continue
		}
		line, err := actionlog.ReadAgain(c.log, c.lines[i].Extent, func(call string) bool { return call == attempt.Call })
		if err != nil {
			return nil, err
		}
		if incidents.Differ(attempt.Request, line.Request) || incidents.Differ(attempt.Reply, line.Reply) {
			calls = append(calls, hash)
		}
	}
	return calls, nil
}
