package api

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/setup/config"
)

func TestASparesStatusShowsJustTheFieldsThatAreSet(t *testing.T) {
	for _, keeps := range []string{"a2", ""} {
		describe := func() *health.Spares { return &health.Spares{Machine: "a2", Keeps: keeps} }
		answer := httptest.NewRecorder()
		ForSpare(config.Node{Name: "a2"}, describe, nil).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/status", nil))
		if body := answer.Body.String(); strings.Contains(body, "keeps_disk_of") != (keeps != "") || strings.Contains(body, "spares_ready") || strings.Contains(body, "irreplaceable") {
			t.Errorf("keeping %q, it says %s", keeps, body)
		}
	}
}

func TestASpareRefusesAStreamThatIsStillOpen(t *testing.T) {
	server := httptest.NewServer(ForSpare(config.Node{Name: "a2"}, nil, nil))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, err = io.WriteString(conn, "POST /v1/stream HTTP/1.1\r\nHost: a2\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n{}\n\r\n")
	if err := errors.Join(err, conn.SetDeadline(time.Now().Add(20*time.Second))); err != nil {
		t.Fatal(err)
	}
	if line, err := bufio.NewReader(conn).ReadString('\n'); !strings.HasPrefix(line, "HTTP/1.1 503") {
		t.Errorf("it answered %q, with %v", line, err)
	}
}
