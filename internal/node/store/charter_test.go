package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/setup/charter"
)

func TestACharterIsItsOwnReplicasAndDoesNotOutliveTheLog(t *testing.T) {
	d := closedDisk(t)
	must(t, charter.Grant(d.options.Dir, "another", d.options.Name))
	if d.reopen(); d.saved.Charter {
		t.Error("it took another deployment's charter")
	}
	must(t, charter.Grant(d.options.Dir, d.options.Deployment, d.options.Name))
	d.reopen()
	if d.reopen(); !d.saved.Charter {
		t.Error("a start that wrote nothing lost the charter")
	}
	d.writeLog(1, 0, 1, 1)
	d.close()
	must(t, os.RemoveAll(filepath.Join(d.options.Dir, "log")))
	if d.reopen(); d.saved.Charter {
		t.Error("a disk that has lost its log passes for new")
	}
}
