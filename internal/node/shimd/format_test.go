package shimd

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/migrate"
)

func TestAJournalOfAnotherFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	encoded := wire.Marshal(&wire.Journal{Version: journalFormat + 1, Deployment: "d"})
	contents := append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(encoded)), encoded...)
	if err := os.WriteFile(filepath.Join(dir, "journal"), contents, 0o600); err != nil {
		t.Fatal(err)
	}
	newer := fmt.Sprintf("format %d", journalFormat+1)
	if _, _, err := openJournal(dir, "d"); err == nil || !strings.Contains(err.Error(), newer) || !strings.Contains(err.Error(), migrate.OtherFormatAdvice) {
		t.Errorf("opening it gave %v, want an error that names %s and the way on", err, newer)
	}
}
