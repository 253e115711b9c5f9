package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch DIR NAME...",
		Short: "Attest that replicas' disks are current, so that a cell can restart without all five",
		Long: `Attest that these replicas' disks are current: not emptied, restored or swapped
since they last ran. Vouching for an old disk can lose acknowledged {task}s.
A replica refuses if it knows better: its disk was set aside as damaged, was blank,
or is older than its marker, and it has not caught up since.

A disk that was last used on another machine needs --old-machine-is-off. By that you
attest that the machine has been switched off or rebooted since. If it has only been cut
off, or its replica stopped, it could come back and undo what the cell did meanwhile.
A clone passes for its original, so any vouch attests the same of a machine that was cloned.

A running replica is trusted as soon as it hears two peers, who would know if your token
was revoked. If it stops before then, vouch again. For a stopped one, run this on its
machine, as the user that owns its data folder.`,
		Example: "  {name} vouch run a1 a2 a3",
		Args:    cobra.MinimumNArgs(2),
	}
	// --old-machine-is-off lets a moved disk count at once. It is off because nothing can check it, and if it is
	// false a task can be performed twice. Give it once you have seen to that machine's power. See
	// journal/bugs/N41-vouched-copy-shares-a-life.md.
	var word replica.Word
	cmd.Flags().BoolVar(&word.OldMachineIsOff, "old-machine-is-off", false, "attest that the machine which last used each disk has been off since then")
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		names := cmd.Flags().Args()[1:]
		for _, name := range names {
			if _, _, err := deployment.Replica(name); err != nil {
				return err
			}
		}
		deployment = survey.Seated(ctx, deployment, replicas)
		running, errs := make([]bool, len(names)), make([]error, len(names))
		var vouching sync.WaitGroup
		for i, name := range names {
			vouching.Go(func() { running[i], errs[i] = operator.Vouch(ctx, deployment, replicas, name, word) })
		}
		vouching.Wait()
		for i, name := range names {
			switch {
			case errs[i] != nil:
				errs[i] = fmt.Errorf("%s: %w", name, errs[i])
			case running[i]:
				fmt.Fprintln(cmd.OutOrStdout(), name, "is trusted, or will be as soon as it hears two peers")
			default:
				fmt.Fprintln(cmd.OutOrStdout(), name, "is stopped, and will be trusted when it starts")
			}
		}
		return errors.Join(errs...)
	})
	return cmd
}
