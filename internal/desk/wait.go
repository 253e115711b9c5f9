package desk

import (
	"strconv"
	"strings"
	"time"
)

// MaxWait is the longest that a client may ask to wait.
const MaxWait = 2 * time.Minute

// PreferredWait reads RFC 7240's wait from the values of a Prefer header. As that
// asks, it ignores what it can't read.
func PreferredWait(headers []string) time.Duration {
	for _, header := range headers {
		for preference := range strings.SplitSeq(header, ",") {
			preference, _, _ = strings.Cut(preference, ";")
			name, value, _ := strings.Cut(preference, "=")
			seconds, err := strconv.ParseFloat(strings.Trim(value, ` "`), 64)
			if strings.EqualFold(strings.TrimSpace(name), "wait") && err == nil && seconds >= 0 {
				return time.Duration(min(seconds, MaxWait.Seconds()) * float64(time.Second))
			}
		}
	}
	return DefaultWait
}
