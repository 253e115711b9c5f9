package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newRefusalsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refusals DIR",
		Short: "List the latest {task}s that a door refused, and why",
		Long: `A refused {task} has no record. Each replica remembers the last 20 that it refused of each
{tenant}, until it restarts. This asks them all, and needs the role {resolver}.

If a replica does not answer, it prints what the others hold and exits with 1.`,
		Example: "  {name} refusals run --{tenant} {tenant-id}",
		Args:    cobra.ExactArgs(1),
	}
	tenant := cmd.Flags().String(p.App.Words.Tenant, "", "list only those of the {tenant} with this `ID`")
	asJSON := cmd.Flags().Bool("json", false, "print a JSON array")
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		tasks, err := p.gatherRefusals(ctx, deployment, replicas)
		tasks = slices.DeleteFunc(tasks, func(task trail.RefusedTask) bool { return *tenant != "" && task.Tenant != *tenant })
		if *asJSON {
			return errors.Join(p.printWorded(cmd.OutOrStdout(), tasks), err)
		}
		return errors.Join(p.printRefusals(cmd.OutOrStdout(), tasks), err)
	})
	return cmd
}

func (p *Program) gatherRefusals(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) ([]trail.RefusedTask, error) {
	var nodes []config.Replica
	for _, cell := range survey.Seated(ctx, deployment, replicas).Cells {
		nodes = append(nodes, cell.Replicas...)
	}
	lists, failures := make([][]trail.RefusedTask, len(nodes)), make([]error, len(nodes))
	replicas.Warm(ctx)
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			var body json.RawMessage
			if err := replicas.DoAt(ctx, node.URL(), http.MethodGet, "/v1/refusals", nil, &body); err != nil {
				failures[i] = fmt.Errorf("%s: %w", node.Name, err)
			} else {
				failures[i] = p.App.Unmarshal(body, &lists[i])
			}
		})
	}
	asking.Wait()
	tasks := append([]trail.RefusedTask{}, slices.Concat(lists...)...)
	slices.SortFunc(tasks, trail.LatestFirst)
	return tasks, errors.Join(failures...)
}

func (p *Program) printRefusals(w io.Writer, tasks []trail.RefusedTask) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, p.App.Say("AT\t{TENANT}\t{TASK}\tDOOR\tBY\tREASON\tDETAIL"))
	for _, t := range tasks {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%q\t%s\t%q\n", t.At.Format(time.RFC3339), cmp.Or(t.Tenant, "-"), cmp.Or(t.ID, "-"), t.Door, t.By, t.Reason, t.Detail)
	}
	return table.Flush()
}
