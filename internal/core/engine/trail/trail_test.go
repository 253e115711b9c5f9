package trail_test

import (
	"fmt"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/engine/trail"
	"larchfield.example/unidose/internal/core/wire"
)

func TestASubjectsEventsAreFoundAcrossBlocksOnceEachUntilTheyExpire(t *testing.T) {
	tb := tabletest.New()
	tr := trail.Open(tb, &wire.TrailState{})
	for n := range uint64(3000) {
		events := &wire.Events{Replica: "r1", Id: n, Events: []*wire.Event{{Tenant: "h1", Subject: fmt.Sprint("p", n%1000)}}}
		for range 2 {
			tr.Take(events, trail.Time{NowMS: int64(n + 1)})
		}
	}
	found := func() (numbers []uint64) {
		for number, event := range tr.Freeze(new(tb.Freeze(tabletest.Disk{}))).About("h1", "p7", nil, 0) {
			if event.Subject == "p7" {
				numbers = append(numbers, number)
			}
		}
		return numbers
	}
	if !slices.Equal(found(), []uint64{8, 1008, 2008}) {
		t.Errorf("it has %v", found())
	}
	if tr.Expire(3000, trail.Time{ExpiredMS: 1500}); !slices.Equal(found(), []uint64{2008}) || tb.Err() != nil {
		t.Errorf("after expiry it has %v (%v)", found(), tb.Err())
	}
}
