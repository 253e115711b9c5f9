package intake

import (
	"strings"
	"time"
)

// Reading a message takes time for each of its parts, and a part may be only two bytes long. So
// its length says little, and a door has its sender pay for what is beyond a usual order's.
const (
	partWork  = 4 * time.Microsecond
	usualWork = 512 * partWork
	// bytesPerPart is how much plain text takes as long as a part does.
	bytesPerPart = 16
)

// Parts returns about how many parts a text has, if each follows one of the marks.
func Parts(text, marks string) int {
	parts := len(text) / bytesPerPart
	for _, mark := range marks {
		parts += strings.Count(text, string(mark))
	}
	return parts
}

// ExtraWork returns about how much longer than a usual order so many parts take to read.
func ExtraWork(parts int) time.Duration { return max(0, time.Duration(parts)*partWork-usualWork) }
