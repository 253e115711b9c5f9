package incidents

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
)

func TestTheViewsAreAlwaysThoseThatARestartWouldMake(t *testing.T) {
	random, own := rand.New(rand.NewPCG(1, 2)), homes.New("a", nil, nil)
	l := New(&own, nil)
	for now := range int64(3000) {
		call := fmt.Sprintf("a:%d:h%d:o%d:billing:1", 1+random.IntN(3), random.IntN(3), random.IntN(9))
		incident := &wire.Incident{Id: call + "/kind", Call: call, Raised: random.IntN(2) == 0, AtMs: now}
		switch random.IntN(4) {
		case 0:
			l.Open(incident, now)
		case 1:
			l.Adopt(incident)
		case 2:
			if found := l.Find(incident.Id); found != nil {
				found.Closed = &wire.Signature{AtMs: now}
			}
		default:
			l.Expire(now-20, func(string) bool { return false })
		}
		want := viewsOf(l.All())
		if !slices.Equal(l.proofs, want.proofs) || !reflect.DeepEqual(l.byTask, want.byTask) || !reflect.DeepEqual(l.raised, want.raised) {
			t.Fatalf("they differ after step %d", now)
		}
	}
}

func TestWhatEachTaskAsksLooksAtNoOtherRaisedIncident(t *testing.T) {
	own := homes.New("a", nil, nil)
	l := New(&own, nil)
	for number := range 100 {
		call := fmt.Sprintf("a:%d:h1:m%d~m:formulary:1", number+1, number)
		l.Open(&wire.Incident{Id: call + "/unknown_dose", Call: call, Raised: true}, 1)
	}
	l.all = make([]*wire.Incident, len(l.all)) // To walk these is to panic.
	if len(l.CopyOfTask("h1", "m7~m")) != 1 || len(l.CopyOfTask("h1", "o1")) != 0 || len(l.Proofs()) != 0 {
		t.Error("a task's incidents are not its own")
	}
	if l.IsFull() || len(l.Culprits()) > 0 || l.RoomForEvidence("h1") != nil || len(l.Relays("shim", func(string) int64 { return 0 })) > 0 {
		t.Error("raised incidents count as proofs")
	}
}
