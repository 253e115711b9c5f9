package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newConfirmTimeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm-time DIR --time TIME --why TEXT",
		Short: "Tell the cells what time it is, and end a halt for the clock",
		Long: `A cell halts when three of its clocks are over an hour from its own time. That happens
when a time server goes wrong, and when the cell starts after being off for over an hour.

State the time by a clock that does not depend on the replicas' time servers. That only
chooses between the time of three wall clocks and the time that three uptimes have kept.
The cell takes the nearer if it is within five minutes, and records who said so and why.
If both are that near, state the time to the second. Wall clocks that are under five
minutes ahead can't be overruled, so set those.

Time that no machine has measured, as across a reboot of the whole cell, ages no history and
no record, since the cell may have been behind when it last served. Nor does a later time that
you state. What is recent then counts for that much longer. If you know that the cell did nothing
outside while its time was behind, add --passed, and all such time ages them as it should.

Any step fails the {task}s in flight that have changed nothing outside. An earlier time brings
back nothing that has expired.`,
		Example: `  {name} confirm-time run --time 2027-01-04T08:30:00Z --passed --why "back on after the move"`,
		Args:    cobra.ExactArgs(1),
	}
	stated := cmd.Flags().Time("time", time.Time{}, []string{time.RFC3339}, "the time now, such as 2027-01-04T08:30:00Z (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("time"))
	passed := cmd.Flags().Bool("passed", false, "attest that the cell did nothing outside while its time was behind")
	only := cmd.Flags().String("cell", "", "tell only this cell")
	why := requireWhy(cmd)
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		cells := deployment.Cells
		if *only != "" {
			cell, err := deployment.Cell(*only)
			if err != nil {
				return err
			}
			cells = []config.Cell{*cell}
		}
		steps := make([]string, len(cells))
		errs := inEachCell(cells, func(i int, cell *config.Cell) error {
			return confirmTime(ctx, *stated, *passed, *why, func(ctx context.Context, act *wire.Act) error {
				if err := operator.Act(ctx, replicas, cell, act); err != nil {
					return err
				}
				acts, _ := operator.Acts(ctx, replicas, cell) // The time is taken, even if its step can't be shown.
				steps[i] = describeStep(acts, act.Id)
				return nil
			})
		})
		for i, cell := range cells {
			if errs[i] == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "cell %s has taken the time%s\n", cell.Name, steps[i])
			}
		}
		return errors.Join(errs...)
	})
	return cmd
}

// describeStep says what a confirmation did, if its cell has recorded that.
func describeStep(acts []*wire.Act, id uint64) string {
	for _, act := range acts {
		if confirm := act.GetConfirmTime(); act.Id == id && confirm != nil && confirm.StepMs != nil {
			return sayStep(time.Duration(*confirm.StepMs)*time.Millisecond) + sayAged(time.Duration(confirm.AgedMs)*time.Millisecond)
		}
	}
	return ""
}

func sayStep(step time.Duration) string {
	switch {
	case step > 0:
		return fmt.Sprintf(", and moved its own forward by %v", step)
	case step < 0:
		return fmt.Sprintf(", and set its own back by %v", -step)
	}
	return ", which it had already"
}

func sayAged(by time.Duration) string {
	if by == 0 {
		return ""
	}
	return fmt.Sprintf("; its histories have aged by %v", by)
}

// printUnmeasured goes by the leaders.
func (p *Program) printUnmeasured(w io.Writer, reports []survey.Report) {
	for _, r := range reports {
		if r.Status.Role == replica.Leader && r.Status.UnmeasuredMS > 0 {
			fmt.Fprintf(w, p.App.Say("\nNo machine of cell %s measured %v, so what came before counts for that much longer. If it did pass, run `{name} confirm-time` with --passed.\n"),
				r.Node.Cell, (time.Duration(r.Status.UnmeasuredMS) * time.Millisecond).Round(time.Second))
		}
	}
}

// restateAfter is how long one statement of the time is resent. It outlasts a slow commit.
const restateAfter = 20 * time.Second

// confirmTime lets the stated time run on while the cell is away, since a stale one would set the
// cell back. All its statements are one act, so the cell takes at most one of them.
func confirmTime(ctx context.Context, stated time.Time, passed bool, why string, give func(context.Context, *wire.Act) error) error {
	for id, started := rand.Uint64()|1, time.Now(); ; {
		confirm := &wire.ConfirmTime{TimeMs: stated.Add(time.Since(started)).UnixMilli(), Passed: passed}
		attempt, cancel := context.WithTimeout(ctx, restateAfter)
		err := give(attempt, &wire.Act{Id: id, Why: why, Kind: &wire.Act_ConfirmTime{ConfirmTime: confirm}})
		stale := attempt.Err() != nil
		cancel()
		if err == nil || !stale || ctx.Err() != nil {
			return err
		}
	}
}
