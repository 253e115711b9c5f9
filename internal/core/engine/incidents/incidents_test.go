package incidents_test

import (
	"fmt"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

func opened(calls map[string]int) *incidents.Ledger {
	ledger := incidents.New(new(homes.New("a", nil, nil)), nil)
	for tenant, count := range calls {
		for n := range count {
			call := fmt.Sprintf("a:%d:%s:o%d:cabinet:1", n, tenant, n)
			ledger.Open(&wire.Incident{Id: call + "/kind", Call: call, Instance: tenant}, 100)
		}
	}
	return &ledger
}

func TestAnIncidentIsOpenedOnceAndKeptUntilClosedOldAndPastProof(t *testing.T) {
	ledger := opened(map[string]int{"h1": 1})
	incident := ledger.All()[0]
	if ledger.Open(&wire.Incident{Id: incident.Id}, 200) {
		t.Error("the same proof opens another")
	}
	outlasts := func(expiredMS int64, known bool) bool {
		ledger.Expire(expiredMS, func(string) bool { return known })
		return ledger.Find(incident.Id) != nil
	}
	if !outlasts(1000, false) {
		t.Fatal("an open one has expired")
	}
	if incident.Closed = (&wire.Signature{AtMs: 500}); !outlasts(499, false) || !outlasts(500, true) || outlasts(500, false) {
		t.Error("a closed one should go once its closure is old and its call unknown")
	}
}

func TestAFloodIsBlamedOnItsInstanceAndLeavesOthersRoomForEvidence(t *testing.T) {
	if ledger := opened(map[string]int{"h1": 512}); ledger.RoomForEvidence("h1") == nil || ledger.RoomForEvidence("h2") != nil || ledger.IsFull() {
		t.Error("h1 alone should have no room")
	}
	if ledger := opened(map[string]int{"h1": 2000, "h2": 48}); !ledger.IsFull() || !slices.Equal(ledger.Culprits(), []string{"cabinet/h1"}) {
		t.Errorf("full: %t, because of %v", ledger.IsFull(), ledger.Culprits())
	}
}
