package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/lab/enginebench"
	"larchfield.example/unidose/internal/lab/pharmacybench"
	"larchfield.example/unidose/internal/lab/pharmacysim"
)

// enginePresets are flags, which those on the command line overrule.
var enginePresets = map[string]string{
	"steady":      "",
	"long-ids":    "--long-ids=true",
	"long-charts": "--chart=1000",
	"cold":        "--cold=true",
	"national":    "--cabinets=true --hospitals=2033 --in-flight=15000 --stored=900000 --orders=500000",
	"no-expiry":   "--no-expiry=true",
	"huge":        "--stored=50000000",
	"small":       "--stored=2000000 --orders=300000",
	"tiny":        "--in-flight=2000 --stored=100000 --orders=50000",
}

func newEngineCommand() *cobra.Command {
	var (
		options enginebench.Options
		shape   pharmacybench.Shape
		asJSON  bool
	)
	presets := slices.Sorted(maps.Keys(enginePresets))
	var list strings.Builder
	for _, name := range presets {
		fmt.Fprintf(&list, "\n  %-12s %s", name, cmp.Or(enginePresets[name], "the defaults"))
	}
	command := &cobra.Command{
		Use:   "engine PRESET...",
		Short: "Measure one engine and its store, and check every answer",
		Long: `Feed one engine the log of a busy cell, in simulated time, and measure it. It has
the pharmacy's rules and a replica's store, in a process of its own. Every order
is held against a serial run. Two engines that decide alike print the same hash.

The store is filled first, which takes most of the time. With --dir it is kept,
and the next run goes on from there with new orders. Copy the folder to give two
builds the same start.

A preset is some flags. Where two set the same one, the first counts:
` + list.String(),
		Example: `  unidose-lab engine tiny
  unidose-lab engine steady --dir /var/tmp/filled --cpu-profile cpu.prof
  unidose-lab engine small long-ids`,
		ValidArgs: presets,
		Args:      cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, args []string) error {
			enginebench.ServeIfAsked(pharmacysim.Workload.App)
			if err := applyPresets(command, args); err != nil {
				return err
			}
			subject, err := shape.Subject()
			if err != nil {
				return err
			}
			options.Args, options.Progress = os.Args[1:], command.ErrOrStderr()
			result, err := enginebench.Run(command.Context(), subject, options)
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(result)
			}
			_, err = fmt.Fprint(command.OutOrStdout(), result)
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.InFlight, "in-flight", 50_000, "about how many orders are in flight")
	flags.IntVar(&options.Stored, "stored", 14_000_000, "how many records are stored")
	flags.IntVar(&options.Tasks, "orders", 2_000_000, "measure at least so many orders")
	flags.BoolVar(&options.NoExpiry, "no-expiry", false, "keep every record")
	flags.IntVar(&shape.Hospitals, "hospitals", 6100, "how many hospitals there are")
	flags.Float64Var(&shape.Skew, "skew", 1, "the Zipf exponent of hospitals and of cabinets")
	flags.BoolVar(&shape.Cabinets, "cabinets", false, "give each hospital its own instance of the cabinet")
	flags.BoolVar(&shape.LongIDs, "long-ids", false, "give each order an id of 64 random characters")
	flags.IntVar(&shape.Chart, "chart", 0, "give every patient a chart of about so many doses")
	flags.Float64Var(&options.OldShare, "old-share", 0.01, "the share of orders that are resent or read later, at any age")
	flags.BoolVar(&options.Cold, "cold", false, "drop the store from the page cache in each simulated second")
	flags.Uint64Var(&options.Seed, "seed", 1, "the seed of the traffic")
	flags.StringVar(&options.Dir, "dir", "", "keep the store in this folder, or go on with the one that is there")
	flags.StringVar(&options.CPUProfile, "cpu-profile", "", "write the engine's CPU profile to this file")
	flags.StringVar(&options.HeapProfile, "heap-profile", "", "write the engine's heap profile to this file")
	flags.BoolVar(&asJSON, "json", false, "print the figures as JSON")
	return command
}

func applyPresets(command *cobra.Command, presets []string) error {
	for _, preset := range presets {
		for flag := range strings.FieldsSeq(enginePresets[preset]) {
			name, value, _ := strings.Cut(strings.TrimPrefix(flag, "--"), "=")
			if command.Flags().Changed(name) {
				continue
			}
			if err := command.Flags().Set(name, value); err != nil {
				return err
			}
		}
	}
	return nil
}
