package loop

import (
	"context"
	"errors"
	"testing"
)

func TestAWorkerMissesNoJobAndEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	w, done, ended := NewWorker[int](), make(chan int), make(chan error)
	go func() { ended <- w.Run(ctx, func(job int) error { done <- job; return nil }) }()
	for job := range 5000 {
		if w.Give(job); <-done != job {
			t.Fatalf("job %d was not the next to be done", job)
		}
	}
	if cancel(); !errors.Is(<-ended, context.Canceled) {
		t.Error("it ended for another reason")
	}
}
