package standin

import (
	"context"
	"io"
	"net"
	"net/http"

	"golang.org/x/net/netutil"
)

// httpAsker is one request, which waits for its one answer.
type httpAsker chan []byte

func (httpAsker) encode(text []byte, a Answer) []byte { return a.appendTo(text) }

func (c httpAsker) deliver(answer []byte) { c <- answer }

// serveHTTP sets no timeouts, like the other protocols. One that ran out while the process was paused
// would close sockets whose calls had come and were still unread.
func (s *server) serveHTTP(ctx context.Context, listener net.Listener) error {
	web := &http.Server{Handler: s, BaseContext: func(net.Listener) context.Context { return ctx }}
	defer web.Close()
	if err := web.Serve(netutil.LimitListener(listener, maxConnections)); ctx.Err() == nil {
		return err
	}
	return nil
}

// ServeHTTP takes what would be a line as the body of a POST.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost {
		http.Error(w, "a call must be a POST", http.StatusMethodNotAllowed)
		return
	}
	var message Message
	asker := make(httpAsker, 1)
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageBytes))
	if err == nil {
		message, err = ParseMessage(body)
	}
	if err == nil {
		err = s.receiveOne(r.Context(), asker, message)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	select {
	case answer := <-asker:
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(answer) // A caller who has gone has lost its reply.
	case <-r.Context().Done():
		panic(http.ErrAbortHandler) // To return would send a 200.
	}
}
