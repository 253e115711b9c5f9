package connector

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
)

// spending is a mapping whose every response spends its socket.
var spending = strings.ReplaceAll(billing, "/id", "{call}")

func TestASpentSocketIsRenewedAtAServerOverTLSWithOneWorker(t *testing.T) {
	t.Parallel()
	own := identityOf(t, "vendor", time.Hour)
	pair, err := tls.X509KeyPair(own, own)
	must(t, err)
	listener := tls.NewListener(listenAnywhere(t), &tls.Config{Certificates: []tls.Certificate{pair}})
	server := &pipeServer{responder: func() func(*http.Request) string {
		return func(*http.Request) string { return response(200, `{}`) }
	}}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			server.serve(socket, 0)
		}
	}()
	connector := mapped(t, listener.Addr().String(), spending)
	connector.CallTime, connector.System.TLS = time.Minute, &config.TLS{CA: filepath.Join(t.TempDir(), "ca.pem"), ServerName: "vendor"}
	must(t, os.WriteFile(connector.System.TLS.CA, own, 0o600))
	connection, err := connector.dialHTTP(t.Context(), (&tlsFiles{system: connector.System}).dial)
	must(t, err)
	defer connection.Close()
	for n := range 3 {
		connection.Send([]*batch.Vote{nthBill(n)})
		wantReceived(t, connection, fillIn(`CALL {"ref":"CALL"}`, nthBill(n).Call))
	}
}

// A deafSocket's server does not answer its end.
type deafSocket struct{ net.Conn }

func (deafSocket) CloseWrite() error { return nil }

func TestAServerThatIsSlowToCloseASpentSocketCostsOneSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &pipeServer{responder: func() func(*http.Request) string {
			return func(*http.Request) string { return response(200, `{}`) }
		}}
		connector := mapped(t, "vendor:80", spending)
		for set, calls := range []int{1, 5} {
			connection, err := connector.dialHTTP(t.Context(), func(ctx context.Context) (net.Conn, error) {
				socket, err := server.dial(ctx)
				return deafSocket{socket}, err
			})
			must(t, err)
			for n := range calls {
				vote := nthBill(10*set + n)
				connection.Send([]*batch.Vote{vote})
				wantReceived(t, connection, fillIn(`CALL {"ref":"CALL"}`, vote.Call))
			}
			if set == 0 {
				if _, err := connection.Receive(); !errors.Is(err, ErrWorn) {
					t.Fatalf("the first set ended with %v", err)
				}
			}
			connection.Close()
			time.Sleep(2 * maxKeepAlive) // for the canaries to end
		}
	})
}

func TestAServerThatClosesEachSocketGetsACallAfterItsChallenge(t *testing.T) {
	t.Parallel()
	system := startWebSystem(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		fmt.Fprint(w, `{"call":"last","reply":{}}`)
	})
	connection := system.connect(t, 1, time.Minute)
	connection.Send([]*batch.Vote{{Call: "last", Challenge: true}})
	wantReceived(t, connection, "last {}")
	connection.Send([]*batch.Vote{{Call: "good", Request: []byte("{}")}})
	wantReceived(t, connection, "good {}")
}
