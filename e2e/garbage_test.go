package e2e

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/wiretest"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func noise(random *rand.Rand) []byte {
	bytes := make([]byte, 1+random.IntN(2000))
	for i := range bytes {
		bytes[i] = byte(random.Uint32())
	}
	return bytes
}

func frame(contents []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(contents))), contents...)
}

// pour writes the bytes, and hangs up once the other end has.
func pour(conn interface {
	net.Conn
	CloseWrite() error
}, bytes []byte) {
	defer conn.Close()
	// The other end is free to hang up sooner, so none of these errors is one.
	_ = conn.SetDeadline(time.Now().Add(patience))
	_, _ = conn.Write(bytes)
	_ = conn.CloseWrite()
	_, _ = io.Copy(io.Discard, conn)
}

func (c *cell) dialAs(dir, name, replica string, protocol transport.Protocol) (conn *tls.Conn) {
	c.t.Helper()
	identity, err := keys.Load(dir, name)
	must(c.t, err)
	config := identity.Dialing(replica)
	trust, err := keys.Trusting(c.deployment.Dir)
	must(c.t, err)
	config.RootCAs, config.VerifyConnection, config.NextProtos = trust.RootCAs, trust.VerifyConnection, []string{string(protocol)}
	// Left to itself, Go would withhold a certificate that the server won't accept.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
	conn, err = tls.Dial("tcp", c.member(replica).Peer, config)
	must(c.t, err)
	return conn
}

func TestGarbageWithoutTLSCrashesNothing(t *testing.T) {
	c := startCell(t)
	traffic, random := c.play(), rand.New(rand.NewPCG(1, 1))
	for _, name := range replicas {
		for _, address := range []string{c.member(name).Peer, c.member(name).API} {
			for _, start := range []string{"", "\x16\x03\x01", "GET / HTTP/1.1\r\n\r\n", "\x00\x00\x00\x08"} {
				conn, err := net.Dial("tcp", address)
				must(t, err)
				pour(conn.(*net.TCPConn), append([]byte(start), noise(random)...))
			}
		}
	}
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}

// pourGarbage sends each replica random bytes, random frames, and then messages
// that decode, in the name of a node of the deployment.
func (c *cell) pourGarbage(name string, absurd func(random *rand.Rand, to uint64) proto.Message) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, replica := range without(replicas, name) {
		send := func(protocol transport.Protocol, bytes []byte) {
			pour(c.dialAs(c.deployment.Dir, name, replica, protocol), bytes)
		}
		for _, protocol := range []transport.Protocol{transport.Messages, transport.Snapshot} {
			send(protocol, noise(random))
			send(protocol, frame(noise(random)))
			send(protocol, append(frame(nil), noise(random)...))
			send(protocol, append(frame(nil), make([]byte, 1024)...)) // an empty archive
		}
		var messages []byte
		for range 300 {
			encoded, err := proto.Marshal(absurd(random, uint64(slices.Index(replicas, replica)+1)))
			must(c.t, err)
			messages = append(messages, frame(encoded)...)
		}
		send(transport.Messages, messages)
	}
}

func TestGarbageUnderAShimsCertificateCrashesNothing(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	must(t, c.Stop("shim-cabinet"))
	c.pourGarbage("shim-cabinet", func(random *rand.Rand, _ uint64) proto.Message {
		return wiretest.Absurd(random, &wire.FromShim{}, "cabinet")
	})
	c.restart("shim-cabinet")
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestGarbageUnderAReplicasCertificateCrashesNothing(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	const impostor, id = "a5", 5
	c.kill(impostor)
	c.pourGarbage(impostor, func(random *rand.Rand, to uint64) proto.Message {
		message := wiretest.Absurd(random, &wire.PeerMessage{}, "cabinet")
		for _, proposal := range message.Proposals {
			proposal.Replica = id
		}
		m := wiretest.Absurd(random, &raftpb.Message{})
		m.From, m.To = new(uint64(id)), &to
		encoded, err := proto.Marshal(m)
		must(t, err)
		message.Raft = append(message.Raft, encoded)
		return message
	})
	c.restart(impostor)
	traffic.awaitAcknowledged()
	traffic.finish()
	c.proveWhole(impostor)
}

func TestACertificateFromAnotherAuthorityIsRefused(t *testing.T) {
	c := startCell(t)
	elsewhere, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{})
	must(t, err)
	// In TLS 1.3 a client learns of the verdict on its certificate when it reads.
	greet := func(dir, name string) error {
		conn := c.dialAs(dir, name, "a1", transport.Messages)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(patience)))
		_, _ = conn.Write(frame(nil))
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	for _, name := range []string{"a2", "shim-cabinet"} {
		c.kill(name)
		if err := greet(elsewhere.Dir, name); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a foreign %s was not turned away: %v", name, err)
		}
		if err := greet(c.deployment.Dir, name); err != nil {
			t.Errorf("our own %s was turned away: %v", name, err)
		}
		c.restart(name)
	}
	c.play().finish()
	c.auditAllAcknowledged()
}
