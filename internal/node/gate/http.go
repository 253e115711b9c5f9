package gate

import "net/http"

const (
	// requestBytes is a running handler's stack and structures, and fieldBytes what each
	// field of its header takes beside its text.
	requestBytes = 4 << 10
	fieldBytes   = 96
	// SmallBytes of a body or an answer are part of requestBytes, and need no Hold.
	SmallBytes = 2 << 10
	// requestPace is what a stranger pays for a request, beside its bytes.
	requestPace = 256
)

// Meter charges each request to its connection, for as long as next takes over it.
func Meter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, bytes := From(r.Context()), weigh(r)
		conn.Digested()
		conn.Hold(bytes)
		defer conn.Release(bytes)
		if !IsRead(r) {
			conn.countWrites(1)
			defer conn.countWrites(-1)
		} else if !conn.AwaitChore(r.Context()) {
			panic(http.ErrAbortHandler) // To return would be to answer 200.
		}
		next.ServeHTTP(meteredWriter{w, r, conn}, r)
		if conn.Stranger() {
			conn.pace(requestPace)
			conn.overdue.Reset(conn.gate.limits.Patience)
		}
	})
}

// IsRead reports whether a request changes nothing.
func IsRead(r *http.Request) bool { return r.Method == http.MethodGet || r.Method == http.MethodHead }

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
	request *http.Request
	conn    *Conn
}

// IsMistake reports whether an answer with that status must wait for AwaitChore. The
// statuses above 422 are not the client's fault.
func IsMistake(status int) bool {
	return status >= http.StatusBadRequest && status <= http.StatusUnprocessableEntity
}

// WriteHeader makes a mistake wait its turn, as a read already has.
func (w meteredWriter) WriteHeader(status int) {
	if IsMistake(status) && !IsRead(w.request) {
		w.conn.AwaitChore(w.request.Context())
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w meteredWriter) Write(p []byte) (int, error) {
	if cap(p) > SmallBytes {
		w.conn.Hold(cap(p))
		defer w.conn.Release(cap(p))
	}
	w.conn.pace(len(p) / sentPerReceived)
	return w.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
