// Package server runs one replica's process: the replica, and the front doors
// through which clients reach it.
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/metrics"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/node/spared"
	"larchfield.example/unidose/internal/node/tracing"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/openfiles"
)

// maxDrain is how long a replica that is told to stop waits for its tasks.
const maxDrain = 3 * time.Second

// otherFiles is for the strangers at every port, the members at the other ports, and the store.
const otherFiles = 10_000

// Run runs the named machine, as a replica if it holds a name and otherwise as a spare, until ctx ends or it
// fails. After an error the process must end. After spared.ErrNewPost it must start again.
func Run(ctx context.Context, deployment *config.Deployment, machine string) error {
	post, err := spared.Open(deployment, machine)
	if err != nil {
		return err
	}
	defer post.Close()
	company, err := keys.LoadCompany(func() (cert, key string) { return post.Deployment().Doors.Files() })
	if err != nil {
		return err
	}
	following, stop := context.WithCancel(ctx)
	defer stop()
	go company.Watch(following)
	if post.Name == "" {
		return runSpare(ctx, post, company)
	}
	return runReplica(ctx, post, company)
}

func runReplica(ctx context.Context, post *spared.Post, company *keys.Company) error {
	deployment, name, identity := post.Began, post.Name, post.Identity
	cell, id, err := deployment.Replica(name)
	if err != nil {
		return err
	}
	member := cell.Replicas[id-1]
	starting, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(post.Term, func() { cancel(spared.ErrNewPost) })()
	keeper, err := access.Load(deployment.App, deployment.Dir, deployment.Issuers...)
	if err != nil {
		return err
	}
	tracer, err := tracing.FromEnvironment(ctx, deployment.App, name)
	if err != nil {
		return err
	}
	defer tracer.Close()
	if err := replicad.Upgrade(starting, deployment, name, identity); ctx.Err() != nil {
		return nil
	} else if err != nil && post.Linger(ctx) {
		return errors.Join(err, spared.ErrNewPost)
	} else if err != nil {
		return err
	}
	started, err := replicad.Start(starting, post)
	if err != nil && errors.Is(err, context.Cause(ctx)) {
		return nil
	} else if err != nil && post.Linger(ctx) {
		return errors.Join(err, spared.ErrNewPost)
	} else if err != nil {
		return err
	}
	keeper.Follow(started)
	go keeper.Watch(ctx)
	node := observedNode{started, metrics.NewAnswers(deployment.App), tracer, trail.NewRecorder(name, started), ctx.Done()}
	// The doors and the trail outlast ctx, while the replica drains.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go node.trail.Run(running)
	doors, err := host.New(deployment, member, node, keeper)
	if err == nil {
		err = openTCPDoors(running, doors, company.Serving(identity))
	}
	if err != nil {
		return errors.Join(err, node.Close())
	}
	node.trail.CountFailuresAt(doors.Names())
	listener, err := net.Listen("tcp", config.ListenAddress(member.API))
	if err != nil {
		return errors.Join(err, node.Close())
	}

	https := newHTTPS(routes(deployment, cell, node, doors, company), company.Serving(identity))
	defer https.Close()
	served := make(chan error, 1)
	gated := guard(running, listener, httpsLimits, keeper)
	gated.LendToWaiters(openfiles.Limit() - otherFiles)
	go func() { served <- https.ServeTLS(hangUpListener{gated}, "", "") }()
	slog.Info("replica listening", "name", name, "api", member.URL(), "peer", member.Peer)

	select {
	case err = <-served:
	case <-node.Failed():
	case <-post.Term.Done():
		err = spared.ErrNewPost
	case <-ctx.Done():
		flushing, cancel := context.WithTimeout(running, time.Second)
		defer cancel()
		node.trail.Close(flushing)
		node.Leave()
		draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxDrain)
		defer cancel()
		_ = https.Shutdown(draining) // Those still waiting will ask another replica.
		node.Stop()
	}
	return errors.Join(err, node.Close())
}

// guard puts a gate before a door. A token that ends loses its connections there.
func guard(ctx context.Context, listener net.Listener, limits gate.Limits, keeper *access.Keeper) *gate.Listener {
	gated := gate.Guard(listener, limits)
	go gated.Expel(ctx, keeper.Ended)
	return gated
}
