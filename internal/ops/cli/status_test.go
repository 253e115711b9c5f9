package cli

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// Cell a was restored from a backup of hours ago, and is still at that time.
func TestAHaltedCellDoesNotPassItsBackupOffAsFresh(t *testing.T) {
	var said strings.Builder
	printBackupAges(&said, []survey.Report{
		{Node: config.Node{Cell: "a"}, Status: onceclient.Status{Role: "leader", Halt: "fenced", BackupAgeMS: new(int64(0))}},
		{Node: config.Node{Cell: "b"}, Status: onceclient.Status{Role: "leader", BackupAgeMS: new(int64(5000))}},
	})
	if want := "\nThe backup of cell b is 5s old.\n"; said.String() != want {
		t.Errorf("got %q, want %q", said.String(), want)
	}
}
