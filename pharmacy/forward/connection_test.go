package forward

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"larchfield.example/unidose/pharmacy/settings"
)

func TestARequestThatTimesOutTakesItsConnectionWithIt(t *testing.T) {
	peers := make(chan string)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		peers <- r.RemoteAddr
		<-r.Context().Done()
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()

	// With no TLS settings, as here, net/http offers HTTP/2. The first use of the transport settles that.
	web := newFHIRReceiver(Receiver{}, &url.URL{}, settings.FHIR{}, nil).web
	transport := web.Transport.(*http.Transport)
	transport.CloseIdleConnections()
	if transport.TLSClientConfig == nil {
		transport.TLSClientConfig = &tls.Config{}
	}
	transport.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs

	giveUp := func() (peer string) {
		ctx, cancel := context.WithCancel(t.Context())
		seen := make(chan string, 1)
		go func() { seen <- <-peers; cancel() }()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPut, server.URL, nil)
		if _, err := web.Do(request); ctx.Err() == nil {
			t.Fatal(err)
		}
		return <-seen
	}
	if first := giveUp(); giveUp() == first {
		t.Error("the connection was used again")
	}
}
