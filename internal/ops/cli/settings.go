package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newSettingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "settings DIR [--apply --why TEXT]",
		Short: "Compare the settings that each cell goes by with {name}.toml, or change them",
		Long: `A cell takes the settings that change results from {name}.toml once, when it first
starts. After that, editing the file or restarting a replica changes nothing.

Without --apply, this lists each cell's settings under the file's, and exits with 1 if
any differ. With --apply, each cell adopts the file's, and records who asked and why.
The deadline and the call's time are shown with the slack that a cell adds to them.`,
		Example: `  {name} settings run
  {name} settings run --apply --why "{system} has become slower"`,
		Args: cobra.ExactArgs(1),
	}
	apply := cmd.Flags().Bool("apply", false, "make every cell go by the file's settings")
	why := cmd.Flags().String("why", "", "the reason, which each cell records with your token's name")
	cmd.MarkFlagsRequiredTogether("apply", "why")
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		wanted := replicad.Settings(deployment)
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "SOURCE\tORDERING\tWINDOW\tAHEAD\tDEADLINE\tRETENTION\tMAX IN FLIGHT\tCALL\tDEFER\tMAX DEFERRED")
		printSettings(table, p.App.Say("{name}.toml"), wanted)
		found := make([]*wire.Settings, len(deployment.Cells))
		errs := inEachCell(deployment.Cells, func(i int, cell *config.Cell) (err error) {
			if found[i], err = operator.Settings(ctx, replicas, cell); err != nil || !*apply || found[i].EqualVT(wanted) {
				return err
			}
			if err = operator.Act(ctx, replicas, cell, &wire.Act{Why: *why, Kind: &wire.Act_ChangeSettings{ChangeSettings: wanted}}); err == nil {
				found[i], err = operator.Settings(ctx, replicas, cell) // A fenced cell may have kept its ordering.
			}
			return err
		})
		for i, cell := range deployment.Cells {
			if errs[i] != nil {
				continue
			}
			printSettings(table, "cell "+cell.Name, found[i])
			switch {
			case found[i].Agreed != wanted.Agreed:
				errs[i] = fmt.Errorf("cell %s does not go by the file's settings: its doors go by %s, where the file has %s", cell.Name, found[i].Agreed, wanted.Agreed)
			case !found[i].EqualVT(wanted):
				errs[i] = fmt.Errorf("cell %s does not go by the file's settings", cell.Name)
			}
		}
		return errors.Join(append(errs, table.Flush())...)
	})
	return cmd
}

func printSettings(w io.Writer, source string, s *wire.Settings) {
	ordering := config.OrderingLanes
	if s.Total {
		ordering = config.OrderingTotal
	}
	inMS := func(count int64) time.Duration { return time.Duration(count) * time.Millisecond }
	fmt.Fprintf(w, "%s\t%s\t%v\t%v\t%v\t%v\t%d\t%v\t%v\t%d\n", source, ordering, inMS(s.WindowMs), inMS(s.AheadMs),
		inMS(s.DeadlineMs), inMS(s.RetentionMs), s.MaxInFlight, time.Duration(s.CallTicks)*replica.TickInterval, s.Deferrable, s.MaxDeferred)
}
