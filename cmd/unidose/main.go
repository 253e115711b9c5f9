// Command unidose runs and operates a replicated pharmacy ordering service. This
// package holds flags and wiring only, one file a command.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean end, and a second one ends the process.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "unidose:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "unidose",
		Short: "Replicated pharmacy ordering that never releases a dose twice",
		Example: `  unidose init run
  unidose up run`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newActsCommand(),
		newConfirmTimeCommand(),
		newAuditCommand(),
		newAuthorityCommand(),
		newBenchCommand(),
		newBundleCommand(),
		newChaosCommand(),
		newDemoCommand(),
		newDoubtsCommand(),
		newExportCommand(),
		newGrowCommand(),
		newIncidentsCommand(),
		newInitCommand(),
		newKeysCommand(),
		newLoadCommand(),
		newMergeCommand(),
		newMoveCommand(),
		newNodesCommand(),
		newOrderCommand(),
		newReconcileCommand(),
		newReplicaCommand(),
		newResolveCommand(),
		newRevokeCommand(),
		newSettingsCommand(),
		newShimCommand(),
		newSimCommand(),
		newStandinCommand(),
		newStatusCommand(),
		newTokenCommand(), newTrailCommand(),
		newUnfenceCommand(),
		newUpCommand(),
		newVouchCommand(),
		newWaitsCommand(),
	)
	offerProfiling(root)
	offerCompletion(root)
	return root
}
