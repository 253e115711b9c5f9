package audit_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/clustertest"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
)

func fileOf[Line any](t *testing.T, lines []Line) string {
	var text []byte
	for _, line := range lines {
		text = append(append(text, encode(line)...), '\n')
	}
	path := filepath.Join(t.TempDir(), "lines.jsonl")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// auditFiles judges the run as the command does.
func (r *run) auditFiles(t *testing.T, partBytes int64) audit.Report {
	logs := map[string]string{}
	for _, system := range audit.Systems {
		logs[system] = fileOf(t, r.Actions[system])
	}
	report, err := load.Audit(t.Context(), clustertest.Deploy(t), []string{fileOf(t, r.Attempts)}, logs, time.Minute, 0, partBytes)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestADoseMayCountForAsMuchLongerAsIsPromised(t *testing.T) {
	for longer, right := range map[time.Duration]bool{2 * time.Second: true, 44 * time.Second: true, 46 * time.Second: false} {
		r := newRun()
		r.place("first", "ann", "plain", 3)
		r.wait(24*time.Hour + longer)
		r.doses["hann"][0].OrderedAt = time.UnixMicro(r.nowUS).UTC().Format(time.RFC3339Nano) // So the machine still counts it.
		r.place("second", "ann", "plain", 4)
		if report := r.auditFiles(t, load.PartBytes); report.OK() != right {
			t.Errorf("after %v more: %v", longer, report)
		}
	}
}

func TestALineThatTwoJoinedLogsShareCountsOnce(t *testing.T) {
	for _, partBytes := range []int64{load.PartBytes, 4 << 10} {
		r := cleanRun()
		r.Actions["cabinet"] = slices.Concat(r.Actions["cabinet"][:2], r.Actions["cabinet"])
		if report := r.auditFiles(t, partBytes); !report.OK() {
			t.Error(report)
		}
		if r.Actions["cabinet"][2].AtUS++; r.auditFiles(t, partBytes).OK() {
			t.Error("a call that was performed again a moment later was missed")
		}
	}
}

func TestAQuestionForADatabasesNameIsNoCall(t *testing.T) {
	for _, partBytes := range []int64{load.PartBytes, 4 << 10} {
		r := cleanRun()
		voided, answered := history.Action{Call: "store:name", Void: true}, history.Action{Call: "store:name", Reply: []byte(`{"ref":"n"}`)}
		r.Actions["cabinet"] = append(r.Actions["cabinet"], voided, answered)
		if report := r.auditFiles(t, partBytes); !report.OK() {
			t.Error(report)
		}
	}
}
