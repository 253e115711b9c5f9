package fair

import "testing"

func TestFloodsShareEquallyAndLeaveAsMuchAgain(t *testing.T) {
	var share Share
	const limit = 120
	floods := []string{"a", "b", "c"}
	for range limit {
		for _, tenant := range floods {
			if share.Room(tenant, limit) {
				share.Take(tenant)
			}
		}
	}
	for _, tenant := range floods {
		if held := share.Held(tenant); held != limit/4 {
			t.Errorf("%s holds %d of %d", tenant, held, limit)
		}
	}
	if !share.Room("quiet", limit) {
		t.Error("a quiet tenant has no room")
	}
}

func TestTheLimitHoldsAndWhatIsReleasedIsForgotten(t *testing.T) {
	var share Share
	share.Take("a")
	share.Take("b")
	if share.Room("c", 2) {
		t.Error("there is room beyond the limit")
	}
	share.Release("a")
	share.Release("b")
	if !share.Room("c", 2) || len(share.held) != 0 {
		t.Errorf("after the releases it holds %+v", share)
	}
}
