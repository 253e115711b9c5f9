package callid

import (
	"fmt"
	"strings"
)

// A mark is the id of no call. An instance is asked to settle it as a cell is fenced, which leaves a void in its
// action log. So a copy of the log that has the mark was made after that, whatever the file's dates say.

// markPart has the number 0, which no call has.
const markPart = ":0:mark:"

// Mark returns the one that a fence with that nonce leaves in the log of one instance of the system.
func Mark(cell string, nonce uint64, system string, instance uint64) string {
	return fmt.Sprintf("%s%s%016x-%x:%s:0", cell, markPart, nonce, instance, system)
}

// IsMark reports whether the id is that of any fence's mark.
func IsMark(id string) bool {
	end := strings.IndexByte(id, ':')
	return end > 0 && strings.HasPrefix(id[end:], markPart)
}
