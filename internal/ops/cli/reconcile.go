package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/textfile"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newReconcileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reconcile DIR --system SYSTEM (--log FILE [--guided | --void-absent DOUBTS_FILE] | --logs FOLDER)",
		Short: "Settle a system's calls in doubt from its action log",
		Long: `Settle every call in doubt that the action log shows as performed or, if the system
lacks settle, as void. That is always safe.
Wherever the log contradicts what a cell believes of a call, in doubt
or not, raise an incident: see the incidents command. Say how many lines were read and
matched, and warn of answered calls that the log lacks. Exit 1 if it lacks them all.

Each instance of a system has its own log, which settles only its own calls. With --logs,
every instance of the system is reconciled, and one whose log is missing is an error.

With --void-absent, the calls that DOUBTS_FILE names, and that the log lacks or only
calls void, are settled as never performed.
Each is then made again, unless it is too late: then its {task}
fails, and the call is named on standard error. You attest that the list was taken,
then the system was restarted, then the log was read. In any other order, a call
could still arrive and be performed twice. A log that lacks calls which were answered
before it was read is refused. But one that was cut after the last such call looks
whole, so check your copy against the original. A call that a person resolved as performed,
and that such a log lacks, raises an incident.

With --guided, it takes you through those steps. It first has the cells hold back
their calls to the system, so that the restart leaves no new doubt. That needs an
admin's token.

If a cell is out of reach, the others are reconciled, and the command names it and exits 1.
No call is then voided for being absent, since the log can't be held against that cell.`,
		Example: `  {name} reconcile run --system {system} --log {system}.jsonl
  {name} reconcile run --system {system} --log {system}.jsonl --guided

  {name} doubts run --system {system} --json > doubts.json
  # Now restart that system, and then fetch its log.
  {name} reconcile run --system {system} --log {system}.jsonl --void-absent doubts.json`,
		Args: cobra.ExactArgs(1),
	}
	system := cmd.Flags().String("system", "", "the outside system, or SYSTEM/INSTANCE (required)")
	cell := cmd.Flags().String("cell", "", "where regions have their own systems, any cell that this one serves")
	logFile := cmd.Flags().String("log", "", "its whole action log")
	folder := cmd.Flags().String("logs", "", "a `FOLDER` with SYSTEM-INSTANCE.jsonl for each instance")
	// --void-absent also settles the calls in doubt that the system never got, so their tasks go on.
	// That gain was not measured. It is off because a call that is still on its way, or that a cut log
	// lacks, would be performed twice. Give it for a system that can't settle, after the steps that
	// the help lists. See journal/connectors.md, and "`--void-absent` took a log that had been cut
	// short" in journal/bugs.md.
	doubtsFile := cmd.Flags().String("void-absent", "", "the output of doubts --json from before the system's restart")
	guided := cmd.Flags().Bool("guided", false, "hold calls back, ask for a restart and a fresh log, and void the calls that it lacks")
	cmd.MarkFlagsMutuallyExclusive("guided", "void-absent")
	asJSON := cmd.Flags().Bool("json", false, "print the counts as JSON")
	cobra.CheckErr(cmd.MarkFlagRequired("system"))
	cmd.MarkFlagsOneRequired("log", "logs")
	for _, ofOneLog := range []string{"log", "guided", "void-absent"} {
		cmd.MarkFlagsMutuallyExclusive("logs", ofOneLog)
	}
	p.operateAtLength(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration) error {
		r := &reconciler{Program: p, cmd: cmd, deployment: deployment, replicas: replicas, patience: patience, asJSON: *asJSON}
		if *folder != "" {
			return r.runAll(ctx, *system, *cell, *folder)
		}
		logged, err := deployment.SystemOf(*system, *cell)
		if err != nil {
			return err
		}
		voidAbsent, err := readDoubts(*doubtsFile)
		if err != nil {
			return err
		}
		if *guided {
			guide, err := startGuide(ctx, cmd, deployment, logged, replicas)
			if err != nil {
				return err
			}
			defer guide.release()
			if voidAbsent, err = guide.attest(ctx, *logFile, patience); err != nil {
				return err
			}
		}
		return r.run(ctx, logged, *logFile, voidAbsent)
	})
	return cmd
}

// logsAtOnce is how many instances are reconciled side by side.
const logsAtOnce = 16

type reconciler struct {
	*Program
	cmd        *cobra.Command
	deployment *config.Deployment
	replicas   *onceclient.Client
	patience   time.Duration
	asJSON     bool
	printing   sync.Mutex
}

// runAll goes on after an error, since one instance's trouble is only its own.
func (r *reconciler) runAll(ctx context.Context, system, cell, folder string) error {
	var errs []error
	var running errgroup.Group
	running.SetLimit(logsAtOnce)
	byLabel := map[string]*config.System{}
	for i, instance := range r.deployment.Systems {
		if instance.Name != system || cell != "" && !instance.Serves(cell) {
			continue
		}
		if byLabel[instance.Label()] != nil {
			return fmt.Errorf("regions have their own %s: name a cell that this one serves", instance.Label())
		}
		byLabel[instance.Label()] = &r.deployment.Systems[i]
	}
	if len(byLabel) == 0 {
		return fmt.Errorf("there is no system %q to reconcile: with --logs, name no instance", system)
	}
	for _, label := range slices.Sorted(maps.Keys(byLabel)) {
		running.Go(func() error {
			if err := r.run(ctx, byLabel[label], filepath.Join(folder, config.LogName(label)), nil); err != nil && ctx.Err() == nil {
				r.printing.Lock()
				defer r.printing.Unlock()
				errs = append(errs, fmt.Errorf("%s: %w", label, err))
			}
			return nil
		})
	}
	return errors.Join(running.Wait(), ctx.Err(), errors.Join(errs...))
}

func (r *reconciler) run(ctx context.Context, logged *config.System, file string, voidAbsent []onceclient.Doubt) error {
	log, err := os.Open(file)
	if err != nil {
		return err
	}
	defer log.Close()
	reconciliation := operator.NewReconciliation(r.deployment, logged, log, voidAbsent)
	reconciliation.Patience = r.patience
	reconciliation.Unconfirmed = func(call string) {
		fmt.Fprintf(r.cmd.ErrOrStderr(), "%s was resolved as performed, and the log does not show that: see --void-absent\n", call)
	}
	var coverage actionlog.Coverage
	reconciliation.Covered = func(found actionlog.Coverage) {
		if coverage = found; found.Warning() != "" {
			fmt.Fprintln(r.cmd.ErrOrStderr(), "warning:", found.Warning())
		}
		if foreign := found.Foreign.Warning(); foreign != "" {
			fmt.Fprintln(r.cmd.ErrOrStderr(), "warning:", foreign)
		}
	}
	tally, unreached := reconciliation.Run(ctx, r.reportingVoids(r.replicas, r.cmd.ErrOrStderr()))
	if _, partial := errors.AsType[*onceclient.UnreachedError](unreached); unreached != nil && !partial {
		return unreached
	}
	r.printing.Lock()
	defer r.printing.Unlock()
	if r.asJSON {
		return errors.Join(unreached, coverage.Err(), json.NewEncoder(r.cmd.OutOrStdout()).Encode(struct {
			System string `json:"system"`
			operator.Tally
			actionlog.Coverage
		}{logged.Label(), tally, coverage}))
	}
	_, err = fmt.Fprintf(r.cmd.OutOrStdout(), "%s: %v\n%[1]s: %[3]v\n", logged.Label(), tally, coverage)
	return errors.Join(unreached, coverage.Err(), err)
}

func readDoubts(file string) (doubts []onceclient.Doubt, err error) {
	if file == "" {
		return nil, nil
	}
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &doubts); err != nil {
		return nil, fmt.Errorf("%s is not the output of doubts --json: %w", file, err)
	}
	return append([]onceclient.Doubt{}, doubts...), nil // Even an empty list attests to a restart.
}
