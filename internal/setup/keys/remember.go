package keys

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/sleep"
)

const rememberInterval = 200 * time.Millisecond

// Remember is for a node that has no log open. It learns the revocations in a file of the
// node's own, and keeps that file up to date until stop is called. A file that is lost
// or damaged stops nothing: the node then depends on the others to tell it.
func (id *Identity) Remember(path string) (stop func()) {
	saved, err := readRevocations(path)
	if err == nil {
		err = id.Learn(saved)
	}
	if err != nil {
		slog.Warn("the saved revocations are damaged, and are left unread", "path", path, "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var seen *View
		for running := true; running; {
			running = sleep.For(ctx, rememberInterval)
			if id.View() == seen {
				continue
			}
			seen = id.View()
			if known := seen.revocations(); !slices.EqualFunc(known, saved, (*wire.Revocation).EqualVT) {
				if err := writeRevocations(path, known); err != nil {
					slog.Error("could not save the revocations", "error", err)
				}
				saved = known
			}
		}
	}()
	return func() { cancel(); <-stopped }
}
