package replica

import "testing"

func TestWhatWaitsAtTheBrakeTakesNoRoomFromOtherTenants(t *testing.T) {
	r := &Replica{controller: controller{window: overloadWindow, limit: minWindow}}
	r.brake.held = make([]heldTask, 10_000)
	if free := r.QueueLimit() - len(r.brake.held); free < minWindow {
		t.Errorf("%d places are free", free)
	}
}
