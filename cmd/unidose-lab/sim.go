package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/sim"
)

func newSimCommand() *cobra.Command {
	var (
		first              uint64
		seeds, maxFailures int
		trace              bool
	)
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run the replicas and shims through simulated faults, and audit each run",
		Long: `Run the real cores of the replicas and shims through simulated faults. Each run
follows from one seed, and replays exactly on the same build. It ends by healing
everything, demanding progress and passing the audit.

Seeds run on every core, or on as many as GOMAXPROCS says.`,
		Example: `  unidose-lab sim --seeds 100000
  unidose-lab sim --seed 4711 --trace`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("seed") {
				first = rand.Uint64N(1 << 48)
			} else if !command.Flags().Changed("seeds") {
				seeds = 1
			}
			if trace {
				return sim.Run(pharmacysim.Workload, first, command.OutOrStdout()).Err
			}
			return sweep(command.Context(), command.OutOrStdout(), first, seeds, maxFailures)
		},
	}
	flags := command.Flags()
	flags.IntVar(&seeds, "seeds", 1000, "how many seeds to run, or one if only --seed is given")
	flags.Uint64Var(&first, "seed", 0, "the first seed (default: a fresh one)")
	flags.IntVar(&maxFailures, "max-failures", 10, "stop once this many seeds have failed")
	flags.BoolVar(&trace, "trace", false, "run one seed, and print all that happens in it")
	command.MarkFlagsMutuallyExclusive("seeds", "trace")
	return command
}

func sweep(ctx context.Context, out io.Writer, first uint64, seeds, maxFailures int) error {
	debug.SetGCPercent(sim.GCPercent)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	began, reached, ran, failed := time.Now(), sim.Counts{}, 0, 0
	sim.Sweep(ctx, pharmacysim.Workload, first, seeds, func(result sim.Result) {
		ran++
		reached.Add(result.Reached)
		if result.Err != nil {
			fmt.Fprintf(out, "seed %d failed %v\n", result.Seed, result.Err)
			if failed++; failed >= maxFailures {
				stop()
			}
		}
	})
	fmt.Fprintf(out, "%v%d seeds from %d in %v: %d failed\n", reached, ran, first, time.Since(began).Round(time.Second), failed)
	if failed > 0 {
		return fmt.Errorf("%d seeds failed: replay one with --seed SEED --trace", failed)
	}
	return ctx.Err()
}
