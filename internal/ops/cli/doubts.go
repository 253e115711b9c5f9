package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newDoubtsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doubts DIR",
		Short: "List the calls that may or may not have been performed",
		Example: `  {name} doubts run
  {name} doubts run --system {system} --json > doubts.json`,
		Args: cobra.ExactArgs(1),
	}
	system := cmd.Flags().String("system", "", "list only the calls to this outside system, or SYSTEM/INSTANCE")
	asJSON := cmd.Flags().Bool("json", false, "print a JSON array, which reconcile --void-absent takes")
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		if _, err := deployment.System(*system); err != nil && *system != "" {
			return err
		}
		doubts, err := replicas.Doubts(ctx, *system)
		if hasNothingToPrint(len(doubts), err, *asJSON) {
			return err
		}
		if !*asJSON {
			return errors.Join(err, p.printDoubts(cmd.OutOrStdout(), doubts, p.App.Recovery.DoubtColumns))
		}
		return errors.Join(err, printIndented(cmd.OutOrStdout(), append([]onceclient.Doubt{}, doubts...)))
	})
	return cmd
}

// hasNothingToPrint is false for a list that only some cells gave. But a table must not say that
// there is nothing, while a cell is silent.
func hasNothingToPrint(listed int, err error, asJSON bool) bool {
	_, partial := errors.AsType[*onceclient.UnreachedError](err)
	return err != nil && (!partial || listed == 0 && !asJSON)
}

func (p *Program) printDoubts(w io.Writer, doubts []onceclient.Doubt, members []string) error {
	if len(doubts) == 0 {
		_, err := fmt.Fprintln(w, "no call is in doubt")
		return err
	}
	if slices.ContainsFunc(doubts, func(d onceclient.Doubt) bool { return d.Instance != "" }) {
		members = append([]string{"instance"}, members...)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CALL"+headings(members)+"\tIF NEVER PERFORMED")
	for _, d := range doubts {
		row := d.Call + columns(d.JSON, members)
		if d.Reply != nil {
			row += "\tperformed, and replied " + string(d.Reply)
		} else {
			row += "\t" + p.ifVoid(d)
		}
		if d.AddressChanged {
			row += " (address_changed: check the system that had the call, which may have been replaced)"
		}
		if d.Redeliveries > 0 {
			row += fmt.Sprintf(" (redeliveries: %d)", d.Redeliveries)
		}
		fmt.Fprintln(table, row)
	}
	return table.Flush()
}

// ifVoid says what follows if the call is now resolved as never performed.
func (p *Program) ifVoid(d onceclient.Doubt) string {
	switch {
	case d.IfVoid == engine.TaskFails:
		return p.App.Say("nothing is sent: the {task} fails, and must be placed anew if it is still needed")
	case d.IfVoid == engine.EarlierStands:
		return "nothing is sent: an incident proves that an earlier attempt was performed"
	case !d.ResendUntil.IsZero():
		return p.App.Say("it is sent again if it can be by " + d.ResendUntil.Format(time.RFC3339) + ", or else the {task} fails, and must be placed anew if it is still needed")
	}
	return "it is sent again"
}
