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
		cells := mover.Remote{Deployment: deployment, Client: replicas, Patience: patience}
		m := p.quietMover(cells, cmd.Flags().Arg(1), out)
		m.ShortenRetention, m.Say = *shorten, out.Printf
		m.Copied = func(p mover.Progress) {
			everySecond.Do(func() { out.Printf("  %d records copied, at slot %d of %d", p.Records, p.Slot, p.LastSlot) })
		}
		if *undo {
			return m.Undo(ctx, cmd.Flags().Arg(2))
		}
		return p.withTokensMerged(ctx, cells, out, func() error { return m.Move(ctx, cmd.Flags().Arg(2)) })
	})
	return cmd
}

// quietMover tells only of what goes wrong.
func (p *Program) quietMover(cells mover.Remote, tenant string, out *log.Logger) mover.Mover {
	return mover.Mover{
		App: p.App, Cells: mover.ReadingAhead(cells), Tenant: tenant, Say: func(string, ...any) {}, Copied: func(mover.Progress) {},
		Untold: func(cell string, why error) {
			out.Printf("cell %s was not told where %s is: repeat that move once it is back (%v)", cell, tenant, why)
		},
	}
}

// withTokensMerged is for moves. A tenant's senders must find their tokens in its new cell, and its revocations.
func (p *Program) withTokensMerged(ctx context.Context, cells mover.Remote, out *log.Logger, move func() error) error {
	stores := operator.TokenStores{Deployment: cells.Deployment, Replicas: cells.Client, Patience: tokenPatience}
	tokens, err := stores.Merge(ctx)
	if err := errors.Join(err, tokens.Disputed); err != nil {
		return err
	}
	if err := move(); err != nil || tokens.Missed == nil {
		return err
	}
	// The move may have waited for a cell that was missed.
	if tokens, err = stores.Merge(ctx); tokens.Missed != nil {
		out.Printf(p.App.Say("run `{name} token sync` once every cell is back (%v)"), tokens.Missed)
	}
	return err
}
