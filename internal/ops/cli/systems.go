package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newSystemsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "systems DIR [--apply --why TEXT]",
		Short: "Compare the instances that each cell calls with {name}.toml, or take up the file's",
		Long: `Which instance of a system serves which {tenant}, through which shims and with how
long for a call, is kept by each cell. Editing {name}.toml does not change that.
Addresses and abilities are the shims', which follow the file by themselves.

Without --apply, this lists each cell's instances, and exits with 1 if any differ from
the file's. With --apply, each cell adopts the file's, and records who asked and why.
No node need be restarted.

A {tenant} is not reassigned while it has a call in doubt or deferred. If it only has
calls under way, its new calls wait for a moment until those have ended. To retire an
instance, give it {tenant}s = []. It can be removed a retention after its last call.`,
		Example: `  {name} systems run
  {name} systems run --apply --why "Boston has its own {system} now"`,
		Args: cobra.ExactArgs(1),
	}
	apply := cmd.Flags().Bool("apply", false, "make every cell go by the file's instances")
	why := cmd.Flags().String("why", "", "the reason, which each cell records with your token's name")
	asJSON := cmd.Flags().Bool("json", false, "print a JSON array")
	cmd.MarkFlagsRequiredTogether("apply", "why")
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		found := make([][]operator.Instance, len(deployment.Cells))
		errs := inEachCell(deployment.Cells, func(i int, cell *config.Cell) (err error) {
			wanted := replicad.Instances(deployment, cell.Name)
			if found[i], err = operator.CompareInstances(ctx, replicas, cell, wanted); !errors.Is(err, operator.ErrOtherInstances) || !*apply {
				return err
			}
			if err = operator.Assign(ctx, replicas, cell, wanted, *why); err == nil {
				found[i], err = operator.CompareInstances(ctx, replicas, cell, wanted)
			}
			return err
		})
		all := []operator.Instance{}
		for _, instances := range found {
			all = append(all, instances...)
		}
		if *asJSON {
			return errors.Join(append(errs, printIndented(cmd.OutOrStdout(), all))...)
		}
		return errors.Join(append(errs, p.printInstances(cmd.OutOrStdout(), all))...)
	})
	return cmd
}

// tenantsShown keeps a row to one line.
const tenantsShown = 6

func (p *Program) printInstances(w io.Writer, instances []operator.Instance) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, p.App.Say("CELL\tINSTANCE\tIN THE FILE\t{TENANT}S"))
	for _, instance := range instances {
		serves := strings.Join(instance.Tenants[:min(len(instance.Tenants), tenantsShown)], " ")
		switch more := len(instance.Tenants) - tenantsShown; {
		case more > 0:
			serves += fmt.Sprintf(" and %d more", more)
		case instance.Rest:
			serves = "all the rest"
		case serves == "":
			serves = "none: retired"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", instance.Cell, instance.Label, instance.InFile, serves)
	}
	return table.Flush()
}
