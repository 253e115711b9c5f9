// Package server runs one replica's process: the replica, and the front doors
// through which clients reach it.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/netutil"

	"unidose/internal/access"
	"unidose/internal/api"
	"unidose/internal/config"
	"unidose/internal/console"
	"unidose/internal/desk"
	"unidose/internal/fhir"
	"unidose/internal/keys"
	"unidose/internal/metrics"
	"unidose/internal/replicad"
	"unidose/internal/tracing"
	"unidose/internal/vitals"
)

const (
	// An HTTP/1.1 client needs a connection for each order that it waits on.
	maxConnections = 16384
	maxStreams     = 8192
	// maxDrain is how long a replica that is told to stop waits for its orders.
	maxDrain = 3 * time.Second
)

// Run runs the named replica until ctx ends or the replica fails. After an error
// the process must end.
func Run(ctx context.Context, deployment *config.Deployment, name string) error {
	cell, id, err := deployment.Replica(name)
	if err != nil {
		return err
	}
	member := cell.Replicas[id-1]
	identity, err := keys.Load(deployment.Dir, name)
	if err != nil {
		return err
	}
	keeper, err := access.Load(deployment.Dir, deployment.Issuers...)
	if err != nil {
		return err
	}
	go keeper.Watch(ctx)
	tracer, err := tracing.FromEnvironment(ctx, name)
	if err != nil {
		return err
	}
	defer tracer.Close()
	started, err := replicad.Start(deployment, name, identity)
	if err != nil {
		return err
	}
	node := observedNode{started, metrics.NewAnswers(), tracer}
	stopMLLP, err := serveMLLP(member.MLLP, deployment.Sites, desk.Desk{Replica: node}, keeper, identity.Serving())
	if err != nil {
		return errors.Join(err, node.Close())
	}
	defer stopMLLP()
	listener, err := net.Listen("tcp", config.ListenAddress(member.API))
	if err != nil {
		return errors.Join(err, node.Close())
	}

	handler := withFHIR(api.New(cell.Name, member, node, keeper), fhir.New(node, keeper))
	watch := vitals.WatchReplica(node, cell, deployment.Systems)
	monitor := metrics.ForReplica(cell.Name, name, member.Zone, watch, node.answers)
	page := console.New(desk.Desk{Replica: node}, watch, keeper)
	https := newHTTPS(withOperation(tracer.Continuing(handler), monitor, page), identity.Serving())
	defer https.Close()
	served := make(chan error, 1)
	go func() { served <- https.ServeTLS(netutil.LimitListener(listener, maxConnections), "", "") }()
	slog.Info("replica listening", "name", name, "api", member.URL(), "mllp", member.MLLP, "peer", member.Peer)

	select {
	case err = <-served:
	case <-node.Failed():
	case <-ctx.Done():
		node.Leave()
		draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxDrain)
		defer cancel()
		_ = https.Shutdown(draining) // Those still waiting will ask another replica.
	}
	return errors.Join(err, node.Close())
}

// withFHIR puts the FHIR door beside the JSON one.
func withFHIR(jsonDoor, fhirDoor http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, fhir.Path) {
			fhirDoor.ServeHTTP(w, r)
		} else {
			jsonDoor.ServeHTTP(w, r)
		}
	})
}

func newHTTPS(handler http.Handler, tlsConfig *tls.Config) *http.Server {
	return &http.Server{
		Handler: handler, TLSConfig: tlsConfig,
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute, MaxHeaderBytes: 32 << 10,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams, SendPingTimeout: 30 * time.Second, WriteByteTimeout: 30 * time.Second},
		// Anyone who can reach the port could otherwise fill the log with bad handshakes.
		ErrorLog: log.New(io.Discard, "", 0),
	}
}
