package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

const pollInterval = 50 * time.Millisecond

// WaitServing waits until every cell has one leader, and every replica that is
// running and not paused answers and is not recovering. It gives up at once if a
// node has crashed, and otherwise when ctx ends, saying what was missing.
func (c *Cluster) WaitServing(ctx context.Context) error {
	return c.waitUntil(ctx, c.nodes, func(reports []survey.Report) error {
		var missing []error
		for _, report := range reports {
			missing = append(missing, report.Ready())
		}
		for _, cell := range c.deployment.Cells {
			_, err := survey.Leader(reports, cell.Name)
			missing = append(missing, err)
		}
		return errors.Join(missing...)
	})
}

// Leader waits until exactly one of the cell's replicas that are running and not
// paused claims to lead, and returns its name. It gives up as WaitServing does.
func (c *Cluster) Leader(ctx context.Context, cell string) (name string, err error) {
	members := slices.DeleteFunc(c.Nodes(), func(n config.Node) bool { return n.Cell != cell })
	if len(members) == 0 {
		return "", fmt.Errorf("there is no cell named %q", cell)
	}
	err = c.waitUntil(ctx, members, func(reports []survey.Report) (err error) {
		name, err = survey.Leader(reports, cell)
		return err
	})
	return name, err
}

// waitUntil surveys those of the nodes that are awake until check is content.
func (c *Cluster) waitUntil(ctx context.Context, nodes []config.Node, check func([]survey.Report) error) error {
	var missing error
	for ctx.Err() == nil {
		// In this order, a node that crashes meanwhile is either asked or found to have crashed.
		awake := c.awake(nodes)
		if err := c.Crashed(); err != nil {
			return err
		}
		reports, err := survey.Ask(ctx, c.deployment.Dir, awake)
		if err != nil {
			return err
		}
		problem := check(reports)
		if problem == nil {
			return nil
		}
		// A survey that ctx cut short tells less than the one before it.
		if missing == nil || ctx.Err() == nil {
			missing = problem
		}
		sleep.For(ctx, pollInterval)
	}
	return errors.Join(ctx.Err(), missing)
}

func (c *Cluster) awake(nodes []config.Node) []config.Node {
	var awake []config.Node
	for _, node := range nodes {
		if p := c.running(node.Name); p != nil && !p.paused.Load() {
			awake = append(awake, node)
		}
	}
	return awake
}
