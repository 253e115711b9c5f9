package store

import (
	"sync/atomic"

	"larchfield.example/unidose/internal/core/engine"
)

// maxReadaheads bounds the threads that wait for the disk on an engine's behalf.
const maxReadaheads = 64

// Readaheads reads ahead for an engine. The zero value is ready. A readahead may outlive the
// files that it reads, and then only fails.
type Readaheads struct{ running atomic.Int32 }

// Run starts what the engine has asked for, and does not wait for it. It is for the engine's goroutine.
func (r *Readaheads) Run(e *engine.Engine) {
	readahead, needed := e.TakeReadahead()
	if !needed || r.running.Load() == maxReadaheads {
		return
	}
	r.running.Add(1)
	go func() {
		defer r.running.Add(-1)
		readahead.Run()
	}()
}
