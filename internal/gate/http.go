package gate

import "net/http"

const (
	// requestBytes is a running handler's stack and structures, and fieldBytes what each
	// field of its header takes beside its text.
	requestBytes = 4 << 10
	fieldBytes   = 96
	// requestPace is what a stranger pays for a request, beside its bytes.
	requestPace = 1 << 10
)

// Meter charges each request to its connection, for as long as next takes over it.
func Meter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, bytes := From(r.Context()), weigh(r)
		conn.Digested()
		conn.Hold(bytes)
		defer conn.Release(bytes)
		// Only a GET has a long answer, so an order is spared the wrapper.
		if r.Method == http.MethodGet {
			w = meteredWriter{w, conn}
		}
		next.ServeHTTP(w, r)
		if conn.Stranger() {
			conn.pace(requestPace)
			conn.overdue.Reset(conn.gate.limits.Patience)
		}
	})
}

func weigh(r *http.Request) int {
	// The path is kept both as it came and unescaped.
	bytes := requestBytes + 2*len(r.RequestURI) + len(r.Host) + len(r.Method)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += fieldBytes + len(name) + len(value)
		}
	}
	return bytes
}

// A meteredWriter holds an answer for as long as its client takes to read it.
type meteredWriter struct {
	http.ResponseWriter
	conn *Conn
}

func (w meteredWriter) Write(p []byte) (int, error) {
	w.conn.Hold(cap(p))
	defer w.conn.Release(cap(p))
	w.conn.pace(len(p))
	return w.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
