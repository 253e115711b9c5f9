package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newTrailCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trail DIR --{tenant} ID --{subject} ID",
		Short: "Show who sent, read or changed a {subject}'s {task}s, and who was refused",
		Long: `Trail asks every cell, and needs the role admin at the {tenant}. Reading the trail is
itself in the trail. With no {subject} it shows the {tenant}'s reads, changes and refusals,
and with no {tenant} those of the whole deployment.

If a cell does not answer, trail prints what the others hold and exits with 1.`,
		Example: `  {name} trail run --{tenant} {tenant-id} --{subject} {subject-id}
  {name} trail run --json | jq '.[] | select(.by == "app-{tenant-id}")'`,
		Args: cobra.ExactArgs(1),
	}
	tenant := cmd.Flags().String(p.App.Words.Tenant, "", "the {tenant}'s `ID`")
	subject := cmd.Flags().String(p.App.Words.Subject, "", "the {subject}'s `ID`")
	asJSON := cmd.Flags().Bool("json", false, "print a JSON array")
	p.operateAtLength(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration) error {
		entries, err := operator.Trail(ctx, deployment, replicas, patience, *tenant, *subject)
		if len(entries) == 0 { // A cell that answers has at least this very read.
			return err
		}
		if *asJSON {
			return errors.Join(p.printWorded(cmd.OutOrStdout(), entries), err)
		}
		return errors.Join(p.printTrail(cmd.OutOrStdout(), entries), err)
	})
	return cmd
}

// printWorded prints JSON whose members are named in the application's words.
func (p *Program) printWorded(w io.Writer, value any) error {
	worded, err := p.App.Marshal(value)
	return errors.Join(err, printIndented(w, json.RawMessage(worded)))
}

func (p *Program) printTrail(w io.Writer, entries []trail.Entry) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, p.App.Say("AT\tBY\tACTION\tWHAT\t{TENANT}\t{SUBJECT}\t{TASK}\tDOOR\tADDRESS\tCELL"))
	for _, e := range entries {
		action, what := e.Action, e.What
		if e.Status != 0 {
			action = fmt.Sprint(action, " ", e.Status)
		}
		if e.Count != 0 {
			what = fmt.Sprint(e.Count, " more requests")
		}
		fmt.Fprintf(table, "%s\t%q", e.At.Format("2006-01-02T15:04:05.000Z"), e.By) // A JWT's subject may be any text.
		for _, field := range []string{action, what, e.Tenant, e.Subject, e.ID, e.Door, e.Address, e.Cell} {
			fmt.Fprint(table, "\t", cmp.Or(field, "-"))
		}
		if e.Why != "" {
			fmt.Fprintf(table, "  %q", e.Why)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
