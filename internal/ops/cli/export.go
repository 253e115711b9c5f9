package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export DIR [--cell CELL] [--after SLOT]",
		Short: "Print the {task}s that have ended in a cell, for an archive",
		Long: `Print the final record of each {task} that has ended in a cell, one JSON object a
line, in the order that they ended. Each has a "slot": to go on where an export
stopped, give its last slot to --after. A {task} is exported by the one cell that
ran it, wherever its {tenant} has moved since. If a restore made that cell forget the
move, the cells that have copies export them. So after a restore, export every cell
from the start, and keep one line for each {tenant} and id. A retired cell's records
come from the files that "{name} retire" saved.

The exit status is 1 if {task}s after that slot have already passed retention.
With no --after, or with 0, it prints all that the cell still has, and that is no gap.`,
		Example: `  {name} export run > archive.jsonl
  {name} export run --cell a --after "$(tail -1 archive.jsonl | jq .slot)" >> archive.jsonl`,
		Args: cobra.ExactArgs(1),
	}
	name := cmd.Flags().String("cell", "", "the cell (default: the only one)")
	after := cmd.Flags().Uint64("after", 0, "begin after this `SLOT`")
	// --copies gives all that a cell has, and so the tasks of a cell that is gone. That gain was not
	// measured. It is off because the cell that ran a task exports it, and a copy would be a second line.
	// Turn it on if that cell can't be asked. See journal/bugs/N215-restore-leaves-a-gap-in-the-export.md.
	copies := cmd.Flags().Bool("copies", false, "also print all the records that came with a move")
	p.operateAtLength(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration) error {
		if *name == "" && len(deployment.Cells) > 1 {
			return errors.New("there are several cells: name one with --cell")
		}
		if retired := (operator.Remains{Deployment: deployment, Cell: *name}); slices.Contains(operator.SavedRemains(deployment), retired) {
			if *copies {
				return fmt.Errorf("cell %s is retired, and its copies were not saved: ask the cells that stay", *name)
			}
			through, err := retired.Export(cmd.OutOrStdout(), *after)
			fmt.Fprintf(cmd.ErrOrStderr(), "cell %s is retired, and this export has reached its slot %d\n", *name, through)
			return err
		}
		cell, err := deployment.Cell(cmp.Or(*name, deployment.Cells[0].Name))
		if err != nil {
			return err
		}
		through, err := operator.Export(cmd.OutOrStdout(), *after, func(after uint64) (onceclient.Export, error) {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			if *copies {
				return replicas.ExportWithCopies(ctx, cell.Replicas[0].URL(), after)
			}
			return replicas.Export(ctx, cell.Replicas[0].URL(), after)
		})
		fmt.Fprintf(cmd.ErrOrStderr(), "to go on from here: --cell %s --after %d\n", cell.Name, through)
		return err
	})
	return cmd
}
