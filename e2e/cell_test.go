package e2e

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/clustertest"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

var replicas = []string{"a1", "a2", "a3", "a4", "a5"}

// A cell is a running deployment of one cell, with all that its clients have seen.
type cell struct {
	*cluster.Cluster
	t          *testing.T
	deployment *config.Deployment
	caller     *caller

	// histories are the files of the loads, and attempts the test's own requests.
	histories []string
	mu        sync.Mutex
	attempts  []history.Attempt
}

// startCell returns a cell that is serving. Its timing is slack enough that a
// slow machine isn't taken for a fault, unless an edit says otherwise.
func startCell(t *testing.T, edits ...func(*config.Deployment)) *cell {
	t.Helper()
	return startShippedCell(t, append([]func(*config.Deployment){slackTiming}, edits...)...)
}

// startShippedCell leaves the timeouts as `init` writes them.
func startShippedCell(t *testing.T, edits ...func(*config.Deployment)) *cell {
	t.Helper()
	return startCellWithSpares(t, 0, edits...)
}

func startCellWithSpares(t *testing.T, spares int, edits ...func(*config.Deployment)) *cell {
	t.Helper()
	return startCellWith(t, cluster.Options{}, spares, edits...)
}

func startCellWith(t *testing.T, options cluster.Options, spares int, edits ...func(*config.Deployment)) *cell {
	t.Helper()
	options.Binary = takeTurn(t)
	d := clustertest.DeployWithSpares(t, spares, edits...)
	c := &cell{t: t, deployment: d}
	options.DirOf = c.folderOf
	c.Cluster = cluster.New(d, options)
	_, err := layout.WriteBundles(d)
	must(t, err)
	c.deliver(c.hosted()...)
	c.caller = c.newCaller(http2)
	t.Cleanup(c.shutDown)
	must(t, c.StartAll())
	if len(c.hosted()) > 0 {
		c.found()
	}
	c.awaitServing()
	return c
}

func slackTiming(d *config.Deployment) {
	d.Tasks.Deadline.Duration = patience
	d.Timing.Election.Duration, d.Timing.Silence.Duration, d.Timing.Call.Duration = time.Second, 5*time.Second, 20*time.Second
}

// shutDown fails the test if any process, at any time, panicked or raced.
func (c *cell) shutDown() {
	if err := c.Close(); err != nil {
		c.t.Error(err)
	}
	for _, node := range c.Nodes() {
		for _, sign := range []string{"panic:", "fatal error:", "DATA RACE", "was outvoted", "has diverged"} {
			if strings.Contains(c.log(node.Name), sign) {
				c.t.Errorf("the log of %s has %q", node.Name, sign)
			}
		}
	}
	for _, node := range c.Nodes() {
		if log := c.log(node.Name); c.t.Failed() {
			c.t.Logf("the log of %s ends:\n%s", node.Name, log[max(0, len(log)-4000):])
		}
	}
}

func (c *cell) log(name string) string {
	text, _ := os.ReadFile(c.LogFile(name)) // A node that never started has none.
	return string(text)
}

func (c *cell) awaitLogged(name, phrase string) {
	c.t.Helper()
	eventually(c.t, func() error {
		if !strings.Contains(c.log(name), phrase) {
			return fmt.Errorf("%s has not logged %q", name, phrase)
		}
		return nil
	})
}

func (c *cell) member(name string) config.Replica {
	_, machine, err := c.deployment.Machine(name)
	must(c.t, err)
	return machine
}

func (c *cell) context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	return ctx
}

// awaitServing waits until every replica that is running would take an order.
func (c *cell) awaitServing() {
	c.t.Helper()
	must(c.t, c.WaitServing(c.context()))
	for _, name := range replicas {
		if c.PID(name) != 0 {
			eventually(c.t, func() error { return c.caller.serving(name) })
		}
	}
}

// byRank returns the leader, and then the other replicas.
func (c *cell) byRank() []string {
	c.t.Helper()
	leader, err := c.Leader(c.context(), "a")
	must(c.t, err)
	return append([]string{leader}, without(replicas, leader)...)
}

func without(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
}

func (c *cell) kill(names ...string) {
	c.t.Helper()
	for _, name := range names {
		must(c.t, c.Kill(name))
	}
}

func (c *cell) restart(names ...string) {
	c.t.Helper()
	for _, name := range names {
		must(c.t, c.Start(name))
	}
}

func (c *cell) evidence() audit.Evidence {
	c.t.Helper()
	evidence, err := load.ReadEvidence(c.deployment, c.histories, nil)
	must(c.t, err)
	evidence.Attempts = append(evidence.Attempts, c.attempts...)
	return evidence
}

// audit demands that every promise was kept, that every order has ended, and that
// no node has crashed.
func (c *cell) audit() audit.Counts {
	c.t.Helper()
	report := audit.Check(c.evidence())
	if !report.OK() || report.Counts.Orders == 0 || report.Counts.Unfinished() > 0 {
		c.t.Fatalf("the audit:\n%v", report)
	}
	must(c.t, c.Crashed())
	return report.Counts
}

// auditAllAcknowledged also demands that no order failed or was refused.
func (c *cell) auditAllAcknowledged() {
	c.t.Helper()
	if counts := c.audit(); counts.Dispensed+counts.Rejected != counts.Orders {
		c.t.Fatalf("not every order was acknowledged: %+v", counts)
	}
}
