package operator

import (
	"errors"
	"fmt"
	"io"
	"math"

	"larchfield.example/unidose/once/onceclient"
)

// Export writes a line for each task that ended after that slot and before Export
// began, and returns the slot to go on after. If some had expired, it writes the
// rest and then says so: an archive must not have a gap that nobody knows of.
func Export(to io.Writer, after uint64, read func(after uint64) (onceclient.Export, error)) (through uint64, gap error) {
	for last := uint64(math.MaxUint64); after < last; {
		page, err := read(after)
		if err != nil {
			return after, errors.Join(gap, err)
		}
		if after > 0 && page.Expired > after {
			gap = fmt.Errorf("slots %d to %d had passed retention, and are missing", after+1, page.Expired)
		}
		var lines []byte
		for _, record := range page.Records {
			lines = append(append(lines, record...), '\n')
		}
		if _, err := to.Write(lines); err != nil {
			return after, errors.Join(gap, err)
		}
		after, last = page.Through, min(last, page.Last)
	}
	return after, gap
}
