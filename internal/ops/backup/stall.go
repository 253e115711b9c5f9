package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"
)

var errStalled = errors.New("it has stopped sending, so its disk may have hung")

// A stallWatch gives up on a replica that sends nothing, though its process still answers pings.
// Time counts until the first read and during each, and so not while the store keeps the reader waiting.
type stallWatch struct {
	stream io.Reader
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
}

// watchForStall returns the context for the request.
func watchForStall(ctx context.Context) (context.Context, *stallWatch) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &stallWatch{ctx: ctx, cancel: cancel, timer: time.AfterFunc(maxStall, func() { cancel(errStalled) })}
}

func (w *stallWatch) Read(p []byte) (int, error) {
	w.timer.Reset(maxStall)
	defer w.timer.Stop()
	n, err := w.stream.Read(p)
	return n, cmp.Or(context.Cause(w.ctx), err)
}

func (w *stallWatch) end() {
	w.timer.Stop()
	w.cancel(nil)
}
