package onceclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"testing"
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
