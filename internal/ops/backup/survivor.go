package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/reach"
)

// A host's empty folders don't show that its cell is lost, since the other hosts may have theirs. A restored disk
// is of another history than those, so it would fence a cell that had lost nothing.

// ErrAlive refuses to restore some replicas of a cell beside others that have lost nothing.
var ErrAlive = errors.New("it still runs")

// ErrOutOfReach refuses to guess which of several cells is lost.
var ErrOutOfReach = errors.New("most of its hosts are out of reach, so it may still run")

// survivorOf names a replica that runs on a current disk and is not fenced, or returns "" if none says so.
// It goes by their metrics, since a host has no token. unreached counts the hosts that did not even refuse.
func survivorOf(ctx context.Context, d *config.Deployment, cell *config.Cell) (survivor string, unreached int, err error) {
	trust, err := keys.Trusting(d.Dir)
	if err != nil {
		return "", 0, err
	}
	client := &http.Client{Transport: &http.Transport{DialContext: reach.Dial, TLSClientConfig: trust, DisableKeepAlives: true}, Timeout: silence}
	survivors := make([]string, len(cell.Machines()))
	var silent atomic.Int32
	var asking sync.WaitGroup
	for i, member := range cell.Machines() {
		asking.Go(func() {
			metrics, err := metricsOf(ctx, client, member)
			if isSilence(err) {
				silent.Add(1)
			}
			if hasGauge(metrics, "replica_trusted", 1) && hasGauge(metrics, "cell_fenced", 0) {
				survivors[i] = member.Name
			}
		})
	}
	asking.Wait()
	return cmp.Or(survivors...), int(silent.Load()), ctx.Err()
}

func isSilence(err error) bool {
	return os.IsTimeout(err) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

func metricsOf(ctx context.Context, client *http.Client, member config.Replica) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.URL()+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	answer, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return io.ReadAll(answer.Body) // The lines that came before an error are true.
}

func hasGauge(metrics []byte, name string, value int) bool {
	return regexp.MustCompile(fmt.Sprintf(`(?m)^\w+_%s\{.*\} %d$`, name, value)).Match(metrics)
}
