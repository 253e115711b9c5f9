package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

func TestAnExportThatWaitsShowsNothingOnceItsJWTHasExpired(t *testing.T) {
	var sign func(access.Role, time.Duration) string
	c := startCell(t, func(d *config.Deployment) { sign = trustIssuer(t, d, "h900") })
	insist(func() answer { return c.caller.send("a1", http.MethodGet, "/v1/export", nil) })
	export := func(token string) <-chan answer {
		page := make(chan answer, 1)
		go func() { page <- c.as(token).send("a1", http.MethodGet, "/v1/export", nil, "Prefer", "wait=120") }()
		return page
	}
	brief := sign(access.Reading, 3*time.Second-jwtLeeway)
	waiting := export(brief)
	eventually(t, func() error {
		if got := c.as(brief).send("a1", http.MethodGet, "/v1/status", nil); got.status != http.StatusUnauthorized {
			return fmt.Errorf("the JWT still gets %v", got)
		}
		return nil
	})
	c.caller.place("a1", newOrder("later", "ann", "d0005", 1))
	if got := <-waiting; bytes.Contains(got.body, []byte("later")) {
		t.Errorf("the expired JWT was shown %v", got)
	}
	if got := insist(func() answer { return <-export(sign(access.Reading, time.Hour)) }); !bytes.Contains(got.body, []byte("later")) {
		t.Errorf("a good JWT got %v", got)
	}
}
