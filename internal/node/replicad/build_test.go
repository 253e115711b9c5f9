package replicad

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/setup/config"
)

func TestTheNoteIsSyncedOnlyWhileTheCoreItselfIsStuck(t *testing.T) {
	dir := t.TempDir()
	disk, _, err := store.Open(store.Options{Dir: dir, MarkerDir: t.TempDir(), Name: "a1", Fail: func(err error) { t.Error(err) }})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	if err := disk.NoteActed(&wire.Digest{Index: 1}); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		n := &Node{store: disk}
		n.ctx, n.stop = context.WithCancelCause(t.Context())
		go n.syncNoteWhenStuck()
		for _, inFlush := range []bool{false, true} {
			time.Sleep(time.Second)
			if _, err := os.Stat(filepath.Join(dir, "acted")); (err == nil) != inFlush {
				t.Errorf("the core is stuck: %v; looking for the note: %v", inFlush, err)
			}
			n.jobEdges.Add(1)
		}
	})
}

func TestOnlyALastingWaitUnderALeaderCallsForThePreviousBuild(t *testing.T) {
	var logged strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&logged, nil)))
	synctest.Test(t, func(t *testing.T) {
		n := &Node{id: 5, deployment: &config.Deployment{}}
		n.deployment.Timing.Election.Duration = time.Second
		for _, step := range []struct {
			what            string
			status          replica.Status
			seconds, advice int
		}{
			{"it has yet to hear its peers", replica.Status{Halt: replica.HaltBuild, AwaitedBuild: 7}, 60, 0},
			{"a takeover is under way", replica.Status{Halt: replica.HaltBuild, AwaitedBuild: 7, Leader: 1}, 3, 0},
			{"the wait is over", replica.Status{Leader: 1}, 60, 0},
			{"no takeover comes", replica.Status{Halt: replica.HaltBuild, AwaitedBuild: 7, Leader: 1}, 15, 1},
		} {
			for range step.seconds {
				n.logChanges(step.status)
				n.awaitBuild(step.status)
				time.Sleep(time.Second)
			}
			if advice := strings.Count(logged.String(), "needs_build"); advice != step.advice {
				t.Fatalf("when %s, the log has:\n%s", step.what, &logged)
			}
		}
	})
}
