package cli

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/balance"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire DIR CELL",
		Short: "Move a cell's {tenant}s to the others, and remove it",
		Long: `Retire moves each of the cell's {tenant}s to the emptiest cell that calls the same systems,
while they keep working. One of those cells inherits the ids that have yet to be used.
It then takes the cell out of DIR/{name}.toml, whose comments are written afresh.

Every cell must be up. If it is interrupted, run it again. The cell's export, trail and
acts are saved in DIR/retired/CELL, where those three commands go on reading them.
So the token needs the role reading too.`,
		Example: `  {name} retire run b`,
		Args:    cobra.ExactArgs(2),
	}
	p.operateAtLength(cmd, func(ctx context.Context, d *config.Deployment, replicas *onceclient.Client, patience time.Duration) error {
		name, out := cmd.Flags().Arg(1), log.New(cmd.OutOrStdout(), "", 0)
		if _, retired := d.Heirs()[name]; !retired {
			if err := (operator.Remains{Deployment: d, Cell: name}).CheckAccess(ctx, replicas, patience); err != nil {
				return err
			}
			heir, err := p.emptyCell(ctx, mover.Remote{Deployment: d, Client: replicas, Patience: patience}, name, out)
			if err != nil {
				return err
			}
			if err := (operator.Remains{Deployment: d, Cell: name}).Save(ctx, replicas, patience); err != nil {
				return fmt.Errorf("%w\ncell %s is not retired yet: run this again", err, name)
			}
			if d, err = config.Load(p.App, d.Dir); err != nil { // It may have been edited meanwhile.
				return err
			}
			if _, retired := d.Heirs()[name]; !retired {
				if err := layout.Retire(d, name, heir); err != nil {
					return err
				}
			}
		}
		bundles, err := layout.WriteBundles(d)
		if err != nil {
			return err
		}
		out.Printf("Cell %s is retired, and cell %s is its heir.", name, d.Heirs()[name])
		if saved := (operator.Remains{Deployment: d, Cell: name}); slices.Contains(operator.SavedRemains(d), saved) {
			out.Printf("Its export, trail and acts are in %s. No backup has that folder, so keep a copy.", saved.Dir())
		}
		if bundles > 0 {
			out.Print("Copy every other host's bundle to it afresh.")
		}
		out.Print("Back up the other cells, and give every client another cell's address. Then stop its replicas, which redirect until then.")
		return nil
	})
	return cmd
}

func (p *Program) emptyCell(ctx context.Context, cells mover.Remote, name string, out *log.Logger) (heir string, err error) {
	d := cells.Deployment
	if _, err := d.Cell(name); err != nil {
		return "", err
	}
	takers := slices.DeleteFunc(d.CellNames(), func(other string) bool { return other == name || !d.ShareSystems(name, other) })
	readings, err := balance.ReadAll(ctx, cells)
	if err != nil {
		return "", err
	}
	drain := balance.NewDrain(readings, takers)
	if drain == nil {
		return "", fmt.Errorf(p.App.Say("no other cell that stays calls the same outside systems as cell %s, and has room on its disks: add one with `{name} grow --beside %[1]s`"), name)
	}
	drain.MoverOf = func(tenant string) mover.Mover { return p.quietMover(cells, tenant, out) }
	drain.Moved = func(tenant, to string) { out.Printf("cell %s serves %s", to, tenant) }
	retirement := mover.Retirement{Mover: p.quietMover(cells, "", out), Cell: name, Heir: drain.Emptiest(), MoveAway: drain.MoveAway}
	err = p.withTokensMerged(ctx, cells, out, func() (err error) {
		heir, err = retirement.Run(ctx)
		return err
	})
	if err != nil {
		err = errors.Join(err, fmt.Errorf("cell %s is not retired yet: run this again", name))
	}
	return heir, err
}
