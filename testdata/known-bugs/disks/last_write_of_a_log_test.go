// Copy to: internal/node/store

package store_test

import "testing"

// In the control the damage is in the write before the last.
func TestTheLastWriteOfALogIsMendedFromAPeer(t *testing.T) {
	for name, entry := range map[string]string{"control": "2@1", "last": "3@1"} {
		t.Run(name, func(t *testing.T) {
			d := newLog(t, 1, 1, 1)
			d.spoil(flipping(entry))
			d.borrowFrom(newLog(t, 1, 1, 1))
			d.wantMendedLog("1@1 2@1 3@1")
		})
	}
}
