//lint:file-ignore SA1019 net/http's own HTTP/2 lets us choose neither the scheduler nor the connection.

package server

import (
	"context"
	"crypto/tls"
	"net/http"

	"golang.org/x/net/http2"
)

// useHTTP2 gives the server x/net's copy of net/http's HTTP/2, for two changes.
// The usual scheduler visits every waiting stream for each frame, and nearly all of
// ours are waiting: this one knows only those with something to send. And an
// answer's header and body leave together.
func useHTTP2(server *http.Server) {
	h2 := &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler}
	_ = http2.ConfigureServer(server, h2) // It fails only on a choice of ciphers, and we make none.
	server.TLSNextProto[http2.NextProtoTLS] = func(server *http.Server, conn *tls.Conn, handler http.Handler) {
		ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
		h2.ServeConn(newJoiningConn(conn), &http2.ServeConnOpts{Context: ctx, BaseConfig: server, Handler: handler})
	}
}
