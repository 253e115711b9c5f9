package commands

import (
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a cell, kill its leader at the peak, and audit the result",
		Long: `Demo runs a whole deployment in a temporary folder, which it removes afterwards.
It plays Larchfield's peak, or less on a machine with under 16 cores, kills the
leader half way, and audits every answer against what the outside systems did.`,
		Example: `  unidose demo
  unidose demo --stay`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			options.Out = cmd.OutOrStdout()
			return demo.Run(cmd.Context(), options)
		},
	}
	flags := cmd.Flags()
	flags.Float64Var(&options.Rate, "rate", demo.Rate(runtime.GOMAXPROCS(0)), "orders a second")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "how long to play them for")
	// --stay leaves a cell to look at. No gain was measured, and no journal entry covers it or says
	// why it is off. Turn it on to try the console or a client.
	flags.BoolVar(&options.Stay, "stay", false, "keep the cell up afterwards, under light load, and show how to reach it")
	return cmd
}
