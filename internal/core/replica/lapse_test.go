package replica

import (
	"testing"
	"time"
)

func TestStallingPeersWhoseHeartbeatsWereForgottenMakeNoMajority(t *testing.T) {
	r := &Replica{now: 3 * time.Second}
	r.ID = 1
	for _, peer := range r.others() {
		peer.heartbeatAt = r.now
		for i := range peer.lapses {
			peer.lapses[i].endedAt, peer.lapses[i].length = r.now, time.Second
		}
	}
	if found := r.measureMajority(); found != nil {
		t.Errorf("it found the majority %v", found)
	}
}
