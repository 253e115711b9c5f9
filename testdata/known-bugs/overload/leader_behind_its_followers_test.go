// Copy to: internal/ops/survey

package survey_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/pharmacy"
)

// Three disks have hung, and the leader's has only just come back. Its followers have applied what it has yet to.
func TestOrdersThatWaitAreReportedThoughTheLeaderHasYetToSeeThem(t *testing.T) {
	statuses := []onceclient.Status{{Role: "leader", SyncMS: 26_000}}
	for range 4 {
		holdups := []onceclient.Holdup{{System: "cabinet", Waiting: 63, Slow: true}}
		statuses = append(statuses, onceclient.Status{Role: "follower", Serving: true, Holdups: holdups})
	}
	var reports []survey.Report
	for i, status := range statuses {
		reports = append(reports, survey.Report{Node: config.Node{Name: fmt.Sprint("a", i+1), Cell: "a"}, Status: status})
	}
	if survey.Diagnose(pharmacy.Definition, reports, "a") == nil {
		t.Error("the cell is called well, while every replica that serves says that orders are held up")
	}
}
