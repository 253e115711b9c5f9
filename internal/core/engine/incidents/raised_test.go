package incidents

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestRaisedIncidentsAreBoundedAndOnlyTheCrowdedTenantLosesAny(t *testing.T) {
	l := New(nil, nil)
	add := func(tenant string, number int) string {
		l.MakeRoomForRaised()
		call := fmt.Sprintf("a:%06d:%s:m~m:formulary:1", number, tenant)
		l.all = append(l.all, &wire.Incident{Id: call, Call: call, AtMs: int64(number), Raised: true, Stray: true})
		l.list(l.all[len(l.all)-1])
		return call
	}
	quiet, oldest := add("quiet", 1), add("noisy", 2)
	for number := range maxRaised {
		add("noisy", 3+number)
	}
	if len(l.all) != maxRaised || l.Find(quiet) == nil || l.Find(oldest) != nil || l.IsFull() {
		t.Errorf("it has %d, the quiet tenant's is %v, the other's oldest is %v, and that it is full is %t", len(l.all), l.Find(quiet), l.Find(oldest), l.IsFull())
	}
}
