package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newUnfenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unfence DIR CELL --why TEXT",
		Short: "Let a cell that has forgotten orders serve again, without them",
		Long: `A cell is fenced when a witness remembers something that the cell's disks lack, as
after a restore. "unidose status" shows what each witness saw. Lifting the fence brings
nothing back. It records that you accept the loss, and this is what you accept:

  - An order that the cell has forgotten IS DISPENSED AGAIN if it is sent again within
    24 hours of its ordered_at. Senders resend whatever they have no answer for.
  - Forgotten doses no longer count toward any patient's daily limit or interactions.
  - Whatever else was done in the lost time is undone. Keys and tokens that were revoked
    then may work again, and a hospital that moved away is served by two cells.

So first have pharmacists go through the cabinets' logs for the lost time, and have the
senders drop the orders that are in those logs.

Orders that were in flight on the restored disks are never sent on. Their calls go into
doubt, and hold up their bins and patients until a pharmacist has resolved them.`,
		Example: `  unidose unfence run a --why "restored from Monday; pharmacy has checked the cabinets' logs"`,
		Args:    cobra.ExactArgs(2),
	}
	why := requireWhy(cmd)
	p.Operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		cell, err := deployment.Cell(cmd.Flags().Arg(1))
		if err != nil {
			return err
		}
		act := &wire.Act{Why: *why, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{}}}
		if err := operator.Act(ctx, replicas, cell, act); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "cell %s is no longer fenced; now look for calls in doubt with \"unidose doubts\"\n", cell.Name)
		return nil
	})
	return cmd
}

func printFence(w io.Writer, cell string, fence *onceclient.Fence) {
	fmt.Fprintf(w, "\nCell %s is fenced, because it has forgotten something. It had orders up to position %d.\n", cell, fence.Position)
	for _, witness := range fence.Witnesses {
		fmt.Fprintf(w, "  %s saw entry %d, with orders up to position %d, at %s.\n",
			witness.Name, witness.Entry, witness.Position, witness.At.Format(time.RFC3339))
	}
}
