// Copy to: internal/node/credentials

package credentials

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// N825. The 401 was for one facility, and the token is good for the others.
func TestOne401DoesNotBarATokenWhileTheProviderIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := issuing(func(at time.Duration) (string, time.Duration) {
			if at > 0 {
				return "", 0
			}
			return "good", time.Hour
		})
		c.Rejected(http.Header{"Authorization": {authorization(t, c)}})
		if got := authorization(t, c); got != "Bearer good" {
			t.Errorf("got %q", got)
		}
	})
}
