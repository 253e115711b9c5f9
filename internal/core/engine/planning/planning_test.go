package planning_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/planning"
)

func TestAClaimIsFoundByItsKindAndUnlessThatIsOverlookedItsTag(t *testing.T) {
	plan := planning.Plan{Claims: []planning.Claim{{State: "s", Key: "k"}, {State: "s", Key: "k", History: true, Tag: "a"}}}
	wanted := planning.Claim{State: "s", Key: "k", History: true, Tag: "b"}
	if exact, loose := plan.Find(wanted, false), plan.Find(wanted, true); exact != -1 || loose != 1 {
		t.Errorf("it is found at %d, and with any tag at %d", exact, loose)
	}
}
