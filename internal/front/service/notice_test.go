package service_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/pharmacy"
)

// A noticeTaker has the record "old" on its disk, and notes the id of each command that is a notice.
type noticeTaker struct {
	service.Replica
	service.Stored
	noticed []string
}

func (*noticeTaker) MayHaveRecord(_, _ string) bool { return true }
func (*noticeTaker) HasRecord(_, id string) bool    { return id == "old" }

func (n *noticeTaker) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	n.noticed = append(n.noticed, request.Command.GetNotice().GetId())
	return replica.Answer{Request: request, Refusal: engine.Halted}
}

func TestOnlyACommandAboutAStoredRecordFollowsANotice(t *testing.T) {
	taker, grant := &noticeTaker{}, adminGrant(t, t.TempDir(), "rph")
	front := service.New(pharmacy.Definition, taker)
	for _, id := range []string{"old", "new"} {
		_, _ = front.Cancel(t.Context(), grant, "h1", id, "a test", 0)
		_, _ = front.Override(t.Context(), grant, "h1", id, "a test", 0)
	}
	if got := fmt.Sprintf("%q", taker.noticed); got != `["old" "" "old" "" "" ""]` {
		t.Errorf("the commands gave notice of %s", got)
	}
}

// A lateNoticer is too slow for a notice.
type lateNoticer struct{ *noticeTaker }

func (n lateNoticer) Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer {
	if request.Command.GetNotice() != nil {
		return replica.Answer{Request: request, Unavailable: true}
	}
	return n.noticeTaker.Do(ctx, request, wait)
}

func TestACommandFollowsANoticeThatIsLate(t *testing.T) {
	taker := &noticeTaker{}
	_, _ = service.New(pharmacy.Definition, lateNoticer{taker}).Cancel(t.Context(), adminGrant(t, t.TempDir(), "rph"), "h1", "old", "a test", 0)
	if len(taker.noticed) != 1 {
		t.Error("the cancellation was never proposed")
	}
}
