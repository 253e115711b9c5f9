package replicad

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/sys/sleep"
)

// changeOfBuild is the way out whenever a build can't take over from the one before.
const changeOfBuild = "Start the replicas on the previous build, let the tasks in flight finish, " +
	"stop all the replicas with SIGTERM, and then start this build."

// advise adds what to do to an error that comes from a change of build.
func advise(err error) error {
	if errors.Is(err, engine.ErrDecidedDifferently) {
		return fmt.Errorf("%w. The disk is unharmed. A change of the rules needs a new version, or else a clean stop. %s", err, changeOfBuild)
	}
	if errors.Is(err, engine.ErrLacksVersion) {
		return fmt.Errorf("%w. The disk is unharmed. Start the replica on a build that has it", err)
	}
	return err
}

func (n *Node) followVersion(version *wire.CellVersion) {
	if !version.EqualVT(n.version.Load()) {
		n.version.Store(version)
		slog.Info("the cell's version", "rules", version.GetRules(), "library", version.GetLibrary())
	}
}

// RulesVersion returns the cell's, as far as this replica has applied.
func (n *Node) RulesVersion() uint32 { return n.version.Load().GetRules() }

// thisBuild hashes the running executable. A version number would rest on an author
// remembering to raise it.
func thisBuild() (build uint64, executable string, err error) {
	// On Linux this is the running file even if an upgrade has since replaced it.
	executable = "/proc/self/exe"
	if _, err := os.Stat(executable); err != nil {
		executable, _ = os.Executable() // HashBuild reports a missing path.
	}
	if build, err = store.HashBuild(executable); err != nil {
		return 0, "", fmt.Errorf("reading this build's executable: %w", err)
	}
	return build, executable, nil
}

// FallBackError stops a replica whose process should become the executable that it kept.
type FallBackError struct{ Executable string }

func (e *FallBackError) Error() string {
	return "the log ends in entries that only " + e.Executable + " may decide"
}

// fallBackElections is how many election timeouts a takeover gets first. The replicas then take turns,
// since one that runs the old build is enough.
const fallBackElections, turnElections = 8, 3

// adviceElections is how many a wait must last to be an error. Peers that are heard late end one, and so does a takeover.
const adviceElections = 6

// awaitBuild is given each status. Without a leader the old build could decide nothing, and
// its one attempt would be wasted. A replica that was told to stop must end, and not start again.
func (n *Node) awaitBuild(status replica.Status) {
	after := func(elections uint64) time.Time {
		return time.Now().Add(time.Duration(elections) * n.deployment.Timing.Election.Duration)
	}
	switch {
	case status.AwaitedBuild == 0 || status.Leader == 0 || status.Leaving:
		n.fallBackAt = time.Time{}
	case n.fallBackAt.IsZero():
		n.adviseAt, n.fallBackAt = after(adviceElections), after(fallBackElections+turnElections*(n.id-1))
	case !n.adviseAt.IsZero() && time.Now().After(n.adviseAt):
		n.adviseAt = time.Time{}
		slog.Error("the log ends in entries that only another build may decide. "+changeOfBuild, "needs_build", store.BuildName(status.AwaitedBuild))
	case time.Now().After(n.fallBackAt):
		n.fallBackAt = time.Now().Add(time.Minute)
		if executable, err := n.store.FallBack(status.AwaitedBuild, status.Applied); err == nil {
			n.stop(&FallBackError{executable})
		} else {
			slog.Error("this replica can't go back to the build that the cell waits for", "error", err)
		}
	}
}

// syncNoteWhenStuck lets a mended build take over from rules that never return, even after a reboot. It
// counts its own looks and not the time, so that a pause of the whole process passes for nothing. Only the
// engine counts as stuck: on a slow disk, removing one synced note would otherwise call for the next.
func (n *Node) syncNoteWhenStuck() {
	const lookGap, stuckLooks = 100 * time.Millisecond, 5
	var seen uint64
	for looks := 0; sleep.For(n.ctx, lookGap); looks++ {
		if edges := n.jobEdges.Load(); edges != seen || edges%2 == 0 {
			seen, looks = edges, 0
		} else if looks == stuckLooks {
			if err := n.store.SyncActed(); err != nil {
				n.stop(fmt.Errorf("the disk failed: %w", err))
			}
		}
	}
}
