package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"

	"larchfield.example/unidose/internal/front/api"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/node/metrics"
	"larchfield.example/unidose/internal/node/spared"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// runSpare gives its word to the cell's nodes, and takes nothing else from them.
func runSpare(ctx context.Context, post *spared.Post, company *keys.Company) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	peers, err := net.Listen("tcp", config.ListenAddress(post.Machine.Peer))
	if err != nil {
		return err
	}
	defer peers.Close()
	go post.Identity.Watch(ctx)
	go transport.Serve(ctx, peers, post.Identity, func(conn *transport.Conn) {
		if conn.Protocol == transport.Words {
			post.Tell(conn)
		}
	})
	clients, err := net.Listen("tcp", config.ListenAddress(post.Machine.API))
	if err != nil {
		return err
	}
	https := newHTTPS(spareRoutes(post, company), company.Serving(post.Identity))
	defer https.Close()
	served := make(chan error, 1)
	go func() { served <- https.ServeTLS(hangUpListener{gate.Guard(clients, httpsLimits)}, "", "") }()
	slog.Info("spare listening", "machine", post.Machine.Name, "api", post.Machine.URL(), "peer", post.Machine.Peer)

	select {
	case err = <-served:
	case <-post.Term.Done():
		err = spared.ErrNewPost
	case <-ctx.Done():
	}
	return err
}

func spareRoutes(post *spared.Post, company *keys.Company) http.Handler {
	a, nodes := post.Began.App, post.Began.Nodes("")
	node := nodes[slices.IndexFunc(nodes, func(node config.Node) bool { return node.Name == post.Machine.Name })]
	monitor := metrics.ForSpare(a, node.Cell, health.SpareName(node), node.Zone, health.NewWatch(post.Describe), metrics.ForDoors(a, post.Identity, company))
	door := api.ForSpare(node, post.Describe, post.Holdings)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains(metrics.Paths(), r.URL.Path) {
			monitor.ServeHTTP(w, r)
		} else {
			door.ServeHTTP(w, r)
		}
	})
}
