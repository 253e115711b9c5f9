// Copy to: internal/node/store

package store_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStartDeletesAParityWhoseTableHasGone(t *testing.T) {
	d := newWatchedDisk(t)
	must(t, os.WriteFile(filepath.Join(d.options.Dir, "state", "000000.sst.parity"), nil, 0o600))
	d.reopen()
	d.wantProtectedTables()
}
