package load

import "time"

// A RefusalPolicy says whether an event that got a 429 is to be sent again, and after how long.
type RefusalPolicy func() (again bool, after time.Duration)

// Drop gives up, so that resends do not add to the rate that is offered.
func Drop() (bool, time.Duration) { return false, 0 }

// Pester is a client with no manners: it resends after gap, however many are waiting.
func Pester(gap time.Duration) RefusalPolicy {
	return func() (bool, time.Duration) { return true, gap }
}
