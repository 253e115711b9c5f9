package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/once/onceclient"
)

// A logNote has the files that unfence was given, so that a later run needs only the log that was missing.
// They are checked again like any others.
type logNote struct {
	Mark uint64 `json:"mark,string"`
	// Logs has each as LABEL=FILE.
	Logs []string `json:"logs"`
}

func logNotePath(d *config.Deployment, cell *config.Cell) string {
	return filepath.Join(d.Dir, "unfence-"+cell.Name+".json")
}

// noteLogs keeps those that the tenants which wait will need. If none does, it removes the note.
func noteLogs(d *config.Deployment, cell *config.Cell, waiting *wire.Waiting, logs []string) error {
	if waiting == nil {
		if err := os.Remove(logNotePath(d, cell)); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	}
	note, needed := logNote{Mark: waiting.Mark}, map[string]bool{}
	for _, callers := range waiting.Callers {
		needed[callers.Label] = true
	}
	for _, log := range logs {
		label, path, _ := strings.Cut(log, "=")
		path, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		if needed[label] {
			note.Logs = append(note.Logs, label+"="+path)
		}
	}
	encoded, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return durable.Replace(logNotePath(d, cell), bytes.NewReader(encoded))
}

// notedLogs returns those of the instances that are not among the given. With no note, the replay names each log that it lacks.
func notedLogs(d *config.Deployment, cell *config.Cell, waiting *wire.Waiting, given []string) []string {
	var note logNote
	encoded, _ := os.ReadFile(logNotePath(d, cell))
	if json.Unmarshal(encoded, &note) != nil || note.Mark != waiting.Mark {
		return nil
	}
	isGiven := labelsOf(given)
	return slices.DeleteFunc(note.Logs, func(log string) bool {
		label, _, _ := strings.Cut(log, "=")
		return isGiven[label]
	})
}

// labelsOf takes each as LABEL or LABEL=FILE.
func labelsOf(logs []string) map[string]bool {
	labels := map[string]bool{}
	for _, log := range logs {
		label, _, _ := strings.Cut(log, "=")
		labels[label] = true
	}
	return labels
}

// reconcileLateLogs is for a log that has calls of a tenant which did not wait for it. Each is then an incident, and counts.
func reconcileLateLogs(ctx context.Context, d *config.Deployment, replicas *onceclient.Client, patience time.Duration, replay recovery.Replay) {
	for _, label := range replay.Waiting.GetWithout() {
		system, err := d.SystemOf(label, replay.Cell)
		for _, file := range replay.Logs[label] {
			var tally operator.Tally
			if err == nil {
				r := operator.NewReconciliation(d, system, io.NewSectionReader(file, 0, math.MaxInt64), nil)
				r.Patience = patience
				tally, err = r.Run(ctx, replicas)
			}
			if err != nil {
				replay.Say(d.App.Say("the log of %s could not be held against the other {tenant}s, so run reconcile with it: %v"), label, err)
				break
			}
			replay.Say("%s: %v", label, tally)
		}
	}
}
