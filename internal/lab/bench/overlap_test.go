package bench

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/lab/history"
)

func TestOnlyOrdersBehindAnUnfinishedOneInALaneAreLeftOut(t *testing.T) {
	order := func(id, patient, cabinet, drug string, position, status int, dueUS int64) history.Attempt {
		return history.Attempt{
			Op: "order", Request: history.Request{Hospital: "h", OrderID: id, Patient: patient, Cabinet: cabinet, Drug: drug},
			DueUS: dueUS, EndUS: dueUS + 100, HTTP: status,
			Body: fmt.Appendf(nil, `{"position":%d,"replies":{"formulary":{"interacts":["%s-foe"]}}}`, position, drug),
		}
	}
	behind := overlapping([]history.Attempt{
		order("first", "p1", "c1", "d-foe", 1, 200, 10),
		order("same bin", "p2", "c1", "d-foe", 2, 200, 5),
		order("same drug", "p1", "c2", "d-foe", 3, 200, 20),
		order("interacting", "p1", "c1", "d", 4, 200, 20),
		order("other drug", "p1", "c1", "e", 5, 200, 20),
		order("failed", "p3", "c1", "d-foe", 6, 424, 90),
		order("afterwards", "p1", "c1", "d-foe", 7, 200, 150),
	})
	if got, want := slices.Sorted(maps.Keys(behind)), []string{"interacting", "same bin", "same drug"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
