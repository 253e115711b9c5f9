package load

import (
	"path/filepath"
	"testing"
)

func TestALineThatCannotBeWrittenIsAnError(t *testing.T) {
	f, err := createLineFile(filepath.Join(t.TempDir(), "lines"))
	if err != nil {
		t.Fatal(err)
	}
	f.file.Close()
	for f.flush() == nil {
		f.write(func(to []byte) []byte { return append(to, "{}\n"...) })
	}
	if f.close() == nil {
		t.Error("the error was forgotten")
	}
}
