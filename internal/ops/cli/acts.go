package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newActsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "acts DIR",
		Short:   "List the commands that people have given to each cell, with who, when and why",
		Example: "  {name} acts run",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print a JSON array, with all that each act holds")
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "CELL\tAT\tBY\tACT\tWHY")
		whole := []map[string]any{}
		acts := make([][]*wire.Act, len(deployment.Cells))
		errs := inEachCell(deployment.Cells, func(i int, cell *config.Cell) (err error) {
			acts[i], err = operator.Acts(ctx, replicas, cell)
			return err
		})
		cells := deployment.CellNames()
		for _, retired := range operator.SavedRemains(deployment) {
			saved, err := retired.Acts()
			cells, acts, errs = append(cells, retired.Cell), append(acts, saved), append(errs, err)
		}
		for i, cell := range cells {
			for _, act := range acts[i] {
				at := time.UnixMilli(act.AtMs).UTC().Format(time.RFC3339)
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%q\n", cell, at, act.By, wire.KindOfAct(act), act.Why)
				whole = append(whole, map[string]any{"cell": cell, "act": json.RawMessage(protojson.Format(act))})
			}
		}
		if *asJSON {
			return errors.Join(append(errs, printIndented(cmd.OutOrStdout(), whole))...)
		}
		return errors.Join(append(errs, table.Flush())...)
	})
	return cmd
}

// requireWhy gives cmd the --why flag that every act needs.
func requireWhy(cmd *cobra.Command) *string {
	why := cmd.Flags().String("why", "", "the reason, which the cell records with your token's name (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("why"))
	return why
}
