// Copy to: internal/setup/access

package access

import (
	"testing"
	"time"
)

// This machine's clock is two hours behind. The JWT was good for one, so by the cell's time it has expired.
func TestAReplicaWhoseClockIsBehindTakesNoExpiredJWT(t *testing.T) {
	keeper, north, _ := twoIssuers(t)
	own := time.Now()
	token := north.sign(claims{"nbf": own.Unix(), "exp": own.Add(time.Hour).Unix()})
	keeper.Follow(logAt{nowMS: own.Add(2 * time.Hour).UnixMilli()})
	if _, err := keeper.Check(token); err == nil {
		t.Error("it took a JWT that expired an hour ago")
	}
}
