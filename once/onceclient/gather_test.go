package onceclient

import (
	"errors"
	"testing"
	"time"
)

func TestACellThatDoesNotAnswerHidesNoOtherCellsDoubtsOrIncidents(t *testing.T) {
	well, down := newFakeReplica(t, answer(200, `[{"call":"a:1:t:x:card:1"}]`)), newFakeReplica(t, answer(503, `{}`))
	c := connect(t, []*fakeReplica{down}, []*fakeReplica{well})
	c.options.Stragglers = time.Millisecond
	doubts, doubtsErr := c.Doubts(t.Context(), "")
	incidents, incidentsErr := c.Incidents(t.Context(), false)
	for _, err := range []error{doubtsErr, incidentsErr} {
		if unreached, _ := errors.AsType[*UnreachedError](err); !unreached.Lacks(down.URL) || unreached.Lacks(well.URL) || len(doubts) != 1 || len(incidents) != 1 {
			t.Errorf("the doubts are %v and the incidents %v, with error %v", doubts, incidents, err)
		}
	}
}
