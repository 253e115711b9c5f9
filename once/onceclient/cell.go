package onceclient

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/once/onceclient/h2"
)

// shunFor is how long a replica that refused one request is the last choice for
// all others. It outlasts the moment between the first and the last of a silent
// replica's connections closing.
const shunFor = 250 * time.Millisecond

type cell struct {
	replicas  []*replica
	turn      atomic.Uint32
	connected sync.Once
	appeals   appeals
}

type replica struct {
	address   string
	cell      *cell
	links     []*link
	turn      atomic.Uint32
	refusedAt atomic.Pointer[time.Time]
}

func newCell() *cell {
	c := &cell{}
	c.turn.Store(rand.Uint32()) // or short-lived clients would all pick the same replica
	return c
}

func (c *cell) add(address string, connections int) *replica {
	r := &replica{address: address, cell: c}
	for range connections {
		r.links = append(r.links, newLink())
	}
	c.replicas = append(c.replicas, r)
	return r
}

// pick takes turns among the connected replicas that have not refused this
// request. If there is none, the error says why one is not connected, and is
// nil if they have all refused.
func (c *cell) pick(refused []*replica) (_ *replica, _ *h2.Conn, err error) {
	first := uint(c.turn.Add(1))
	for _, takeShunned := range [...]bool{false, true} {
		for i := range uint(len(c.replicas)) {
			r := c.replicas[(first+i)%uint(len(c.replicas))]
			if slices.Contains(refused, r) || (!takeShunned && r.shunned()) {
				continue
			}
			var conn *h2.Conn
			if conn, err = r.open(); err == nil {
				return r, conn, nil
			}
		}
	}
	return nil, nil, err
}

func (r *replica) open() (conn *h2.Conn, err error) {
	first := uint(r.turn.Add(1))
	for i := range uint(len(r.links)) {
		if conn, err = r.links[(first+i)%uint(len(r.links))].open(); err == nil {
			return conn, nil
		}
	}
	return nil, fmt.Errorf("no connection to %s: %w", r.address, err)
}

func (r *replica) shun() { r.refusedAt.Store(new(time.Now())) }

func (r *replica) shunned() bool {
	at := r.refusedAt.Load()
	return at != nil && time.Since(*at) < shunFor
}

func (r *replica) warm(ctx context.Context) {
	for _, link := range r.links {
		select {
		case <-link.tried:
		case <-ctx.Done():
		}
	}
}

func addressOf(text string) (string, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "https" || u.Hostname() == "" {
		return "", fmt.Errorf("client: %q is not https://HOST:PORT", text)
	}
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")), nil
}

func (c *Client) replicaAt(text string) (*replica, error) {
	address, err := addressOf(text)
	known := c.directory.Load().replicas[address]
	if err == nil && known == nil {
		err = fmt.Errorf("client: %s is not among this client's replicas", address)
	}
	return known, err
}
