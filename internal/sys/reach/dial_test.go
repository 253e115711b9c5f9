package reach

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A server answers with its addresses after a delay, and with its error if it has none.
type server struct {
	sync.Mutex
	delay     time.Duration
	addresses []string
	err       error
}

var errTimedOut = &net.DNSError{IsTimeout: true}

func (s *server) set(delay time.Duration, err error, addresses ...string) {
	s.Lock()
	defer s.Unlock()
	s.delay, s.err, s.addresses = delay, err, addresses
}

func (s *server) LookupNetIP(ctx context.Context, _, _ string) (found []netip.Addr, err error) {
	s.Lock()
	for _, address := range s.addresses {
		found = append(found, netip.MustParseAddr(address))
	}
	delay, err := s.delay, s.err
	s.Unlock()
	select {
	case <-time.After(delay):
		return found, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

const old, repointed, silent, refusing = "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"

const silentNet = "2001:db8:dead::"

type fakeConn struct {
	net.Conn
	to string
}

type network struct {
	*testing.T
	dialer
	first, second server
}

func play(t *testing.T, script func(*network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{T: t}
		n.lookUp = (&hedge{first: &n.first, others: func() []resolver { return []resolver{&n.second} }}).lookUp
		n.connect = func(ctx context.Context, _, address string) (net.Conn, error) {
			switch host, _, _ := net.SplitHostPort(address); {
			case ctx.Err() != nil, host == silent, strings.HasPrefix(host, silentNet):
				<-ctx.Done()
				return nil, ctx.Err()
			case host == refusing:
				return nil, syscall.ECONNREFUSED
			default:
				return fakeConn{to: host}, nil
			}
		}
		script(n)
		time.Sleep(time.Minute)
	})
}

// expect dials for as long as a shim would. It wants "" for a failure.
func (n *network) expect(want string, within time.Duration) (err error) {
	n.Helper()
	ctx, cancel := context.WithTimeout(n.Context(), 2*time.Second)
	defer cancel()
	began := time.Now()
	conn, err := n.dial(ctx, "tcp", "cabinets.example:443")
	if got, _ := conn.(fakeConn); got.to != want || time.Since(began) > within {
		n.Fatalf("it reached %q in %v, and not %q: %v", got.to, time.Since(began), want, err)
	}
	return err
}

func TestASilentNameServerDelaysOneDialAndARepointedNameIsStillFollowed(t *testing.T) {
	play(t, func(n *network) {
		n.first.set(10*time.Second, errTimedOut)
		n.second.set(0, nil, old)
		n.expect(old, resolversHeadStart)
		n.second.set(0, nil, repointed)
		n.expect(repointed, 0)

		n.first.set(time.Millisecond, nil, old)
		n.expect(repointed, 0)
		time.Sleep(time.Second)
		n.expect(old, time.Millisecond)
	})
}

func TestTheLastAnswerServesOnlyWhileNoServerGivesAnother(t *testing.T) {
	play(t, func(n *network) {
		n.second.set(0, errTimedOut)
		n.first.set(3*time.Second, nil, old)
		n.expect("", 2*time.Second)
		n.expect(old, time.Second)
		n.first.set(10*time.Second, errTimedOut)
		n.expect(old, lookupWait)
		n.expect(old, 0)
		time.Sleep(time.Minute)
		n.first.set(0, errTimedOut)
		n.expect(old, 0)
		n.first.set(0, &net.DNSError{IsNotFound: true})
		n.expect("", 0)
	})
}

func TestASilentAddressDelaysOneDial(t *testing.T) {
	play(t, func(n *network) {
		n.first.set(0, nil, refusing, silent, old)
		n.expect(old, headStart)
		n.expect(old, 0)
		n.first.set(0, nil, refusing)
		if err := n.expect("", 0); !errors.Is(err, syscall.ECONNREFUSED) {
			n.Fatal(err)
		}
		n.first.set(0, nil, silent)
		n.expect("", 2*time.Second)
	})
}

func TestEachResolverAsksAnotherServer(t *testing.T) {
	var asked []string
	resolvers := eachServer(func(_ context.Context, _, server string) (net.Conn, error) {
		asked = append(asked, server)
		return nil, nil
	})
	servers := []string{old, repointed, silent}
	for i, r := range resolvers {
		for turn := range servers { // as under "options rotate"
			_, _ = r.(*net.Resolver).Dial(t.Context(), "udp", servers[(turn+2*i)%len(servers)])
		}
	}
	if !slices.Equal(asked, servers) {
		t.Errorf("they asked %v", asked)
	}
}

func TestManySilentAddressesDoNotHideAGoodOne(t *testing.T) {
	var silents []string
	for i := range 12 {
		silents = append(silents, fmt.Sprint(silentNet, i+1))
	}
	play(t, func(n *network) {
		n.first.set(0, nil, append(silents, old)...)
		n.expect(old, headStart)
	})
	play(t, func(n *network) {
		const good = "2001:db8::1"
		n.first.set(0, nil, append(silents, good)...)
		_ = n.expect("", 2*time.Second)
		n.expect(good, 4*headStart)
	})
}
