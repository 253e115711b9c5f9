package load

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/sys/sleep"
)

// A RefusalPolicy reports, after any wait of its own, whether an event that got a
// 429 is to be sent again.
type RefusalPolicy func(ctx context.Context) (again bool)

// Drop gives up, so that resends do not add to the rate that is offered.
func Drop(context.Context) bool { return false }

// Pester is a client with no manners: it resends after gap, however many are waiting.
func Pester(gap time.Duration) RefusalPolicy {
	return func(ctx context.Context) bool { return sleep.For(ctx, gap) }
}
