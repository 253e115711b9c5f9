// Package survey asks a deployment's replicas how they are.
package survey

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/once/onceclient"
)

// timeout is how long a replica has to accept a connection and answer.
const timeout = 2 * time.Second

// Report is what one replica said, or why it said nothing.
type Report struct {
	Node   config.Node
	Status onceclient.Status
	// Body is the answer as it came, with any fields that Status lacks.
	Body json.RawMessage
	Err  error
	// Holds is the name that the machine holds, by the latest that any of its cell said. It is empty for a spare.
	Holds string
	// Spares is nil unless it answered, and its cell has spares.
	Spares *health.Spares
}

// Ask asks those of the nodes that hold a name for their status, once and side by side, and
// returns their reports in the same order. dir holds the deployment's authority
// and token.
func Ask(ctx context.Context, dir string, nodes []config.Node) ([]Report, error) {
	token, err := access.Token(dir)
	if err != nil {
		return nil, err
	}
	return AskAs(ctx, dir, token, nodes)
}

// AskAs is Ask with another token.
func AskAs(ctx context.Context, dir, token string, nodes []config.Node) ([]Report, error) {
	reports, err := AskMachines(ctx, dir, token, nodes)
	return Holders(reports), err
}

// AskMachines is AskAs, with the spares' reports too.
func AskMachines(ctx context.Context, dir, token string, nodes []config.Node) ([]Report, error) {
	trust, err := keys.Trusting(dir)
	if err != nil {
		return nil, err
	}
	options := onceclient.Options{Token: token, TLS: trust, Connections: 1, Silence: timeout}
	return askEach(ctx, nodes, func(ctx context.Context, r *Report) error { return r.fill(ctx, options) }), nil
}

// AskThrough is Ask with a client that the caller has.
func AskThrough(ctx context.Context, c *onceclient.Client, nodes []config.Node) []Report {
	return Holders(askEach(ctx, nodes, func(ctx context.Context, r *Report) error { return r.fillThrough(ctx, c) }))
}

func askEach(ctx context.Context, nodes []config.Node, fill func(context.Context, *Report) error) (reports []Report) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, node := range nodes {
		if node.Role == config.RoleReplica || node.Role == config.RoleSpare {
			reports = append(reports, Report{Node: node})
		}
	}
	var asking sync.WaitGroup
	for i := range reports {
		asking.Go(func() { reports[i].Err = fill(ctx, &reports[i]) })
	}
	asking.Wait()
	findNames(reports)
	return reports
}

// fill uses a client of its own, so that a frozen replica delays no other.
func (r *Report) fill(ctx context.Context, options onceclient.Options) error {
	options.Cells = [][]string{{r.Node.URL}}
	c, err := onceclient.New(options)
	if err != nil {
		return err
	}
	defer c.Close()
	c.Warm(ctx)
	return r.fillThrough(ctx, c)
}

func (r *Report) fillThrough(ctx context.Context, c *onceclient.Client) error {
	if err := c.DoAt(ctx, r.Node.URL, http.MethodGet, "/v1/status", nil, &r.Body); err != nil {
		return err
	}
	var spares health.Spares
	if json.Unmarshal(r.Body, &spares) == nil && spares.Holders != nil {
		r.Spares = &spares
	}
	return json.Unmarshal(r.Body, &r.Status)
}

var errNoLeader = errors.New("no leader")

// Leader returns the node of the one replica that claims to lead the cell. Two
// claims are an error too: one is stale, and a status does not say which.
func Leader(reports []Report, cell string) (string, error) {
	var claims []string
	for _, r := range reports {
		if r.Node.Cell == cell && r.Status.Role == "leader" {
			claims = append(claims, r.Node.Name)
		}
	}
	switch len(claims) {
	case 0:
		return "", fmt.Errorf("cell %s has %w", cell, errNoLeader)
	case 1:
		return claims[0], nil
	}
	return "", fmt.Errorf("%v all claim to lead cell %s", claims, cell)
}

// IsFenced reports whether any of the replicas says that its cell is.
func IsFenced(reports []Report) bool {
	return slices.ContainsFunc(reports, func(r Report) bool { return r.Status.Fence != nil })
}

// Ready returns an error unless the replica answered and is not recovering.
func (r Report) Ready() error {
	if r.Err != nil {
		return fmt.Errorf("%s: %w", r.Node.Name, r.Err)
	}
	if r.Status.Role == "recovering" {
		return fmt.Errorf("%s is recovering", r.Node.Name)
	}
	return nil
}
