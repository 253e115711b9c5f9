package cli

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move DIR {TENANT} CELL",
		Short: "Move a {tenant}, with its records and state, to another cell",
		Long: `Move a {tenant} to another cell while it keeps working. Its records are copied
first. Then its new {task}s are held for as long as those in flight take to end.

If a move is interrupted, run it again to finish it, or with --undo to leave the
{tenant} where it was. A {tenant} with a call in doubt does not move.`,
		Example: `  {name} move run {tenant-id} b
  {name} move run {tenant-id} b --undo`,
		Args: cobra.ExactArgs(3),
	}
	undo := cmd.Flags().Bool("undo", false, "end an unfinished move to CELL")
	shorten := cmd.Flags().Bool("shorten-retention", false, "let CELL drop the records and cancellations that are past its own retention")
	p.operateAtLength(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration) error {
		out := log.New(cmd.OutOrStdout(), "", log.Ltime|log.Lmicroseconds)
		everySecond := rate.Sometimes{Interval: time.Second}
		m := mover.Mover{
			App:    p.App,
			Cells:  mover.ReadingAhead(mover.Remote{Deployment: deployment, Client: replicas, Patience: patience}),
			Tenant: cmd.Flags().Arg(1), ShortenRetention: *shorten, Say: out.Printf,
			Untold: func(cell string, why error) {
				out.Printf("cell %s was not told: run this again once it is back (%v)", cell, why)
			},
			Copied: func(p mover.Progress) {
				everySecond.Do(func() { out.Printf("  %d records copied, at slot %d of %d", p.Records, p.Slot, p.LastSlot) })
			},
		}
		if *undo {
			return m.Undo(ctx, cmd.Flags().Arg(2))
		}
		// The tenant's senders must find their tokens in the new cell, and its revocations.
		stores := operator.TokenStores{Deployment: deployment, Replicas: replicas, Patience: tokenPatience}
		tokens, err := stores.Merge(ctx)
		if err := errors.Join(err, tokens.Disputed); err != nil {
			return err
		}
		if err := m.Move(ctx, cmd.Flags().Arg(2)); err != nil || tokens.Missed == nil {
			return err
		}
		// The move may have waited for a cell that was missed.
		if tokens, err = stores.Merge(ctx); tokens.Missed != nil {
			out.Printf(p.App.Say("run `{name} token sync` once every cell is back (%v)"), tokens.Missed)
		}
		return err
	})
	return cmd
}
