package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newFoundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found DIR",
		Short: "Let new cells serve that could not found themselves, once their replicas have started",
		Long: `A cell that starts on blank disks is fenced, since it may have lost all that it had.
Only "init" and "grow" give the right to be a new cell, and it is used once. They leave
it in DIR/data, and no bundle holds it.

Replicas that run from that very DIR use it by themselves. They don't if they run from
bundles, if DIR was put back from a copy, or if a system is real and they first start
over an hour later. Then start all five, and run this on that DIR.
It founds each cell whose right is still there. You attest that it has never served:
a cell that has lost its disks needs "unfence" instead.`,
		Example: `  {name} found run
  {name} found run --kubernetes | kubectl create -f -`,
		Args: cobra.ExactArgs(1),
	}
	asJobs := cmd.Flags().Bool("kubernetes", false, "reach no cell, but spend the right on a Job for each, and print those; keep no copy")
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		cells, err := unfoundedCells(deployment)
		if err != nil {
			return err
		}
		if len(cells) == 0 {
			return fmt.Errorf(p.App.Say("%s has no right to found a cell: that is used once, and no bundle holds it. A fenced cell needs `{name} unfence`"), deployment.Dir)
		}
		if *asJobs {
			return handOverCharters(cmd.OutOrStdout(), deployment, cells)
		}
		errs := inEachCell(cells, func(_ int, cell *config.Cell) error { return operator.Found(ctx, deployment, replicas, cell) })
		for i, cell := range cells {
			if errs[i] == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "cell %s is founded\n", cell.Name)
			}
		}
		return errors.Join(errs...)
	})
	return cmd
}

func unfoundedCells(deployment *config.Deployment) (cells []config.Cell, err error) {
	for _, cell := range deployment.Cells {
		if may, err := layout.MayFound(deployment, &cell); err != nil {
			return nil, err
		} else if may {
			cells = append(cells, cell)
		}
	}
	return cells, nil
}
