package store

import (
	"sync/atomic"

	"larchfield.example/unidose/internal/core/engine"
)

// maxErrands bounds the threads that wait for the disk on an engine's behalf.
const maxErrands = 64

// Errands reads ahead for an engine. The zero value is ready. An errand may outlive the
// files that it reads, and then only fails.
type Errands struct{ running atomic.Int32 }

// Run starts what the engine has asked for, and does not wait for it. It is for the engine's goroutine.
func (r *Errands) Run(e *engine.Engine) {
	errand, needed := e.TakeErrand()
	if !needed || r.running.Load() == maxErrands {
		return
	}
	r.running.Add(1)
	go func() {
		defer r.running.Add(-1)
		errand.Run()
	}()
}
