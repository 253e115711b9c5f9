package replica_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// A peer that forgot a claim in a crash could count again beside the earlier life: at once if it has a
// marker, or by rejoining if the others had not yet synced the claim either.
func TestAClaimStandsOnAnUnsyncedWordOnlyIfThatCannotBeForgotten(t *testing.T) {
	for name, test := range map[string]struct {
		hung          int
		marker        *wire.Marker
		early, stands bool
	}{
		"it has no marker":               {hung: 1, stands: true},
		"it has a marker":                {hung: 1, marker: &wire.Marker{Incarnation: 1}},
		"it spoke before the other ones": {hung: 1, early: true},
		"two have not synced":            {hung: 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.restartAll(replica.Saved{Marker: test.marker})
			for id := 1; id <= test.hung; id++ {
				c.stuck[id] = true
			}
			c.garble = func(from uint64, message *wire.PeerMessage) {
				if heartbeat := message.Heartbeat; test.early && from == 1 && heartbeat != nil {
					heartbeat.AfterStampUs = min(heartbeat.AfterStampUs, 1)
				}
			}
			if c.run(2 * time.Second); c.replicas[5].Status().Trusted != test.stands {
				t.Errorf("replica 5 has %+v", c.replicas[5].Status())
			}
		})
	}
}
