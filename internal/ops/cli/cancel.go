package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newCancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel DIR --{tenant} ID --{task}-id ID --why TEXT",
		Short: "Stop one {task}, unless it has taken effect",
		Long: `Stop one {task}, even if it has yet to arrive. If a call of it is out or in doubt, wait
to hear how that ends. The exit status is 0 only if the {task} never will change anything,
and has not, as far as the records that are kept can show. It is safe to run this again.`,
		Example: `  {name} cancel run --{tenant} {tenant-id} --{task}-id {task-id} --why "no longer wanted"`,
		Args:    cobra.ExactArgs(1),
	}
	tenant, id, why := p.taskAndWhyFlags(cmd)
	p.Connect(cmd, func(ctx context.Context, replicas *onceclient.Client) error {
		first, err := replicas.Cancel(ctx, *tenant, *id, *why)
		_, refused := errors.AsType[*onceclient.Problem](err)
		switch {
		case errors.Is(err, onceclient.ErrUnsettled):
			return fmt.Errorf(p.App.Say("%w\nThe {task} may have taken effect. See `{name} doubts`, and run this again to find out"), onceclient.ErrUnsettled)
		case refused:
			return err
		case err != nil:
			return fmt.Errorf(p.App.Say("%w\nThe {task} may not have been stopped. Run this again"), err)
		}
		outcome := "No {task} under that id has changed anything, or will."
		if first.Unknown {
			outcome = "No {task} has that id now, and none will change anything under it. One whose record has expired may have."
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s was cancelled by %q at %s: %q\n%s\n", *id, first.By, first.At.Format(time.RFC3339), first.Why, p.App.Say(outcome))
		return err
	})
	return cmd
}

func (p *Program) taskAndWhyFlags(cmd *cobra.Command) (tenant, id, why *string) {
	required := func(name, usage string) *string {
		value := cmd.Flags().String(p.App.Say(name), "", usage+" (required)")
		cobra.CheckErr(cmd.MarkFlagRequired(p.App.Say(name)))
		return value
	}
	return required("{tenant}", "the {tenant}'s `ID`"), required("{task}-id", "the {task}'s `ID`"), required("why", "the reason, as `TEXT` for the record and the trail")
}
