package shimd

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
)

var oneReply = []*wire.Journal_Cell{{Name: "a", Commands: []*wire.Command{
	{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: "a:1", Body: []byte("{}")}}},
}}}

// written returns the file of a journal that holds oneReply.
func written(t testing.TB) []byte {
	j, _, err := openJournal(t.TempDir(), "ours")
	if err != nil {
		t.Fatal(err)
	}
	j.replace(nil)
	j.replace(oneReply)
	j.close()
	contents, err := os.ReadFile(j.path)
	if err != nil {
		t.Fatal(err)
	}
	return contents
}

func reread(t *testing.T, contents []byte, deployment string) ([]*wire.Journal_Cell, error) {
	j := &journal{path: filepath.Join(t.TempDir(), "journal"), deployment: deployment}
	if err := os.WriteFile(j.path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	return j.read()
}

func TestAJournalIsReadBackByItsOwnDeploymentOnly(t *testing.T) {
	if saved, err := reread(t, written(t), "ours"); len(saved) != 1 || !saved[0].EqualVT(oneReply[0]) {
		t.Errorf("it holds %v (%v)", saved, err)
	}
	if _, err := reread(t, written(t), "theirs"); err == nil {
		t.Error("another deployment accepted it")
	}
}

func TestADamagedJournalSaysNothingAndStopsNobody(t *testing.T) {
	contents := written(t)
	for i := range contents {
		contents[i] ^= 1
		if saved, err := reread(t, contents, "ours"); saved != nil || err != nil {
			t.Errorf("with byte %d flipped it holds %v (%v)", i, saved, err)
		}
		contents[i] ^= 1
	}
}

func FuzzJournal(f *testing.F) {
	f.Add(written(f)[checksumBytes:], true)
	f.Add([]byte("short"), false)
	f.Fuzz(func(t *testing.T, contents []byte, addChecksum bool) {
		if addChecksum {
			contents = append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(contents)), contents...)
		}
		saved, _ := reread(t, contents, "ours")
		if effects := shim.New(shim.Config{Cells: []string{"a"}}, saved).Flush(); len(effects.Forward) > 0 {
			t.Fatalf("a journal had %v forwarded", effects.Forward)
		}
	})
}
