package reach

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// resolversHeadStart is how long the machine's own resolver has, before each name server is asked directly.
	resolversHeadStart = 300 * time.Millisecond
	// maxServers is how many of those in resolv.conf count.
	maxServers = 3
)

type resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// A hedge asks others too when its first resolver is slow. Only the first one's failure is believed.
type hedge struct {
	first  resolver
	others func() []resolver
	// slow takes away the head start, until the first has again answered within it.
	slow atomic.Bool
}

var machinesResolvers = hedge{first: net.DefaultResolver, others: func() []resolver { return eachServer(new(net.Dialer).DialContext) }}

// lookUp lasts no longer than the first resolver's own limits.
func (h *hedge) lookUp(host string) ([]netip.Addr, error) {
	type answer struct {
		found []netip.Addr
		err   error
	}
	answers := make(chan answer, 1+maxServers)
	ctx, cancel := context.WithCancel(context.Background())
	began, wait := time.Now(), resolversHeadStart
	// The first has its whole head start even if it has lost, to show that it is quick again.
	defer func() { time.AfterFunc(resolversHeadStart-time.Since(began), cancel) }()
	if h.slow.Load() {
		wait = 0
	}
	go func() {
		found, err := h.first.LookupNetIP(ctx, "ip", host)
		if time.Since(began) < resolversHeadStart {
			h.slow.Store(false)
		}
		answers <- answer{found, err}
	}()
	for late := time.After(wait); ; {
		select {
		case a := <-answers:
			for i := range a.found {
				a.found[i] = a.found[i].Unmap()
			}
			return a.found, a.err
		case <-late:
			if wait > 0 {
				h.slow.Store(true)
			}
			for _, other := range h.others() {
				go func() {
					if found, err := other.LookupNetIP(ctx, "ip", host); err == nil {
						answers <- answer{found, nil}
					}
				}()
			}
		}
	}
}

var errAnothersServer = errors.New("another lookup asks that server")

// eachServer returns resolvers that each ask only one of the machine's name servers. A resolver goes on to
// the next at once if it can't dial one, so they are learnt from it, and not by reading its files again.
func eachServer(connect func(ctx context.Context, network, address string) (net.Conn, error)) (resolvers []resolver) {
	var mutex sync.Mutex
	var servers []string
	number := func(server string) int {
		mutex.Lock()
		defer mutex.Unlock()
		if !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
		return slices.Index(servers, server)
	}
	for own := range maxServers {
		resolvers = append(resolvers, &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
			if number(server) != own {
				return nil, errAnothersServer
			}
			return connect(ctx, network, server)
		}})
	}
	return resolvers
}
