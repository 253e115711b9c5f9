package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/pharmacychaos"
	"larchfield.example/unidose/internal/lab/slow"
	"larchfield.example/unidose/internal/setup/config"
)

type chaosFlags struct {
	chaos.Options
	faults, abilities string
	floods            time.Duration
	json              bool
}

func newChaosCommand() *cobra.Command {
	var f chaosFlags
	var cabinets uint16
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Attack a fresh deployment under load, and audit it",
		Long: `Run a fresh deployment on loopback under load, and inflict overlapping faults
drawn from a seed: kills, pauses, stops, power cuts, partitions, lost and damaged
disks, slow processors, disks and links, changes of build, and outside systems
that hang, reset, restart and lose replies. It needs no root, but slow disks need
Linux. Where there is no settle, it also plays the operator.

The run passes if no node exits by itself, the cells serve after every healing,
every order ends, acknowledged orders can be read back, and the audit is clean.
With settle, no doubt may outlive a healing by 5 s. With --faults replicas, no
order may fail. A run that fails keeps its folder.

With --overload the rate is the machine's capacity, so under faults not every order can
end. Instead every order that was admitted must end, every other must have been refused or
never sent, and have left no trace, and between faults 90% of the rate must be served.
It needs settle. The report gives that verdict with or without the flag.

With --floods there are no such faults. Instead strangers and hostile tokens flood
every port while honest orders come through every door, and a shim is restarted. No
honest order may fail or take over 10 s, no election may happen, and each replica
must stay under 1 GiB. It needs about 16,000 file descriptors.`,
		Example: `  unidose-lab chaos --rate 3000 --count 200
  unidose-lab chaos --abilities neither --standby --seed 7
  unidose-lab chaos --protocol mllp
  unidose-lab chaos --faults replicas
  unidose-lab chaos --floods 30s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f.Instances = load.DealCabinets(int(cabinets), 0)
			return f.run(cmd)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.Seed, "seed", 0, "the seed of the faults and the traffic (default: a fresh one)")
	flags.Float64Var(&f.Rate, "rate", 500, "new orders a second")
	flags.IntVar(&f.Faults, "count", 50, "how many faults")
	flags.IntVar(&f.Round, "round", 25, "heal everything after this many faults")
	flags.DurationVar(&f.Gap, "gap", time.Second, "the mean time from one fault to the next")
	// --faults replicas adds the demand that no order fails, which is no measured gain. It is off
	// because it leaves out every other fault. Turn it on to check that the loss of two replicas costs
	// no order. Run 7 in journal/chaos.md did.
	flags.StringVar(&f.faults, "faults", "all", "all, or replicas: only two of a cell's replicas at a time")
	// --overload can judge a run that asks for more than the machine has, which is no measured gain.
	// It is off because it lets refused orders stay unfinished. Turn it on only if the rate is the
	// machine's capacity. See journal/bugs/T1-chaos-at-capacity.md.
	flags.BoolVar(&f.Overload, "overload", false, "let orders be refused for good, but none that was admitted")
	// --floods checks that no flood keeps an honest client out, which is no measured gain. It is off
	// because it takes the place of the faults, and needs about 16,000 file descriptors. Turn it on
	// after a change to a door or to the gate. See journal/floods.md.
	flags.DurationVar(&f.floods, "floods", 0, "flood every port for this long, in place of faults")
	flags.StringVar(&f.abilities, "abilities", "both", "of the outside systems: both, ordered, settle or neither")
	flags.StringVar(&f.Protocol, "protocol", config.ProtocolLines, "of the outside systems: lines, mllp or http, which can't be ordered")
	// config.Deployment.Ordering says what total ordering gains and why it is off. Turn it on here to
	// attack that mode, as runs 6 and 8 in journal/chaos.md did.
	flags.StringVar(&f.Ordering, "ordering", config.OrderingLanes, "lanes or total")
	flags.IntVar(&f.Cells, "cells", 1, "how many cells; with several, hospitals are moved too")
	// --standby puts a standby's takeover under the faults too, which is no measured gain. Turn it on
	// if you deploy standbys. journal/chaos.md has such runs, but does not say why it is off.
	flags.Uint16Var(&cabinets, "cabinets", 0, "how many instances the cabinet has (default: one)")
	flags.BoolVar(&f.Standby, "standby", false, "give every system a second shim")
	flags.StringVar(&f.Dir, "dir", "", "run in this new folder, and keep it (default: a temporary one)")
	flags.BoolVar(&f.json, "json", false, "print the report as JSON")
	return cmd
}

func (f *chaosFlags) run(cmd *cobra.Command) (err error) {
	if f.Protocol == config.ProtocolHTTP && !cmd.Flags().Changed("abilities") {
		f.abilities = "settle"
	}
	f.Ordered, f.Settle = f.abilities == "both" || f.abilities == "ordered", f.abilities == "both" || f.abilities == "settle"
	if !f.Ordered && !f.Settle && f.abilities != "neither" {
		return errors.New("--abilities must be both, ordered, settle or neither")
	}
	if f.Minority = f.faults == "replicas"; !f.Minority && f.faults != "all" {
		return errors.New("--faults must be all or replicas")
	}
	if f.Overload && (!f.Settle || f.floods > 0) {
		return errors.New("--overload needs settle, and no --floods")
	}
	if !cmd.Flags().Changed("seed") {
		f.Seed = uint64(rand.Uint32())
	}
	if f.Binary, err = findUnidose(cmd); err != nil {
		return err
	}
	temporary := f.Dir == ""
	if temporary {
		if f.Dir, err = os.MkdirTemp("", "unidose-chaos-"); err != nil {
			return err
		}
	}
	f.Log = cmd.ErrOrStderr()
	fmt.Fprintf(f.Log, "--seed %d, in %s\n", f.Seed, f.Dir)
	if f.floods == 0 {
		if f.Disks, err = slow.WatchDisks(); err != nil {
			fmt.Fprintln(f.Log, "no slow disk will be drawn:", err)
		}
	}

	report, err := pharmacychaos.Run(cmd.Context(), f.Options, f.floods)
	if f.json {
		err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(report))
	} else {
		fmt.Fprint(cmd.OutOrStdout(), report)
	}
	if err != nil {
		return fmt.Errorf("%w\nThat was --seed %d, and the evidence is in %s", err, f.Seed, f.Dir)
	}
	if temporary {
		return os.RemoveAll(f.Dir)
	}
	return nil
}
