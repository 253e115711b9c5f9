package httpdoor

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/internal/front/service"
)

// maxWait is the longest that a client may ask to wait.
const maxWait = 2 * time.Minute

// PreferredWait reads RFC 7240's wait from the Prefer header. As that
// asks, it ignores what it can't read.
func PreferredWait(r *http.Request) time.Duration { return PreferredWaitOr(r, service.DefaultWait) }

// PreferredWaitOr is for a route with another default.
func PreferredWaitOr(r *http.Request, otherwise time.Duration) time.Duration {
	for _, header := range r.Header.Values("Prefer") {
		for preference := range strings.SplitSeq(header, ",") {
			preference, _, _ = strings.Cut(preference, ";")
			name, value, _ := strings.Cut(preference, "=")
			seconds, err := strconv.ParseFloat(strings.Trim(value, ` "`), 64)
			if strings.EqualFold(strings.TrimSpace(name), "wait") && err == nil && seconds >= 0 {
				return time.Duration(min(seconds, maxWait.Seconds()) * float64(time.Second))
			}
		}
	}
	return otherwise
}
