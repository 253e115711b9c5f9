package bench

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	statusInterval = 50 * time.Millisecond
	// restartGap lets a restarted shim connect before its twin is stopped.
	restartGap = 1500 * time.Millisecond
)

func (r *run) nodes(keep func(config.Node) bool) []config.Node {
	return slices.DeleteFunc(r.cluster.Nodes(), func(n config.Node) bool { return !keep(n) })
}

func isReplica(n config.Node) bool { return n.Role == config.RoleReplica }

func isService(n config.Node) bool { return n.Role != config.RoleStandin }

func (r *run) leader(ctx context.Context) (config.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	name, err := r.cluster.Leader(ctx, r.deployment.Cells[0].Name)
	if err != nil {
		return config.Node{}, err
	}
	return r.nodes(func(n config.Node) bool { return n.Name == name })[0], nil
}

func (r *run) follower(ctx context.Context) (config.Node, error) {
	leader, err := r.leader(ctx)
	return r.nodes(func(n config.Node) bool { return isReplica(n) && n.Name != leader.Name })[0], err
}

func (r *run) zoneOf(replica config.Node) []config.Node {
	return r.nodes(func(n config.Node) bool { return n.Zone == replica.Zone })
}

// strikeLeader measures a run in which fault strikes a third of the way in.
func (r *run) strikeLeader(ctx context.Context, fault func(context.Context, config.Node) error) error {
	return r.measure(ctx, func(ctx context.Context) error {
		if err := sleep.OrCause(ctx, r.Duration/3); err != nil {
			return err
		}
		leader, err := r.leader(ctx)
		if err != nil {
			return err
		}
		r.logf("striking the leader, %s in zone %s", leader.Name, leader.Zone)
		return fault(ctx, leader)
	})
}

func (r *run) killLeader(ctx context.Context) error {
	return r.strikeLeader(ctx, func(_ context.Context, leader config.Node) error { return r.cluster.Kill(leader.Name) })
}

func (r *run) freezeLeader(ctx context.Context) error {
	return r.strikeLeader(ctx, func(ctx context.Context, leader config.Node) error {
		return errors.Join(r.cluster.Pause(leader.Name), sleep.OrCause(ctx, r.Duration/3), r.cluster.Resume(leader.Name))
	})
}

func (r *run) killZone(ctx context.Context) error {
	leader, err := r.leader(ctx)
	if err != nil {
		return err
	}
	// Only one zone has a single replica, so any other leader will do.
	if len(r.zoneOf(leader)) < 2 {
		if err := r.cluster.Stop(leader.Name); err != nil {
			return err
		}
		if err := errors.Join(r.waitServing(ctx), r.cluster.Start(leader.Name), r.waitServing(ctx)); err != nil {
			return err
		}
	}
	return r.strikeLeader(ctx, func(_ context.Context, leader config.Node) error {
		zone := r.zoneOf(leader)
		if len(zone) < 2 {
			return errors.New("the lead moved to the zone with one replica before the fault")
		}
		return together(zone, r.cluster.Kill)
	})
}

func (r *run) restartEach(ctx context.Context) error {
	watching, stop := context.WithCancel(ctx)
	most := make(chan int)
	go func() { most <- r.mostInDoubt(watching) }()
	err := r.measure(ctx, func(ctx context.Context) error {
		for _, node := range r.nodes(isService) {
			if err := errors.Join(sleep.OrCause(ctx, restartGap), r.restart(ctx, node)); err != nil {
				return err
			}
		}
		return sleep.OrCause(ctx, restartGap)
	})
	stop()
	r.figures = append(r.figures, atMost("orders in doubt", <-most, 0))
	return err
}

func (r *run) restart(ctx context.Context, node config.Node) error {
	r.logf("restarting %s", node.Name)
	if err := r.cluster.Stop(node.Name); err != nil {
		return err
	}
	if err := r.cluster.Start(node.Name); err != nil || !isReplica(node) {
		return err
	}
	return r.waitBack(ctx, node, startLimit)
}

// waitBack waits until a replica has caught up and is trusted.
func (r *run) waitBack(ctx context.Context, replica config.Node, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		if status, err := r.watcher.Status(ctx, replica.URL); err == nil && status.Role != "recovering" {
			return nil
		}
		if err := errors.Join(sleep.OrCause(ctx, statusInterval), r.cluster.Crashed()); err != nil {
			return errors.Join(errors.New(replica.Name+" is not back"), err)
		}
	}
}

// watchTerms returns, once ctx has ended, each term that a replica was seen in, with its leader if one was seen.
func (r *run) watchTerms(ctx context.Context) map[uint64]string {
	leaders := map[uint64]string{}
	for sleep.OrCause(ctx, statusInterval) == nil {
		for _, replica := range r.nodes(isReplica) {
			var status struct {
				Role string
				Term uint64
			}
			if r.watcher.DoAt(ctx, replica.URL, http.MethodGet, "/v1/status", nil, &status) != nil {
				continue
			}
			if _, seen := leaders[status.Term]; !seen {
				leaders[status.Term] = ""
			}
			if status.Role == "leader" {
				leaders[status.Term] = replica.Name
			}
		}
	}
	return leaders
}

// inDoubt is the most orders in doubt that a replica admits to.
func (r *run) inDoubt(ctx context.Context) (most int) {
	for _, replica := range r.nodes(isReplica) {
		if status, err := r.watcher.Status(ctx, replica.URL); err == nil {
			most = max(most, status.InDoubt)
		}
	}
	return most
}

// mostInDoubt watches until ctx ends.
func (r *run) mostInDoubt(ctx context.Context) (most int) {
	for sleep.OrCause(ctx, statusInterval) == nil {
		most = max(most, r.inDoubt(ctx))
	}
	return most
}
