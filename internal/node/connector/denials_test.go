package connector

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestAShimThatGetsOnlyDenialsGivesItsStandbyATurn(t *testing.T) {
	for name, c := range map[string]struct {
		hasStandby bool
		patients   []string
		want       error
	}{
		"its secret is stale":    {true, []string{"served", "denied", "denied", "denied"}, errDenied},
		"one facility is denied": {true, []string{"denied", "denied", "served", "denied", "denied"}, nil},
		"it has no standby":      {false, []string{"denied", "denied", "denied"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				statuses := map[string]int{"served": 200, "denied": 401}
				server := &pipeServer{responder: func() func(*http.Request) string {
					return func(r *http.Request) string { return response(statuses[r.URL.Query().Get("patient")], `{"id":1}`) }
				}}
				connector := mapped(t, "vendor:80", billing)
				connector.HasStandby = c.hasStandby
				connection := dialPipes(t, connector, server)
				for _, patient := range c.patients {
					time.Sleep(minDeniedTime)
					connection.Send([]*batch.Vote{billVote(patient)})
					_, _ = connection.Receive() // A denial is an error.
				}
				if worn := connection.(*pool).worn.Err() != nil; worn != (c.want != nil) {
					t.Fatalf("its connection is worn: %t", worn)
				}
				if c.want == nil {
					return
				}
				if _, err := connector.dialHTTP(t.Context(), server.dial); !errors.Is(err, c.want) {
					t.Fatalf("its next dial gave %v", err)
				}
				time.Sleep(standAsideTime)
				dialPipes(t, connector, server)
			})
		})
	}
}
