// Package cli is the command line of any application. It holds flags and wiring only,
// one file a command.
package cli

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/layout"
	_ "larchfield.example/unidose/internal/sys/utc" // The program's nodes run the rules.
)

// The groups of commands that the help shows. A command with none is listed last.
const (
	GroupSetUp   = "set-up"
	GroupRun     = "run"
	GroupUse     = "use"
	GroupRecover = "recover"
	GroupSecure  = "secure"
	GroupTest    = "test"
)

// Each group lists its commands in the order in which they are usually needed.
func init() { cobra.EnableCommandSorting = false }

// Program is an application's binary.
type Program struct {
	App *app.Definition
	// Summary is the first line of the help.
	Summary string
	// Release is what --version prints. By default it is the version of the main module.
	Release string
	// Own are the application's own commands.
	Own []*cobra.Command
	// Help replaces the help of the library's commands, by their names.
	Help map[string]Help
	// InitFlags, if set, adds flags to init. What it returns adds their meaning to the options.
	InitFlags func(*pflag.FlagSet) func(*layout.Options) error
}

// Root returns the whole command line.
func (p *Program) Root() *cobra.Command {
	root := &cobra.Command{
		Use:     p.App.Name,
		Short:   p.Summary,
		Version: p.describeBuild(),
		Example: `  {name} init run
  {name} up run`,
		PersistentPreRunE: refuseEmptyFlags,
	}
	root.SetVersionTemplate("{{.Name}} {{.Version}}\n")
	root.Flags().Bool("version", false, "print the release, the commit, and the versions that this build has")
	group := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		root.AddCommand(InGroup(id, commands...)...)
	}
	group(GroupSetUp, "Set up or change a deployment:",
		p.newInitCommand(), p.newTryCommand(), p.newBundleCommand(), p.newFoundCommand(), p.newSettingsCommand(), p.newSystemsCommand(), p.newReaddressCommand(), p.newUpgradeCommand(), p.newGrowCommand(), p.newMoveCommand(), p.newBalanceCommand(), p.newRetireCommand())
	group(GroupRun, "Run it:",
		p.newUpCommand(), p.newNodesCommand(), p.newReplicaCommand(), p.newSpareCommand(), p.newShimCommand(), p.newStatusCommand())
	sending := []*cobra.Command{p.newSubmitCommand(), p.newCancelCommand()}
	if len(p.App.Overridable) > 0 {
		sending = append(sending, p.newOverrideCommand())
	}
	group(GroupUse, "Use it, and see who did what:",
		append(sending, p.newRefusalsCommand(), p.newExportCommand(), p.newTrailCommand(), p.newActsCommand())...)
	group(GroupRecover, "Settle doubts, and recover from faults:",
		p.newDoubtsCommand(), p.newResolveCommand(), p.newReconcileCommand(), p.newIncidentsCommand(),
		p.newBackupCommand(), p.newRestoreCommand(), p.newVouchCommand(), p.newUnfenceCommand(), p.newConfirmTimeCommand())
	group(GroupSecure, "Manage tokens and keys:",
		p.newTokenCommand(), p.newKeysCommand(), p.newRevokeCommand(), p.newAuthorityCommand())
	group(GroupTest, "Test and measure it:", p.newStandinCommand())
	root.AddCommand(p.newPodCommand())
	root.AddCommand(p.Own...)
	p.offerCompletion(root)
	p.reword(root)
	return root
}

// refuseEmptyFlags keeps a script's unset variable from standing for a flag's default, such as every tenant or the deployment's own token.
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && flag.Value.String() == "" {
			err = fmt.Errorf("--%s must not be empty", flag.Name)
		}
	})
	return err
}

// InGroup puts the commands in one of the help's groups, and returns them.
func InGroup(id string, commands ...*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		cmd.GroupID = id
	}
	return commands
}

// Main runs the command that the process was started with, and exits if it fails.
func Main(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean end, and a second one ends the process.
	context.AfterFunc(ctx, stop)
	root.SilenceErrors, root.SilenceUsage = true, true
	offerProfiling(root)
	if err := root.ExecuteContext(ctx); err != nil {
		// Whoever runs a node takes its last line for the reason, so no goroutine may log after it.
		log.SetOutput(io.Discard)
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		os.Exit(1)
	}
}
