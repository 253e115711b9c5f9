package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"unidose/internal/console"
	"unidose/internal/metrics"
	"unidose/internal/replica"
	"unidose/internal/replicad"
	"unidose/internal/tracing"
)

// observedNode is the replica as every front door gets it, so that none can forget
// to count or trace an order.
type observedNode struct {
	*replicad.Node
	answers *metrics.Answers
	tracer  *tracing.Tracer
}

func (n observedNode) Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer {
	if request.Command.GetAdmit() == nil {
		return n.Node.Do(ctx, request, wait)
	}
	started := time.Now()
	answer := n.Node.Do(ctx, request, wait)
	n.answers.Count(answer, time.Since(started))
	n.tracer.Order(ctx, answer, started)
	return answer
}

// withOperation puts the routes of those who operate a cell beside its clients'.
// It is no ServeMux, because that would redirect paths that the API must refuse.
func withOperation(clients, monitor, page http.Handler) http.Handler {
	monitored := metrics.Paths()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case strings.HasPrefix(path, console.Path) || path == strings.TrimSuffix(console.Path, "/"):
			page.ServeHTTP(w, r)
		case slices.Contains(monitored, path):
			monitor.ServeHTTP(w, r)
		default:
			clients.ServeHTTP(w, r)
		}
	})
}
