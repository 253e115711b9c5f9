package transport_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/keys"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A port is a1's, and a2 has a key with which to dial it.
type port struct {
	address string
	a2      *keys.Identity
}

func serve(t testing.TB, handle func(*transport.Conn)) port {
	return serveThrough(t, func(listener net.Listener) net.Listener { return listener }, handle)
}

func serveThrough(t testing.TB, wrap func(net.Listener) net.Listener, handle func(*transport.Conn)) port {
	dir := t.TempDir()
	authority, err := keys.NewAuthority(dir)
	must(t, err)
	identity := func(name string) *keys.Identity {
		must(t, authority.Issue(name))
		identity, err := keys.Load(dir, name)
		must(t, err)
		return identity
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go transport.Serve(t.Context(), wrap(listener), identity("a1"), handle)
	return port{listener.Addr().String(), identity("a2")}
}

func (p port) dial(t *testing.T) *transport.Conn {
	conn, err := transport.Dial(t.Context(), p.a2, "a1", p.address, transport.Messages)
	must(t, err)
	t.Cleanup(conn.Close)
	return conn
}

func TestMessagesOfAnySizeArriveInOrderUnderTheSendersName(t *testing.T) {
	p := serve(t, func(conn *transport.Conn) {
		for reply := new(wire.Reply); conn.Receive(reply) == nil; reply = new(wire.Reply) {
			reply.Call = conn.Name
			conn.Send(reply)
		}
	})
	conn, sizes := p.dial(t), []int{0, 1, 1 << 20, 100}
	for _, size := range sizes {
		conn.Send(&wire.Reply{Body: make([]byte, size)})
	}
	for _, size := range sizes {
		echo := &wire.Reply{}
		must(t, conn.Receive(echo))
		if echo.Call != "a2" || len(echo.Body) != size {
			t.Fatalf("want %d bytes from a2, got %d from %s", size, len(echo.Body), echo.Call)
		}
	}
}

func TestTheWrongNodeOrAnotherVersionIsNotConnectedTo(t *testing.T) {
	p := serve(t, func(*transport.Conn) { t.Error("a connection was accepted") })
	if _, err := transport.Dial(t.Context(), p.a2, "a3", p.address, transport.Messages); err == nil {
		t.Error("a1 passed for a3")
	}
	if _, err := transport.Dial(t.Context(), p.a2, "a1", p.address, "unidose/12"); !errors.Is(err, transport.ErrOtherFormat) {
		t.Errorf("another version got %v", err)
	}
}

func TestKeepDialsAgainWhenAConnectionEnds(t *testing.T) {
	p := serve(t, func(*transport.Conn) {})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	connections := 0
	transport.Keep(ctx, p.a2, "a1", p.address, func(*transport.Conn) {
		if connections++; connections == 3 {
			cancel()
		}
	})
}

func TestANewerConnectionTakesThePlaceOfTheOlder(t *testing.T) {
	on, links, events := loop.New(func() {}, func() (bool, error) { return false, nil }), transport.Links{}, make(chan string, 8)
	go on.Run(t.Context())
	p := serve(t, func(conn *transport.Conn) {
		transport.Attend(on, links, conn, func(reply *wire.Reply) { events <- reply.Call }, func() { events <- "lost" })
	})
	want := func(event string) {
		t.Helper()
		if got := <-events; got != event {
			t.Fatalf("got %q, want %q", got, event)
		}
	}
	older := p.dial(t)
	older.Send(&wire.Reply{Call: "one"})
	want("one")
	newer := p.dial(t)
	want("lost")
	older.Send(&wire.Reply{Call: "stale"})
	newer.Send(&wire.Reply{Call: "two"})
	want("two")
}

// wholeFrames counts the frames at the start of a stream that are whole and decode.
func wholeFrames(stream []byte) (count int) {
	for ; len(stream) >= 4; count++ {
		end := 4 + int(binary.BigEndian.Uint32(stream))
		if end > len(stream) || new(wire.PeerMessage).UnmarshalVT(stream[4:end]) != nil {
			break
		}
		stream = stream[end:]
	}
	return count
}

func FuzzFrames(f *testing.F) {
	heartbeat := wire.Marshal(&wire.PeerMessage{Incarnation: 1, Heartbeat: &wire.Heartbeat{Term: 2}})
	f.Add(append(binary.BigEndian.AppendUint32(make([]byte, 4), uint32(len(heartbeat))), heartbeat...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0})
	f.Add([]byte{0, 0, 0, 9, 1})
	received := make(chan int)
	p := serve(f, func(conn *transport.Conn) {
		count := 0
		for conn.Receive(&wire.PeerMessage{}) == nil {
			count++
		}
		received <- count
	})
	config := p.a2.Dialing("a1")
	config.NextProtos = []string{string(transport.Messages)}
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn, err := tls.Dial("tcp", p.address, config)
		must(t, err)
		defer conn.Close()
		go func() {
			// The other end may hang up at the first bad frame.
			_, _ = conn.Write(stream)
			_ = conn.CloseWrite()
		}()
		if got, want := <-received, wholeFrames(stream); got != want {
			t.Fatalf("%d messages were received, and %d sent", got, want)
		}
		_, _ = io.Copy(io.Discard, conn)
	})
}
