package cli

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

// maxCopies is how often a guide asks for the log.
const maxCopies = 3

// A guide takes a person through the steps after which a call that the log lacks is void.
type guide struct {
	cmd        *cobra.Command
	deployment *config.Deployment
	system     *config.System
	replicas   *onceclient.Client
	answers    *bufio.Scanner
	release    func()
}

// startGuide holds back the system's calls. The caller must release them.
func startGuide(ctx context.Context, cmd *cobra.Command, d *config.Deployment, system *config.System, replicas *onceclient.Client) (*guide, error) {
	release, err := operator.HoldCalls(ctx, replicas, d, system, "reconcile --guided: the system is to be restarted")
	return &guide{cmd, d, system, replicas, bufio.NewScanner(cmd.InOrStdin()), release}, err
}

// attest returns the calls that were in doubt before the restart, or nil if there was none.
func (g *guide) attest(ctx context.Context, logFile string, patience time.Duration) ([]onceclient.Doubt, error) {
	label, drain := g.system.Label(), g.deployment.TimingOf(g.system).Call.Duration+time.Second
	g.cmd.PrintErrf(g.deployment.App.Say("Calls to %s are held back. {Task}s that need it wait, and fail at their deadline. Ctrl-C ends that.\n"), label)
	g.cmd.PrintErrf("Giving the calls that are out %v to be answered...\n", drain)
	if err := sleep.OrCause(ctx, drain); err != nil {
		return nil, err
	}
	listing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	doubts, err := g.replicas.Doubts(listing, label)
	if err != nil {
		return nil, err
	}
	if doubts = operator.DoubtsAt(g.system.Instance, doubts); len(doubts) == 0 {
		g.release()
		g.cmd.PrintErrln("No call is in doubt, so nothing need be restarted, and calls go on.")
		return nil, nil
	}
	restart := fmt.Sprintf("%d call(s) are in doubt.\n\n1. NOW restart %s, and any proxy or queue in front of it. An earlier restart does not count.", len(doubts), label)
	if g.system.Protocol == config.ProtocolGo {
		restart += " Restart its shims first."
	}
	if err := g.await(ctx, restart, "restarted"); err != nil {
		return nil, err
	}
	stale := stateOf(logFile)
	// Another redelivery would outdate the list.
	if !slices.ContainsFunc(doubts, func(doubt onceclient.Doubt) bool { return doubt.Redeliveries > 0 }) {
		g.release()
		g.cmd.PrintErrf("Calls to %s go on.\n", label)
	}
	return doubts, g.awaitCopy(ctx, logFile, stale)
}

// awaitCopy does not take the person's word for a copy that has left the file as it was at the restart.
func (g *guide) awaitCopy(ctx context.Context, logFile string, stale fileState) error {
	step := fmt.Sprintf("\n2. NOW copy its whole action log to %s. An earlier copy does not count.", logFile)
	for range maxCopies {
		if err := g.await(ctx, step, "copied"); err != nil {
			return err
		}
		if !stateOf(logFile).isAsIt(stale) || g.isStandinsOwn(logFile) {
			return nil
		}
		g.cmd.PrintErrln("\nThat file has not been written since the restart, so the copy may have failed.\nIf you have checked that it is the same as the system's own, touch it.")
	}
	return fmt.Errorf("nothing was settled, since %s is from before the restart", logFile)
}

// isStandinsOwn knows the one kind of file that is sure to be no copy.
func (g *guide) isStandinsOwn(logFile string) bool {
	if g.system.Standin == nil {
		return false
	}
	given, _ := os.Stat(logFile) // One that is not there is the same as none.
	own, _ := os.Stat(g.system.ActionLog())
	return os.SameFile(given, own)
}

func (g *guide) await(ctx context.Context, step, word string) error {
	if !awaitWord(ctx, g.cmd, g.answers, step, word) {
		return fmt.Errorf("nothing was settled, since %q was not typed", word)
	}
	return nil
}
