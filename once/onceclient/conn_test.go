package onceclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAConnectionThatWasGivenUpBeforeItsFirstRequestIsNotOffered(t *testing.T) {
	replica := newFakeReplica(t, succeed)
	options := Options{TLS: &tls.Config{RootCAs: x509.NewCertPool()}, Silence: time.Minute}
	options.TLS.RootCAs.AddCert(replica.Certificate())
	ended, end := context.WithCancel(t.Context())
	end()
	c, err := dial(t.Context(), replica.Listener.Addr().String(), options)
	if err != nil {
		t.Fatal(err)
	}
	if c.watch(ended, options.Silence, func() int { return ticksToSilence }); c.available() {
		t.Error("it is closed, and says that it can take a request")
	}
}

func TestAnIdleConnectionDozesUntilItsNextRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer ours.Close()
		go theirs.Write(make([]byte, 10))
		s := &socket{Conn: ours, dozer: dozer{woken: make(chan struct{}, 1)}}
		timeRead := func(requests int) time.Duration {
			for range ticksToDoze {
				s.tick(requests)
			}
			began := time.Now()
			_, _ = s.Read(make([]byte, 1))
			return time.Since(began)
		}
		busy, idle := timeRead(1), timeRead(0)
		time.AfterFunc(time.Millisecond, s.wake)
		if woken := timeRead(0); busy != 0 || idle != dozeTime || woken != time.Millisecond {
			t.Errorf("a read took %v when busy, %v when idle, and %v when a request came", busy, idle, woken)
		}
	})
}
