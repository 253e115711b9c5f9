//go:build !linux || portable

package replicad

import "time"

// timeSuspended can't tell here, so a suspension looks like a jump of the wall clock.
func timeSuspended() time.Duration { return 0 }
