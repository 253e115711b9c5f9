package load

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/openfiles"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// A replica is asked for /readyz this long after its last answer, and has as long to give the next.
	checkInterval = 500 * time.Millisecond
	// maxConnections keeps net/http from dialling once for each request that finds its connection full.
	maxConnections = 16
	// otherFiles are left to the rest of the driver, over HTTP/1.1.
	otherFiles  = 500
	dialsAtOnce = 32
	// requestTimeout outlasts the 10 s for which a replica holds a request.
	requestTimeout = 15 * time.Second
)

// A Balancer is a client that knows nothing of ours, behind an ordinary load balancer. It
// sends plain HTTP requests in turn to the replicas whose /readyz last said 200.
type Balancer struct {
	web      *http.Client
	token    string
	backends []*backend
	turn     atomic.Uint64

	stop     context.CancelFunc
	checkers sync.WaitGroup
}

type backend struct {
	url   string
	ready atomic.Bool
}

// NewBalancer returns one for the deployment's first cell. The caller must Close it.
// Unless pool is 0 it speaks HTTP/1.1, and begins with that many connections, as one that has been running would.
func NewBalancer(ctx context.Context, deployment *config.Deployment, pool int) (*Balancer, error) {
	token, trust, err := credentials(deployment)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: trust, ForceAttemptHTTP2: true, MaxConnsPerHost: maxConnections}
	most := (openfiles.Limit() - otherFiles) / config.CellSize
	if pool > 0 {
		transport = &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: most, MaxConnsPerHost: most}
	}
	b := newBalancer(&http.Client{Transport: transport, Timeout: requestTimeout}, token, deployment.Cells[0].MachineURLs())
	if err := b.open(ctx, min(pool/config.CellSize, most-1)); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// open makes that many connections to each replica, and shows the token on each. One is busy until its answer has been read.
func (b *Balancer) open(ctx context.Context, each int) error {
	var dialling errgroup.Group
	dialling.SetLimit(dialsAtOnce)
	answers, patient := make([]*http.Response, each*len(b.backends)), http.Client{Transport: b.web.Transport}
	for i := range answers {
		dialling.Go(func() error {
			request, err := b.newRequest(ctx, http.MethodGet, b.backends[i%len(b.backends)].url+"/v1/status", nil)
			if err == nil {
				answers[i], err = patient.Do(request)
			}
			return err
		})
	}
	err := dialling.Wait()
	for _, answer := range answers {
		if answer != nil {
			_, _ = io.Copy(io.Discard, answer.Body) // A connection that has failed is dialled again.
			answer.Body.Close()
		}
	}
	return err
}

func (b *Balancer) newRequest(ctx context.Context, method, url string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err == nil {
		request.Header = http.Header{"Authorization": {"Bearer " + b.token}, "Content-Type": {"application/json"}}
	}
	return request, err
}

func newBalancer(web *http.Client, token string, urls []string) *Balancer {
	ctx, stop := context.WithCancel(context.Background())
	b := &Balancer{web: web, token: token, stop: stop}
	for _, url := range urls {
		replica := &backend{url: url}
		b.backends = append(b.backends, replica)
		b.check(ctx, replica)
		b.checkers.Go(func() {
			for sleep.For(ctx, checkInterval) {
				b.check(ctx, replica)
			}
		})
	}
	return b
}

// Close ends its checks and connections.
func (b *Balancer) Close() {
	b.stop()
	b.checkers.Wait()
	b.web.CloseIdleConnections()
}

func (b *Balancer) check(ctx context.Context, replica *backend) {
	ctx, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	answer, _ := b.send(ctx, http.MethodGet, replica.url+"/readyz", nil)
	replica.ready.Store(answer.HTTP == http.StatusOK)
}

// next falls back on any replica if none is ready, as most balancers do.
func (b *Balancer) next() *backend {
	var ready []*backend
	for _, replica := range b.backends {
		if replica.ready.Load() {
			ready = append(ready, replica)
		}
	}
	if len(ready) == 0 {
		ready = b.backends
	}
	return ready[b.turn.Add(1)%uint64(len(ready))]
}

// Send implements Door.
func (b *Balancer) Send(ctx context.Context, o client.Order) (client.Attempt, time.Duration) {
	body, _ := json.Marshal(map[string]any{ // These can't fail.
		"patient": o.Patient, "cabinet": o.Cabinet, "drug": o.Drug, "quantity": o.Quantity, "ordered_at": o.OrderedAt,
	})
	return b.send(ctx, http.MethodPut, b.next().url+"/v1/hospitals/"+o.Hospital+"/orders/"+o.OrderID, body)
}

// send gives an attempt with no status if no whole answer came.
func (b *Balancer) send(ctx context.Context, method, url string, body []byte) (attempt client.Attempt, pause time.Duration) {
	attempt.Start, pause = time.Now(), rivalPause
	defer func() { attempt.End = time.Now() }()
	request, err := b.newRequest(ctx, method, url, body)
	if err != nil {
		return attempt, pause
	}
	response, err := b.web.Do(request)
	if err != nil {
		return attempt, pause
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil {
		attempt.HTTP, attempt.Body = response.StatusCode, body
	}
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		pause = time.Duration(seconds) * time.Second
	}
	return attempt, pause
}
