package shimd

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/node/metrics"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// Nobody authenticates at the monitor, so all who come are strangers.
var monitorLimits = gate.Limits{Strangers: 512, StrangerBytes: 8 << 20, Grace: 100 * time.Millisecond, Patience: 2 * time.Minute}

// serveMonitor serves metrics and health until the shim stops. A port that is
// taken is no reason to stop making calls, so it is only reported.
func (n *node) serveMonitor(member *config.Shim, identity *keys.Identity) {
	if member.Monitor == "" {
		return
	}
	listener, err := net.Listen("tcp", config.ListenAddress(member.Monitor))
	if err != nil {
		slog.Error("running without metrics or health checks", "error", err)
		return
	}
	a := n.deployment.App
	monitor := metrics.ForShim(a, n.system, member.Name, health.NewWatch(n.read), metrics.ForKeys(a, identity), metrics.ForStalls(a, n.loop.Stalls))
	server := &http.Server{
		Handler:     gate.Meter(monitor),
		ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: 8 << 10, ConnContext: gate.WithConn,
	}
	context.AfterFunc(n.ctx, func() { server.Close() })
	go server.Serve(gate.Guard(listener, monitorLimits))
}

func (n *node) read() *metrics.Shim {
	reading := &metrics.Shim{Dissents: map[string]uint64{}, BadReplies: n.complaints.count.Load()}
	if !n.loop.Call(func() {
		reading.Status, reading.Forwarded = n.core.Status(), n.forwarded
		for _, cell := range n.cells {
			for _, member := range cell.Replicas {
				reading.Dissents[member.Name] = n.dissents[member.Name]
			}
		}
	}) {
		return nil
	}
	return reading
}
