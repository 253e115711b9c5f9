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

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newIncidentsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "incidents DIR [--close CALL --why TEXT]",
		Short: "List or close incidents: proof that a system did other than a record says",
		Long: `List the open incidents. An incident is proof that an outside system did something
other than a {task}'s record says, such as a reply to a call that a person had
settled as never performed. The record never changes, but the rules may count what was
really done from then on.

With --close, close one call's incidents instead. The cell keeps why, when, and the
name of your token. Whatever the incident added goes on counting. If someone has
closed them already, it says who, and exits with 1.`,
		Example: `  {name} incidents run
  {name} incidents run --close {call} --why "the second one has been undone"`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	asJSON := flags.Bool("json", false, "print a JSON array")
	closedToo := flags.Bool("closed", false, "list the closed ones too")
	call := flags.String("close", "", "close the incidents of this `CALL`")
	why := flags.String("why", "", "what was done about it")
	cmd.MarkFlagsRequiredTogether("close", "why")
	p.operate(cmd, func(ctx context.Context, _ *config.Deployment, replicas *onceclient.Client) error {
		if flags.Changed("close") {
			return replicas.CloseIncidents(ctx, *call, *why)
		}
		incidents, err := replicas.Incidents(ctx, *closedToo)
		if hasNothingToPrint(len(incidents), err, *asJSON) {
			return err
		}
		if *asJSON {
			return errors.Join(err, printIndented(cmd.OutOrStdout(), append([]onceclient.Incident{}, incidents...)))
		}
		return errors.Join(err, printIncidents(cmd.OutOrStdout(), incidents, p.App.Recovery.IncidentColumns))
	})
	return cmd
}

func printIncidents(w io.Writer, incidents []onceclient.Incident, members []string) error {
	if len(incidents) == 0 {
		_, err := fmt.Fprintln(w, "no incident is open")
		return err
	}
	if slices.ContainsFunc(incidents, func(i onceclient.Incident) bool { return i.Instance != "" }) {
		members = append([]string{"instance"}, members...)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "AT\tKIND\tCALL"+headings(members)+"\tSTATE")
	for _, i := range incidents {
		state := "open"
		if i.Closed != nil {
			state = fmt.Sprintf("closed by %s: %q", i.Closed.By, i.Closed.Why)
		}
		fmt.Fprintf(table, "%s\t%s\t%s%s\t%s\n", i.At.Format(time.RFC3339), i.Kind, i.Call, columns(i.JSON, members), state)
	}
	return table.Flush()
}
