package reach

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// lookupWait is how long into a lookup a dial waits for it, before it goes by the last answer.
	lookupWait = 2 * resolversHeadStart
	// An address that lost a race is tried last for shunTime.
	shunTime = 30 * time.Second
)

// names has each host that was ever dialled. Those come from the operator's files, so they are few.
type names struct{ sync.Map }

func (all *names) of(host string) *name {
	known, found := all.Load(host)
	if !found {
		known, _ = all.LoadOrStore(host, &name{host: host, shunned: map[netip.Addr]time.Time{}})
	}
	return known.(*name)
}

// A name is looked up for every dial, so it is followed as soon as it is repointed. Its last answer serves only while none comes.
type name struct {
	host string

	mutex sync.Mutex
	// pending is nil unless a lookup is under way.
	pending *lookup
	last    []netip.Addr
	shunned map[netip.Addr]time.Time
}

// A lookup outlives its dials, so that a later one has its answer.
type lookup struct {
	began time.Time
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// addresses returns at least one, in the order in which to try them.
func (n *name) addresses(ctx context.Context, lookUp func(string) ([]netip.Addr, error)) ([]netip.Addr, error) {
	l := n.join(lookUp)
	late := time.After(time.Until(l.began.Add(lookupWait)))
	for {
		select {
		case <-l.done:
			if known := n.known(); len(known) > 0 {
				return known, nil
			}
			if l.err != nil {
				return nil, l.err
			}
			return nil, &net.DNSError{Err: "no such host", Name: n.host, IsNotFound: true}
		case <-late:
			if known := n.known(); len(known) > 0 {
				return known, nil
			}
		case <-ctx.Done():
			return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered yet", Name: n.host, IsTimeout: true}
		}
	}
}

func (n *name) join(lookUp func(string) ([]netip.Addr, error)) *lookup {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.pending == nil {
		n.pending = &lookup{began: time.Now(), done: make(chan struct{})}
		go func() { n.finish(lookUp(n.host)) }()
	}
	return n.pending
}

// finish forgets the addresses of a name that is said not to exist.
func (n *name) finish(found []netip.Addr, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if failure, is := errors.AsType[*net.DNSError](err); err == nil || is && failure.IsNotFound {
		n.last = found
	}
	n.pending.err = err
	close(n.pending.done)
	n.pending = nil
}

func (n *name) known() []netip.Addr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	maps.DeleteFunc(n.shunned, func(_ netip.Addr, since time.Time) bool { return time.Since(since) > shunTime })
	known := interleaved(n.last)
	slices.SortStableFunc(known, func(a, b netip.Addr) int { return n.shunned[a].Compare(n.shunned[b]) })
	return known
}

// interleaved alternates IPv6 and IPv4, as RFC 8305 says to, since a route that drops packets silences a whole family.
func interleaved(addresses []netip.Addr) []netip.Addr {
	turns, counts := map[netip.Addr]int{}, map[bool]int{}
	for _, address := range addresses {
		is4 := address.Unmap().Is4()
		turns[address], counts[is4] = counts[is4], counts[is4]+1
	}
	return slices.SortedStableFunc(slices.Values(addresses), func(a, b netip.Addr) int { return turns[a] - turns[b] })
}

// passOver spares each of a set of sockets the head start of a silent address.
func (n *name) passOver(losers []netip.Addr) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, loser := range losers {
		n.shunned[loser] = time.Now()
	}
}
