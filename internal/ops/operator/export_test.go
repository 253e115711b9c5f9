package operator

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"larchfield.example/unidose/once/onceclient"
)

// busyCell has one order a page, has forgotten three, and takes one more for each read.
func busyCell() func(after uint64) (onceclient.Export, error) {
	var reads atomic.Uint64
	return func(after uint64) (onceclient.Export, error) {
		slot := max(after, 3) + 1
		last := 5 + reads.Add(1)
		return onceclient.Export{Records: []json.RawMessage{fmt.Append(nil, slot)}, Through: slot, Last: last, Expired: 3}, nil
	}
}

func TestAnExportEndsThoughOrdersKeepComingAndOwnsUpToAGap(t *testing.T) {
	for after, wantGap := range map[uint64]bool{0: false, 2: true, 3: false} {
		var out strings.Builder
		through, err := Export(&out, after, busyCell())
		if out.String() != "4\n5\n6\n" || through != 6 || (err != nil) != wantGap {
			t.Errorf("after %d: wrote %q, through %d, %v", after, out.String(), through, err)
		}
	}
}

func TestAnExportWritesEachSlotOnceThoughItsPagesDifferInLength(t *testing.T) {
	const last = 1000
	var got, want strings.Builder
	for slot := range last {
		fmt.Fprintln(&want, slot+1)
	}
	through, err := Export(&got, 0, func(after uint64) (onceclient.Export, error) {
		page := onceclient.Export{Through: min(last, after+3+after/100%3), Last: last}
		for slot := after + 1; slot <= page.Through; slot++ {
			page.Records = append(page.Records, fmt.Append(nil, slot))
		}
		return page, nil
	})
	if got.String() != want.String() || through != last || err != nil {
		t.Errorf("wrote %q, through %d, %v", got.String(), through, err)
	}
}
