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

// Requests go to the leader if that is well, since a follower must pass a task on and hear of its end, and each
// of those can cross zones. But a request of its own costs its replica twenty times what a line of a stream
// does. So once modestLoad attempts are under way in a cell, its leader gets only the first modestRequests of
// those between two probes, and the rest are spread over the replicas.
const modestLoad, modestRequests = 1500, 50

// spreadFor is how long everything is spread after a sign of overload. A replica spends only so much on refusals,
// and then reads more slowly. What the leader alone could not refuse at once would wait here, and prolong the overload.
const spreadFor = time.Second

type cell struct {
	replicas           []*replica
	turn               atomic.Uint32
	connected          sync.Once
	budget, laneBudget budget
	polls              *polls
	// doubting is set while the other cells are asked whether this one's tenants have left, and doubts counts those questions.
	doubting atomic.Bool
	doubts   int
	flights  flights
	// used says that a flight began since the last probe, and requests counts those that were not lines.
	requests     atomic.Int64
	used         atomic.Bool
	overloadedAt atomic.Pointer[time.Time]
}

type replica struct {
	// address is the first that the client knew it by. See at.
	address   string
	movedTo   atomic.Pointer[string]
	cell      *cell
	links     []*link
	standing  atomic.Pointer[standing]
	refusedAt atomic.Pointer[time.Time]
}

func newCell() *cell {
	c := &cell{polls: newPolls()}
	c.turn.Store(rand.Uint32()) // or short-lived clients would all pick the same replica
	return c
}

func (c *cell) add(address string, connections int) *replica {
	r := &replica{address: address, cell: c}
	r.standing.Store(new(standing))
	for range connections {
		r.links = append(r.links, newLink())
	}
	c.replicas = append(c.replicas, r)
	return r
}

func (c *cell) noteUse() {
	if !c.used.Load() {
		c.used.Store(true)
	}
}

// pick returns the first of the choices that is connected. If there is none, the error says
// why one is not connected, and is nil if there were no choices.
func (c *cell) pick(tried []*replica, worst rank, forLine bool) (_ *replica, via *conn, err error) {
	if forLine && worst >= well && !c.overloadedWithin(spreadFor) {
		if leader, via := c.streamingLeader(); leader != nil && !slices.Contains(tried, leader) {
			return leader, via, nil
		}
	}
	for _, r := range c.choices(tried, worst, make([]*replica, 0, 8)) {
		if via, err = r.open(); err == nil {
			return r, via, nil
		}
	}
	return nil, nil, err
}

// streamingLeader returns nil unless the leader is well, and has a stream that is open and has room.
func (c *cell) streamingLeader() (*replica, *conn) {
	for _, r := range c.replicas {
		if !r.leads() || r.rank() != well {
			continue
		}
		for _, link := range r.links {
			if via, _ := link.current(); via != nil && via.takesLines() {
				return r, via
			}
		}
	}
	return nil, nil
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
			if first < 0 || c.sparesLeader() {
				first = int(turn % uint(len(equals)))
			}
			equals[0], equals[first] = equals[first], equals[0]
		}
	}
	return to
}

func (c *cell) sparesLeader() bool {
	return c.flights.count.Load() >= modestLoad && c.requests.Load() >= modestRequests || c.overloadedWithin(spreadFor)
}

// open returns the first connection that has room. The more requests share one, the more share
// each write, and the probes then find what the requests do.
func (r *replica) open() (conn *conn, err error) {
	for _, link := range r.links {
		if conn, err = link.open(); err == nil {
			return conn, nil
		}
	}
	return nil, fmt.Errorf("no connection to %s: %w", r.at(), err)
}

func (r *replica) leads() bool { return r.standing.Load().leads }

func (r *replica) deserted() bool { return r.standing.Load().deserted }

func (r *replica) shun() { r.refusedAt.Store(new(time.Now())) }

func (r *replica) rank() rank {
	probed := r.standing.Load().rank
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
