package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

// unreachable is the role shown for a replica that gave no status.
const unreachable = "unreachable"

func (p *Program) newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status DIR",
		Short: "Show each replica's role and its {task}s in flight and in doubt",
		Long: `Status asks every replica for its own view. It exits with 1, and says why,
whenever {task}s are not getting through: a cell is halted or has no leader, it has
to wait for slow disks, some {task}s have been waiting for longer than a call may
take, most of those that ended in the last seconds have failed, or some got 429.
If a cell waits for a person, it names the command. If one is sent too much, it names its busiest {tenant}.
With --json it also shows each replica's recent stalls.`,
		Example: `  {name} status run
  {name} status run --json | jq -r '.[] | select(.role == "leader").name'
  {name} status /etc/{name} --token-file mine`,
		Args: cobra.ExactArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print a JSON array of the replicas' answers")
	readToken := offerTokenFile(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := config.Load(p.App, args[0])
		if err != nil {
			return err
		}
		token, err := readToken(d)
		if err != nil {
			return err
		}
		machines, err := survey.AskMachines(cmd.Context(), d.Dir, token, d.Nodes(""))
		if err != nil {
			return err
		}
		reports := survey.Holders(machines)
		show := p.printStatusTable
		if *asJSON {
			show = printStatusJSON
		}
		errs := []error{show(cmd.OutOrStdout(), machines)}
		if !*asJSON {
			p.printSpares(cmd.OutOrStdout(), d, machines)
			p.printVersions(cmd.OutOrStdout(), d, reports)
		}
		for _, cell := range d.Cells {
			for _, advice := range []string{survey.WarnOfRoom(p.App, reports, cell.Name), survey.AdviseMove(d, reports, cell.Name)} {
				if advice != "" && !*asJSON {
					fmt.Fprintf(cmd.OutOrStdout(), "\n%s\n", advice)
				}
			}
			trouble := cmp.Or(awaitedSpares(reports, cell.Name), survey.Diagnose(p.App, args[0], reports, cell.Name))
			if isNew, _ := layout.MayFound(d, &cell); isNew && isFenced(reports, cell.Name) {
				trouble = fmt.Errorf(p.App.Say("cell %s is fenced, and has not been founded from this folder: if it has never served, run `{name} found`"), cell.Name)
			}
			errs = append(errs, trouble, survey.Refusals(reports, cell.Name))
		}
		return errors.Join(errs...)
	}
	return cmd
}

func isFenced(reports []survey.Report, cell string) bool {
	return slices.ContainsFunc(reports, func(r survey.Report) bool { return r.Node.Cell == cell && r.Status.Fence != nil })
}

func printStatusJSON(w io.Writer, reports []survey.Report) error {
	answers := make([]any, len(reports))
	for i, r := range reports {
		answers[i] = r.Body
		if r.Err != nil {
			answers[i] = map[string]string{"name": cmp.Or(r.Holds, health.SpareName(r.Node)), "cell": r.Node.Cell, "role": unreachable, "error": r.Err.Error()}
		}
	}
	return printIndented(w, answers)
}

func (p *Program) printStatusTable(w io.Writer, machines []survey.Report) error {
	reports := survey.Holders(machines)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tCELL\tZONE\tROLE\tIN FLIGHT\tIN DOUBT")
	for _, r := range reports {
		fmt.Fprintf(table, "%s\t%s\t%s\t", r.Holds, r.Node.Cell, r.Node.Zone)
		if r.Err != nil {
			fmt.Fprintf(table, "%s\t-\t-  (%v)\n", unreachable, r.Err)
		} else {
			fmt.Fprintf(table, "%s\t%d\t%d%s\n", r.Status.Role, r.Status.InFlight, r.Status.InDoubt, troubleNote(r))
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	shown := map[string]bool{}
	for _, r := range reports {
		if r.Status.Fence != nil && !shown[r.Node.Cell] {
			shown[r.Node.Cell] = true
			p.printFence(w, r.Node.Cell, r.Status.Fence)
		}
	}
	p.printPersonsWork(w, reports)
	p.printUnmeasured(w, reports)
	printBackupAges(w, reports)
	return nil
}

// printBackupAges goes by the leaders. It leaves out a cell that has never been backed up, unless another has.
// It leaves out a halted one too, whose time may have stood still since its backup.
func printBackupAges(w io.Writer, reports []survey.Report) {
	lines, backedUp := "\n", false
	for _, r := range reports {
		switch ageMS := r.Status.BackupAgeMS; {
		case r.Status.Role != replica.Leader, r.Status.Halt != "":
		case ageMS == nil:
			lines += fmt.Sprintf("Cell %s has no backup.\n", r.Node.Cell)
		default:
			backedUp = true
			lines += fmt.Sprintf("The backup of cell %s is %v old.\n", r.Node.Cell, (time.Duration(*ageMS) * time.Millisecond).Round(time.Second))
		}
	}
	if backedUp {
		fmt.Fprint(w, lines)
	}
}

// printPersonsWork does not go by a replica that may be behind.
func (p *Program) printPersonsWork(w io.Writer, reports []survey.Report) {
	incidents, doubts := map[string]int{}, map[string]int{}
	for _, r := range reports {
		if cell := r.Node.Cell; r.Status.Serving || r.Status.Halt != "" {
			incidents[cell], doubts[cell] = max(incidents[cell], r.Status.Incidents), max(doubts[cell], r.Status.InDoubt)
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(incidents)) {
		if incidents[cell] > 0 {
			fmt.Fprintf(w, p.App.Say("\nOpen incidents in cell %s: %d. Each needs a person: see `{name} incidents`.\n"), cell, incidents[cell])
		}
		if doubts[cell] > 0 {
			fmt.Fprintf(w, p.App.Say("\nCell %s has {task}s in doubt: %d. One that stays so needs a person: see `{name} doubts`.\n"), cell, doubts[cell])
		}
	}
}

func troubleNote(r survey.Report) string {
	switch {
	case r.Status.DiskLoss != "":
		return "  (disk " + r.Status.DiskLoss + ": nobody can vouch for it until it has caught up)"
	case r.RoomNote() != "":
		return "  (" + r.RoomNote() + ")"
	case r.SlowDisk():
		return fmt.Sprintf("  (slow disk: a sync takes %d ms)", r.Status.SyncMS)
	case r.Status.Slow != "":
		return "  (avoided: its " + strings.ReplaceAll(r.Status.Slow, "_", " ") + " is far slower than its peers')"
	}
	return ""
}
