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
)

// shunFor is how long a replica that refused one request is the last choice for
// all others. It outlasts the moment between the first and the last of a silent
// replica's connections closing.
const shunFor = 250 * time.Millisecond

// While fewer than modestLoad requests wait in a cell, they go to its leader if that is well.
// A follower must pass a task on and hear of its end, and each of those can cross zones.
// Beyond it, the leader's processor is the scarcer thing.
const modestLoad = 1500

type cell struct {
	replicas           []*replica
	turn               atomic.Uint32
	connected          sync.Once
	budget, laneBudget budget
	polls              *polls
	// doubting is set while the other cells are asked whether this one's tenants have left, and doubts counts those questions.
	doubting atomic.Bool
	doubts   int
	// waiting counts the requests under way, and used says that one began since the last probe.
	waiting      atomic.Int64
	used         atomic.Bool
	overloadedAt atomic.Pointer[time.Time]
}

type replica struct {
	address   string
	cell      *cell
	links     []*link
	verdict   atomic.Pointer[verdict]
	refusedAt atomic.Pointer[time.Time]
}

func newCell() *cell {
	c := &cell{polls: newPolls()}
	c.turn.Store(rand.Uint32()) // or short-lived clients would all pick the same replica
	return c
}

func (c *cell) add(address string, connections int) *replica {
	r := &replica{address: address, cell: c}
	r.verdict.Store(&verdict{alarm: make(chan struct{})})
	for range connections {
		r.links = append(r.links, newLink())
	}
	c.replicas = append(c.replicas, r)
	return r
}

func (c *cell) beginWait() {
	c.used.Store(true)
	c.waiting.Add(1)
}

func (c *cell) endWait() { c.waiting.Add(-1) }

// newLanding has room for a flight to each replica.
func (c *cell) newLanding() chan *flight { return make(chan *flight, len(c.replicas)) }

// pick returns the first of the choices that is connected. If there is none, the error says
// why one is not connected, and is nil if there were no choices.
func (c *cell) pick(tried []*replica, worst rank) (_ *replica, via *conn, err error) {
	for _, r := range c.choices(tried, worst, make([]*replica, 0, 8)) {
		if via, err = r.open(); err == nil {
			return r, via, nil
		}
	}
	return nil, nil, err
}

// choices appends the replicas that have not been tried and are ranked no lower than worst.
// The best come first, and equals take turns.
func (c *cell) choices(tried []*replica, worst rank, to []*replica) []*replica {
	turn := uint(c.turn.Add(1))
	// Each is ranked once, or one that got better meanwhile might be passed over at every rank.
	ranks := make([]rank, 0, 8)
	for _, r := range c.replicas {
		ranks = append(ranks, r.rank())
	}
	for wanted := well; wanted <= worst; wanted++ {
		before := len(to)
		for i, r := range c.replicas {
			if ranks[i] == wanted && !slices.Contains(tried, r) {
				to = append(to, r)
			}
		}
		if equals := to[before:]; len(equals) > 0 {
			first := slices.IndexFunc(equals, (*replica).leads)
			if first < 0 || c.waiting.Load() >= modestLoad {
				first = int(turn % uint(len(equals)))
			}
			equals[0], equals[first] = equals[first], equals[0]
		}
	}
	return to
}

// open returns the first connection that has room. The more requests share one, the more share
// each write, and the probes then find what the requests do.
func (r *replica) open() (conn *conn, err error) {
	for _, link := range r.links {
		if conn, err = link.open(); err == nil {
			return conn, nil
		}
	}
	return nil, fmt.Errorf("no connection to %s: %w", r.address, err)
}

func (r *replica) leads() bool { return r.verdict.Load().leads }

func (r *replica) shun() { r.refusedAt.Store(new(time.Now())) }

func (r *replica) rank() rank {
	probed := r.verdict.Load().rank
	if at := r.refusedAt.Load(); at != nil && time.Since(*at) < shunFor {
		return max(probed, shunned)
	}
	return probed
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
