package intake

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
)

// Occurrence returns a short digest of the numbers that a message gives its order
// besides the id, in whatever order they come, or "" if there are none. They are only
// ever compared with those of a resend, so they need not be kept.
func Occurrence(numbers []string) string {
	if len(numbers) == 0 {
		return ""
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", slices.Sorted(slices.Values(numbers))))
	return hex.EncodeToString(sum[:12])
}
