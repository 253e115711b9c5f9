// Package reach opens TCP connections within a second or so, though a name server or one of a name's addresses is silent.
// Package net waits five seconds for each server, and at least two for each address, which is longer than a node may take.
package reach

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"
)

// headStart is how long an address has before the next is tried too, as in RFC 8305.
const headStart = 250 * time.Millisecond

// Dial is net.Dialer.DialContext for TCP.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return machine.dial(ctx, network, address)
}

var machine = &dialer{connect: new(net.Dialer).DialContext, lookUp: machinesResolvers.lookUp}

type dialer struct {
	connect func(ctx context.Context, network, address string) (net.Conn, error)
	lookUp  func(host string) ([]netip.Addr, error)
	names   names
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notNumeric := netip.ParseAddr(host); err != nil || host == "" || notNumeric == nil {
		return d.connect(ctx, network, address)
	}
	name := d.names.of(host)
	addresses, err := name.addresses(ctx, d.lookUp)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	conn, losers, err := race(ctx, len(addresses), func(ctx context.Context, i int) (net.Conn, error) {
		return d.connect(ctx, network, net.JoinHostPort(addresses[i].String(), port))
	})
	name.passOver(addresses[:losers])
	return conn, err
}

// race begins each attempt once the one before has failed or had its head start. If all fail, it returns the first failure.
// The losers are those before the winner, or with none, those that were begun while there was time. The next dial then begins with the rest.
func race(ctx context.Context, count int, attempt func(context.Context, int) (net.Conn, error)) (_ net.Conn, losers int, failure error) {
	type result struct {
		conn  net.Conn
		index int
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	for begun, failed := 0, 0; failed < count; {
		var next <-chan time.Time
		if index := begun; index < count {
			if begun, next = begun+1, time.After(headStart); ctx.Err() == nil {
				losers = begun
			}
			go func() {
				conn, err := attempt(ctx, index)
				select {
				case results <- result{conn, index, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, r.index, nil
			}
			failed, failure = failed+1, cmp.Or(failure, r.err)
		case <-next:
		}
	}
	return nil, losers, failure
}
