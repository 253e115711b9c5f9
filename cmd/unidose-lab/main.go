// Command unidose-lab holds the developers' tools: the simulator, chaos and the benchmarks.
package main

import (
	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/cli"
)

func main() { cli.Main(newRootCommand()) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "unidose-lab",
		Short: "Simulate, attack and measure unidose",
		Long: `Simulate, attack and measure unidose.

chaos and bench start real nodes. Run inside the source tree, they first build
unidose from it. Elsewhere they use the unidose that lies beside this program.
$UNIDOSE names a binary to use in either case.`,
		Example: "  unidose-lab sim --seeds 1000",
	}
	root.AddCommand(newSimCommand(), newReplayCommand(), newChaosCommand(), newBenchCommand(), newBenchRowCommand(), newEngineCommand())
	return root
}
