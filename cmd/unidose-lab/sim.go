package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/lab/oracle"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/sim"
)

func newSimCommand() *cobra.Command {
	var (
		first                           uint64
		seeds, maxFailures              int
		trace, crowd, prescribing, ward bool
		visits, numbers                 bool
		oraclePath                      string
	)
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run the replicas and shims through simulated faults, and audit each run",
		Long: `Run the real cores of the replicas and shims through simulated faults. Each run
follows from one seed, and replays exactly on the same build. It ends by healing
everything, demanding progress and passing the audit.

Seeds run on every core, or on as many as GOMAXPROCS says.

--oracle holds a change that should alter no behaviour against the unidose-lab of an
older commit. Both builds replay each seed's logs, and must say the same after each entry.`,
		Example: `  unidose-lab sim --seeds 100000
  unidose-lab sim --seed 4711 --trace
  unidose-lab sim --oracle ../before/unidose-lab`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("seed") {
				first = rand.Uint64N(1 << 48)
			} else if !command.Flags().Changed("seeds") {
				seeds = 1
			}
			var story io.Writer
			run := sim.Run
			if crowd {
				run = sim.RunCrowd
			}
			load := pharmacysim.Workload
			if prescribing {
				load = pharmacysim.Prescribing
			}
			if ward {
				load = pharmacysim.Ward
			}
			if visits {
				load = pharmacysim.Visits
			}
			if numbers {
				load = pharmacysim.Numbers
			}
			play := func(seed uint64) sim.Result {
				result := run(load, seed, story)
				if oraclePath != "" {
					oracle.Hold(&result, oracle.Local(pharmacysim.Workload.App.Rules), oracle.Command(oraclePath, replayCommand))
				}
				return result
			}
			if trace {
				story = command.OutOrStdout()
				return play(first).Err
			}
			return sweep(command.Context(), command.OutOrStdout(), play, first, seeds, maxFailures)
		},
	}
	flags := command.Flags()
	flags.IntVar(&seeds, "seeds", 1000, "how many seeds to run, or one if only --seed is given")
	flags.Uint64Var(&first, "seed", 0, "the first seed (default: a fresh one)")
	flags.IntVar(&maxFailures, "max-failures", 10, "stop once this many seeds have failed")
	flags.BoolVar(&trace, "trace", false, "run one seed, and print all that happens in it")
	flags.BoolVar(&crowd, "crowd", false, "place four times the orders, in bursts of up to 300")
	flags.BoolVar(&prescribing, "prescribing", false, "put most orders under prescriptions, which change meanwhile")
	flags.BoolVar(&ward, "ward", false, "add links, discharges and movements to --prescribing")
	flags.BoolVar(&visits, "visits", false, "add visits, deaths and prescriptions that start later to --ward")
	flags.BoolVar(&numbers, "numbers", false, "give the prescriptions of --ward the numbers of orders")
	flags.StringVar(&oraclePath, "oracle", "", "another build's unidose-lab, whose engine must agree with this one's")
	command.MarkFlagsMutuallyExclusive("seeds", "trace")
	return command
}

const replayCommand = "replay-logs"

func newReplayCommand() *cobra.Command {
	return &cobra.Command{
		Use: replayCommand, Short: "Answer another build's sim --oracle", Hidden: true, Args: cobra.NoArgs,
		Example: "  unidose-lab replay-logs <question >answer",
		RunE: func(command *cobra.Command, _ []string) error {
			debug.SetGCPercent(sim.GCPercent)
			return oracle.Serve(oracle.Local(pharmacysim.Workload.App.Rules), command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func sweep(ctx context.Context, out io.Writer, play func(seed uint64) sim.Result, first uint64, seeds, maxFailures int) error {
	debug.SetGCPercent(sim.GCPercent)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	began, reached, ran, failed := time.Now(), sim.Counts{}, 0, 0
	sim.SweepWith(ctx, play, first, seeds, func(result sim.Result) {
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
