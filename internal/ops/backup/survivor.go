package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"sync"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// A host's empty folders don't show that its cell is lost, since the other hosts may have theirs. A restored disk
// is of another history than those, so it would fence a cell that had lost nothing.

// ErrAlive refuses to restore some replicas of a cell beside others that have lost nothing.
var ErrAlive = errors.New("it still runs")

// survivorOf names a replica that runs on a current disk and is not fenced, or returns "" if none says so.
// It goes by their metrics, since a host has no token.
func survivorOf(ctx context.Context, d *config.Deployment, cell *config.Cell) (string, error) {
	trust, err := keys.Trusting(d.Dir)
	if err != nil {
		return "", err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}, Timeout: silence}
	survivors := make([]string, len(cell.Replicas))
	var asking sync.WaitGroup
	for i, member := range cell.Replicas {
		asking.Go(func() {
			metrics := metricsOf(ctx, client, member)
			if hasGauge(metrics, "replica_trusted", 1) && hasGauge(metrics, "cell_fenced", 0) {
				survivors[i] = member.Name
			}
		})
	}
	asking.Wait()
	return cmp.Or(survivors...), ctx.Err()
}

// metricsOf returns nothing for a replica that does not answer.
func metricsOf(ctx context.Context, client *http.Client, member config.Replica) []byte {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.URL()+"/metrics", nil)
	if err != nil {
		return nil
	}
	answer, err := client.Do(request)
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body) // The lines that came are true.
	return text
}

func hasGauge(metrics []byte, name string, value int) bool {
	return regexp.MustCompile(fmt.Sprintf(`(?m)^\w+_%s\{.*\} %d$`, name, value)).Match(metrics)
}
