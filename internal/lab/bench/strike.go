package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

// defaultCalm gives about 12,000 orders at the peak to compare a fault with.
const defaultCalm = 5 * time.Second

// A fault is what a row does to a cell that has been calm. It lasts for the run's duration.
type fault struct {
	// aim picks its targets, just before it strikes.
	aim aim
	// inflict undoes the fault and returns once ctx has ended.
	inflict func(r *run, ctx context.Context, targets []config.Node) error
	// calm is how long the traffic is measured before it, and after how long it goes on afterwards.
	calm, after time.Duration
}

type aim func(*run, context.Context) ([]config.Node, error)

// A strike is what a fault hit, and when.
type strike struct {
	targets []config.Node
	// The measured traffic ran from began to ended, and the fault from struck to healed.
	began, struck, healed, ended time.Time
}

func (s *strike) String() string {
	if len(s.targets) > 3 {
		return fmt.Sprint(len(s.targets), " nodes")
	}
	var names []string
	for _, n := range s.targets {
		names = append(names, strings.TrimSuffix(n.Name+"/"+n.Zone, "/"))
	}
	return strings.Join(names, ",")
}

// suffer is the script of a row that has a fault.
func (r *run) suffer(ctx context.Context) error {
	return r.measure(ctx, func(ctx context.Context) (err error) {
		s := &r.strike
		s.began = time.Now()
		if err := sleep.OrCause(ctx, cmp.Or(r.fault.calm, defaultCalm)); err != nil {
			return err
		}
		if s.targets, err = r.fault.aim(r, ctx); err != nil {
			return err
		}
		r.logf("striking %v", s)
		lasting, cancel := context.WithTimeout(ctx, r.Duration)
		defer cancel()
		s.struck = time.Now()
		if err := r.fault.inflict(r, lasting, s.targets); err != nil {
			return err
		}
		s.healed = time.Now()
		r.logf("healed")
		err = errors.Join(r.awaitBills(ctx), sleep.OrCause(ctx, r.fault.after))
		s.ended = time.Now()
		return err
	})
}

func theLeader(r *run, ctx context.Context) ([]config.Node, error) {
	leader, err := r.leader(ctx)
	return []config.Node{leader}, err
}

// aFollower is the one beside the clients and shims unless that one leads, since they may prefer it.
func aFollower(r *run, ctx context.Context) ([]config.Node, error) {
	leader, err := r.leader(ctx)
	followers := r.nodes(func(n config.Node) bool { return isReplica(n) && n.Name != leader.Name })
	i := max(0, slices.IndexFunc(followers, func(n config.Node) bool { return n.Zone == homeZone }))
	return followers[i : i+1], err
}

func every(keep func(config.Node) bool) aim {
	return func(r *run, _ context.Context) ([]config.Node, error) {
		if nodes := r.nodes(keep); len(nodes) > 0 {
			return nodes, nil
		}
		return nil, errors.New("the fault has no target")
	}
}

func named(names ...string) aim {
	return every(func(n config.Node) bool { return slices.Contains(names, n.Name) })
}

// freeze stops a node with its connections open.
func (r *run) freeze(ctx context.Context, targets []config.Node) error {
	err := r.cluster.Pause(targets[0].Name)
	<-ctx.Done()
	return errors.Join(err, r.cluster.Resume(targets[0].Name))
}

func (r *run) kill(ctx context.Context, targets []config.Node) error {
	err := together(targets, r.cluster.Kill)
	<-ctx.Done()
	return errors.Join(err, together(targets, r.cluster.Start))
}

func together(nodes []config.Node, act func(name string) error) error {
	var acting errgroup.Group
	for _, node := range nodes {
		acting.Go(func() error { return act(node.Name) })
	}
	return acting.Wait()
}

// withStandbyIdle restarts the cabinet's second shim before the fault, which leaves the work to the first.
func (r *run) withStandbyIdle(ctx context.Context) error {
	const standby = "shim-cabinet-2"
	if err := errors.Join(r.cluster.Stop(standby), sleep.OrCause(ctx, restartGap), r.cluster.Start(standby)); err != nil {
		return fmt.Errorf("restarting the standby: %w", err)
	}
	return r.suffer(ctx)
}
