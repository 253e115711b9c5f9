package transport_test

import (
	"io"
	"math"
	"net"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/keys"
)

// accepted returns both ends of a connection from a2 to a1, and the authority of both.
func accepted(t *testing.T, protocol transport.Protocol) (from, to *transport.Conn, a1 *keys.Identity, authority *keys.Authority) {
	dir := t.TempDir()
	authority, err := keys.NewAuthority(dir)
	must(t, err)
	must(t, authority.Issue("a1"))
	must(t, authority.Issue("a2"))
	a1, err = keys.Load(dir, "a1")
	must(t, err)
	a2, err := keys.Load(dir, "a2")
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	served := make(chan *transport.Conn)
	go transport.Serve(t.Context(), listener, a1, func(conn *transport.Conn) {
		served <- conn
		<-t.Context().Done()
	})
	from, err = transport.Dial(t.Context(), a2, "a1", listener.Addr().String(), protocol)
	must(t, err)
	t.Cleanup(from.Close)
	return from, <-served, a1, authority
}

func TestASnapshotStopsHalfWayWhenItsKeyIsRevoked(t *testing.T) {
	from, to, a1, authority := accepted(t, transport.Snapshot)
	_, err := from.Write([]byte("two halves"))
	must(t, err)
	_, err = io.ReadFull(to, make([]byte, 5))
	must(t, err)

	revokeA2(t, authority, a1)

	if n, err := to.Read(make([]byte, 5)); n > 0 || err == nil {
		t.Error("it went on reading from a revoked key")
	}
	if n, err := to.Write([]byte("a chart")); n > 0 || err == nil {
		t.Error("it went on writing to a revoked key")
	}
}

func TestAForgedRevocationEndsOnlyItsSendersConnection(t *testing.T) {
	from, to, a1, _ := accepted(t, transport.Messages)
	forged := wire.Marshal(&wire.KeyNews{Revocations: []*wire.Revocation{
		{Authority: a1.View().Holding().Authority, Node: "a3", Below: math.MaxUint64, Signature: []byte("mine")},
	}})
	_, err := from.Write(append([]byte{0x80, 0, 0, byte(len(forged))}, forged...))
	must(t, err)
	from.Send(&wire.Reply{})

	if err := to.Receive(&wire.Reply{}); err == nil || len(a1.View().News().Revocations) > 0 {
		t.Errorf("the forgery was taken in: %v", err)
	}
}

// If both ends know of the revocation, neither writes, so neither has cause to read.
func TestALinkToARevokedKeyEndsWithoutWaitingToGoIdle(t *testing.T) {
	_, to, a1, authority := accepted(t, transport.Messages)
	on, links := loop.New(func() {}, func() (bool, error) { return false, nil }), transport.Links{}
	go on.Run(t.Context())
	go transport.Attend(on, links, to, func(*wire.Reply) {}, func() {})
	linked := func() (is bool) {
		on.Call(func() { is = links["a2"] != nil })
		return is
	}
	for !linked() {
	}

	revokeA2(t, authority, a1)
	on.Call(func() { links.Send("a2", &wire.Reply{}) })

	for turn := 0; linked(); turn++ {
		if turn == 100 {
			t.Fatal("the link has outlived its key")
		}
	}
}

func revokeA2(t *testing.T, authority *keys.Authority, at *keys.Identity) {
	must(t, authority.Issue("a2"))
	revocations, err := authority.RevokeEarlier("a2")
	must(t, err)
	must(t, at.Learn(revocations))
}
