package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
