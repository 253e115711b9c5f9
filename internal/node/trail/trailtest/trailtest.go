// Package trailtest gives the tests of doors a trail, with no cell behind it.
package trailtest

import (
	"context"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/trail"
)

// New returns a recorder that runs until the test ends. Its log takes every batch at once, and keeps none.
func New(t testing.TB) *trail.Recorder {
	r := trail.NewRecorder("a1", sink{})
	go r.Run(t.Context())
	return r
}

type sink struct{}

func (sink) Do(context.Context, *replica.Request, time.Duration) replica.Answer {
	return replica.Answer{}
}

func (sink) NowMS() int64 { return 0 }
