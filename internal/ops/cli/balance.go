package cli

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/balance"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newBalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "balance DIR",
		Short: "Plan or make the moves that even out the cells' load",
		Long: `Balance measures each {tenant}'s {task}s of the last five seconds, and shows the moves that
would even out the cells. With --apply or --every it makes them.

A {tenant} that it has moved stays for a day. If its cell answers 429 it may go on sooner,
but for ten minutes not to a cell that it has left. Balance may be killed at any time, and
several may run at once.`,
		Example: `  {name} balance run
  {name} balance run --apply --every 10s`,
		Args: cobra.ExactArgs(1),
	}
	apply := cmd.Flags().Bool("apply", false, "make the moves")
	every := cmd.Flags().Duration("every", 0, "go on, and make the moves each `DURATION`, whatever fails")
	b := &balancing{Program: p}
	b.Now, b.Random, b.Moved = time.Now, rand.Uint64, b.tell
	p.operateAtLength(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration) error {
		return b.run(ctx, mover.Remote{Deployment: deployment, Client: replicas, Patience: patience}, *apply)
	})
	once := cmd.RunE // It reads the configuration afresh, which may have gained or lost a cell.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if b.out = log.New(cmd.OutOrStdout(), "", 0); !cmd.Flags().Changed("every") {
			return once(cmd, args)
		}
		if *every <= 0 {
			return errors.New("--every must be above zero, such as 10s")
		}
		if _, err := config.Load(p.App, args[0]); err != nil {
			return err
		}
		*apply, b.quiet = true, true
		b.out.SetFlags(log.LstdFlags)
		for trouble := log.New(cmd.ErrOrStderr(), "", log.LstdFlags); ; {
			if err := once(cmd, args); err != nil && cmd.Context().Err() == nil {
				trouble.Print(err)
			}
			if !sleep.For(cmd.Context(), *every) {
				return nil
			}
		}
	}
	return cmd
}

type balancing struct {
	*Program
	balance.Balancer
	out *log.Logger
	// quiet leaves out a round that has found nothing wrong.
	quiet bool
}

// run goes on while its moves relieve a cell that refuses, since that cell had hidden how much it is sent.
func (b *balancing) run(ctx context.Context, cells mover.Remote, apply bool) error {
	b.Reaches = func(tenant, from, to string) bool { return cells.Deployment.ShareInstances(from, to, tenant) }
	b.MoverOf = func(tenant string) mover.Mover { return b.quietMover(cells, tenant, b.out) }
	for {
		readings, unread := balance.Read(ctx, cells)
		for _, reading := range readings {
			if reading.Tenancies.DisksFull {
				unread = errors.Join(unread, fmt.Errorf("the disks of cell %s are full", reading.Tenancies.Cell))
			}
		}
		round := b.Plan(readings)
		if b.show(round, apply); !apply || len(round.Moves) == 0 {
			return unread
		}
		var failed int
		err := b.withTokensMerged(ctx, cells, b.out, func() error {
			failed = b.Apply(ctx, round)
			return ctx.Err()
		})
		if err == nil && failed > 0 {
			err = fmt.Errorf("%d of %d moves have failed", failed, len(round.Moves))
		}
		if err != nil || !round.Refusing() {
			return errors.Join(err, unread)
		}
		if !sleep.For(ctx, time.Duration(round.Seconds+1)*time.Second) {
			return ctx.Err()
		}
	}
}

func (b *balancing) show(round balance.Round, apply bool) {
	if b.quiet && len(round.Moves) == 0 && !round.Refusing() {
		return
	}
	rates := map[string]int{}
	for _, cell := range round.Cells {
		total, note := 0, ""
		for _, tenant := range cell.Tenants {
			rates[tenant.Name], total = tenant.Load/round.Seconds, total+tenant.Load
		}
		if cell.Refusing {
			note = ", and has no room for more"
		}
		b.out.Printf(b.App.Say("cell %s takes %d {task}s a second%s"), cell.Name, total/round.Seconds, note)
	}
	for _, move := range round.Moves {
		b.out.Printf("move %s from cell %s to cell %s (%d a second)", move.Tenant, move.From, move.To, rates[move.Tenant])
	}
	switch {
	case len(round.Moves) > 0 && !apply:
		b.out.Print("Nothing was moved: give --apply.")
	case len(round.Moves) > 0:
	case round.Refusing():
		b.out.Print(b.App.Say("No move would help now. If a cell has several busy {tenant}s, add one with `{name} grow`."))
	default:
		b.out.Print("No move is needed.")
	}
}

func (b *balancing) tell(move balance.Move, err error) {
	if err != nil {
		b.out.Printf("%s was not moved: %v", move.Tenant, err)
		return
	}
	b.out.Printf("cell %s serves %s", move.To, move.Tenant)
}
