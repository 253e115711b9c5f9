package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/lab/bench"
	"larchfield.example/unidose/internal/setup/config"
)

type benchFlags struct {
	bench.Options
	plot        string
	json, brief bool
	parallel    int
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench [ROW...]",
		Short: "Measure the added wait, CPU and memory on this machine",
		Long: `Run each row on a fresh deployment with a fresh seed, audit it, and report the
added wait, where it goes, and each node's CPU and memory. A run whose audit is
not clean has no figures, and the exit status is 1. A missed target is reported,
and is no error. The default row is peak.

Rows on zones need Linux, nsenter and root. Those with slow syncs need Linux.

` + bench.DescribeRows(),
		Example: `  unidose-lab bench peak floor --plot waits.svg
  unidose-lab bench late-leader slow-leader --plain --brief --parallel 2
  unidose-lab bench capacity --rate 20000 --profile profiles
  unidose-lab bench capacity --rate 15000 --skew 1 --split
  unidose-lab bench capacity --rate 45000 --cells 3 --skew 1
  unidose-lab bench kill-leader --binary ./unidose-baseline --json`,
		ValidArgs: bench.RowNames(),
		Args:      cobra.OnlyValidArgs,
		RunE:      f.run,
	}
	flags := cmd.Flags()
	flags.Float64Var(&f.Rate, "rate", 0, "new orders a second (default: the row's)")
	flags.DurationVar(&f.Duration, "duration", 0, "how long to measure for, or how long the row's fault lasts (default: the row's)")
	flags.DurationVar(&f.WarmUp, "warm-up", bench.DefaultWarmUp, "how long to play before measuring")
	flags.Uint64Var(&f.Seed, "seed", 0, "repeat the traffic and latencies of an earlier run (default: a fresh seed a row)")
	flags.IntVar(&f.Orders, "orders", 14_000_000, "how many orders the rows stored and restore preload")
	flags.StringVar(&f.BackupURL, "backup-url", "", "where the row restore keeps its backups, such as s3://BUCKET (default: in the run's folder)")
	flags.Float64Var(&f.PreloadRate, "preload-rate", 15_000, "how fast they are preloaded, in orders a second")
	flags.IntVar(&f.Rounds, "rounds", 1, "how often it then measures the peak and wipes a replica")
	// --turns lets two builds alternate in a row that is too long to repeat, so that both meet the
	// same noise. No gain was measured. It is off because a lone run has nobody to wait for. Turn it
	// on to compare builds in the row stored. journal/earlier-benchmarks.md has such a run.
	flags.StringVar(&f.Turns, "turns", "", "take those rounds in turn with other runs that lock the same `FILE`")
	// config.Deployment.Ordering says what total ordering gains and why it is off. Turn it on here to
	// measure its cost, as journal/ordering.md did.
	flags.StringVar(&f.Ordering, "ordering", config.OrderingLanes, "lanes or total")
	flags.IntVar(&f.Cells, "cells", 0, "how many cells share the rate and the shims, in the national rows and those with no fault (default: the row's)")
	flags.DurationVar(&f.Retention, "retention", 0, "let records expire after this long, and warm up for that much longer (default: the row's)")
	flags.IntVar(&f.Cabinets, "cabinets", 0, "how many instances the cabinet has (default: one)")
	flags.IntVar(&f.Hospitals, "hospitals", 0, "how many hospitals send orders (default: 140)")
	flags.Float64Var(&f.Skew, "skew", 0, "Zipf exponent of hospitals and cabinets; 1 is heavy skew (default: 0.5)")
	flags.IntVar(&f.Connections, "connections", 4, "connections to each replica")
	// onceclient.Options.OneByOne says why --one-by-one is off and when to turn it on, from
	// journal/streams.md. No gain was measured.
	flags.BoolVar(&f.OneByOne, "one-by-one", false, "send each order in a request of its own, and not on a stream")
	flags.StringVar(&f.Door, "door", bench.JSON, "send the orders through json, fhir or hl7; the last two leave out the reads")
	// These two gain nothing: they choose what is measured. See journal/http-doors.md.
	flags.BoolVar(&f.HTTP1, "http1", false, "send FHIR, or plain requests, over HTTP/1.1: a connection for each order under way")
	flags.BoolVar(&f.OriginalMode, "original-mode", false, "send HL7 in original mode: a connection for each order under way")
	flags.BoolVar(&f.Real, "real", false, "write the door's messages as real senders do, with much that is ignored")
	flags.StringVar(&f.Binary, "binary", "", "run the replicas, shims and init from the build at `PATH`")
	// --profile shows where each node's processor time goes. Neither that gain nor its cost was
	// measured, and the journal does not say why it is off. Turn it on to look for a bottleneck, as
	// journal/streams.md did.
	flags.StringVar(&f.ProfileDir, "profile", "", "write a CPU profile of each node's whole life into `DIR`")
	// --split tells which part of the nodes a change made cheaper. It is off because it doubles the
	// time of a row. Turn it on to compare builds. See journal/cost-of-an-order.md.
	flags.BoolVar(&f.Split, "split", false, "divide the nodes' CPU into path, engine and store, by playing the row again with profiles")
	flags.StringVar(&f.Dir, "dir", os.TempDir(), "make the deployments in `DIR`, which should be on a real disk")
	flags.StringVar(&f.ReplicaDir, "replica-dir", "", "put the replicas' data in `DIR`, so that only this need be a real disk")
	// --keep leaves a good run's logs and data to be read. No gain was measured, and no journal entry
	// covers it or says why it is off. Turn it on to look into a figure.
	flags.BoolVar(&f.Keep, "keep", false, "keep the deployments, as is always done after an error")
	flags.StringVar(&f.plot, "plot", "", "draw the added wait by the second in `FILE`.svg")
	flags.BoolVar(&f.json, "json", false, "print each row as a line of JSON, and the summary on standard error")
	flags.BoolVar(&f.brief, "brief", false, "print only a line for each row, with its seed and figures")
	// --plain shows what a client that is not ours would see. No gain was measured: with a slow leader
	// its p99 was 18.6 ms, against 16.8 with ours (docs/performance.md). Turn it on if your senders
	// will go through a balancer. journal/bench.md describes it, but does not say why it is off.
	flags.BoolVar(&f.Plain, "plain", false, "send plain HTTP requests through a balancer that polls /readyz, in place of the Go client")
	// --parallel gets several rows done sooner, by how much was not measured. It is 1 because the rows
	// would share processors and a disk. Raise it if the verdicts matter more than exact figures. See
	// journal/bench.md.
	flags.IntVar(&f.parallel, "parallel", 1, "run this many rows at once; they share the machine, so each may slow the others")
	cmd.MarkFlagsMutuallyExclusive("json", "brief")
	return cmd
}

func (f *benchFlags) run(cmd *cobra.Command, rows []string) (err error) {
	if f.Self, err = findUnidose(cmd); err != nil {
		return err
	}
	f.Binary, f.Log = cmp.Or(f.Binary, f.Self), cmd.ErrOrStderr()
	if len(rows) == 0 {
		rows = []string{"peak"}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	results, errs := make([]*bench.Result, len(rows)), make([]error, len(rows))
	var running errgroup.Group
	var printing sync.Mutex
	running.SetLimit(max(f.parallel, 1))
	for i, row := range rows {
		running.Go(func() error {
			results[i], errs[i] = bench.RunApart(cmd.Context(), []string{self, benchRowCommand}, row, f.Options)
			printing.Lock()
			defer printing.Unlock()
			if errs[i] != nil {
				results[i], errs[i] = nil, fmt.Errorf("the row %s failed: %w", row, errs[i])
				return nil
			}
			return f.print(cmd, results[i])
		})
	}
	errs = append(errs, running.Wait())

	var summary strings.Builder
	for i, result := range results {
		if result == nil {
			fmt.Fprintf(&summary, "%-13s FAILED, no figures\n", rows[i])
		} else if !f.brief {
			fmt.Fprintln(&summary, result.Summary())
		}
	}
	results = slices.DeleteFunc(results, func(r *bench.Result) bool { return r == nil })
	if f.plot != "" {
		errs = append(errs, os.WriteFile(f.plot, bench.Plot(results), 0o644))
	}
	if f.json {
		fmt.Fprint(f.Log, &summary)
	} else {
		fmt.Fprint(cmd.OutOrStdout(), &summary)
	}
	return errors.Join(errs...)
}

func (f *benchFlags) print(cmd *cobra.Command, result *bench.Result) error {
	if f.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	text := result.String()
	if f.brief {
		text = result.Brief()
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), text)
	return err
}

const benchRowCommand = "bench-row"

// newBenchRowCommand is how bench gives each row a process of its own.
func newBenchRowCommand() *cobra.Command {
	return &cobra.Command{
		Use: benchRowCommand, Hidden: true, Args: cobra.NoArgs,
		Example: "  unidose-lab bench-row",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.Serve(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
}
