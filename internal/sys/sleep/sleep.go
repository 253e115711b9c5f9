// Package sleep is time.Sleep for work that can be cancelled.
package sleep

import (
	"context"
	"time"
)

// For waits for d, or until ctx ends. It reports whether ctx has lasted.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// OrCause is For, but returns why ctx has ended, or nil if it has lasted.
func OrCause(ctx context.Context, d time.Duration) error {
	For(ctx, d)
	return context.Cause(ctx)
}
