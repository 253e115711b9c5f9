package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newOverrideCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "override DIR --{tenant} ID --{task}-id ID --why TEXT",
		Short: "Repeat one rejected {task}, without the check that rejected it",
		Long: `Repeat one rejected {task} without the check that rejected it, and print the final record
of the new one. The exit status is 0 only if that succeeded. Each {task} has only one
override, so it is safe to run this again.`,
		Example: `  {name} override run --{tenant} {tenant-id} --{task}-id {task-id} --why "an emergency"`,
		Args:    cobra.ExactArgs(1),
	}
	tenant, id, why := p.taskAndWhyFlags(cmd)
	p.Connect(cmd, func(ctx context.Context, replicas *onceclient.Client) error {
		record, err := replicas.Override(ctx, *tenant, *id, *why)
		sent := Submission{Tenant: *tenant, ID: *id + engine.OverrideSuffix, Repeat: "the same flags"}
		if err := p.showOutcome(cmd.OutOrStdout(), sent, record, err); err != nil {
			return err
		}
		if string(record.State) != p.App.Done {
			return fmt.Errorf("the override %s is %s (%s)", sent.ID, record.State, record.Reason)
		}
		return nil
	})
	return cmd
}
