package subjects_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/wire"
)

// newStore returns one with a function that changes it, and counts the dockets that are altered.
func newStore() (*subjects.Store, func(id string, datedNS int64, change *wire.SubjectChange) int) {
	state := &wire.EngineState{NowMs: 1_000_000, Timekeeping: &wire.Timekeeping{}, Settings: &wire.Settings{RetentionMs: 1000}}
	tb, h := tabletest.New(), homes.New("a", nil, nil)
	dockets := docket.New(tb, state, new(ages.New(state, &h)))
	store := subjects.New(dockets, state, &h, tb.Fail)
	return store, func(id string, datedNS int64, change *wire.SubjectChange) int {
		altered, _ := store.Weigh(&wire.Revise{Tenant: "h1", Key: id, DatedNs: datedNS, Change: wire.Marshal(change)})
		for _, outcome := range altered {
			store.NoteWrite("h1", subjects.Claim(outcome.ID))
			dockets.Revise(ondisk.AppendStateKey(nil, "h1", subjects.Claim(outcome.ID), false), outcome.Verdict, 0, nil)
		}
		return len(altered)
	}
}

func TestAPairsChangesLeaveTheSameLinkInAnyOrder(t *testing.T) {
	type said struct {
		datedNS int64
		undoes  bool
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		store, change := newStore()
		var sent []said
		latest := map[bool]int64{}
		for range 1 + random.IntN(6) {
			s, ends := said{1 + random.Int64N(4), random.IntN(2) == 0}, []string{"p1", "p2"}
			first := random.IntN(2)
			change(ends[first], s.datedNS, &wire.SubjectChange{Other: ends[1-first], Undo: s.undoes})
			sent, latest[s.undoes] = append(sent, s), max(latest[s.undoes], s.datedNS)
		}
		want := latest[false] >= latest[true]
		if (len(store.IDs("h1", "p1")) == 2) != want || (len(store.IDs("h1", "p2")) == 2) != want {
			t.Fatalf("after %+v, that they are linked should be %t", sent, want)
		}
	}
}

func TestReadersAreFoundUnderEachIDUntilTheyAreRemoved(t *testing.T) {
	var readers subjects.Readers
	both := &wire.Subject{Linked: []string{"p1"}, Others: []*wire.OtherSubject{{Id: "p3", Linked: []string{"p2"}}}}
	readers.Add("h1", both, 9)
	readers.Add("h1", &wire.Subject{Linked: []string{"p2"}}, 4)
	if found := readers.Of("h1", "p2"); !slices.Equal(found, []uint64{4, 9}) || readers.Of("h2", "p2") != nil {
		t.Errorf("p2 has the readers %v, or another tenant's has some", found)
	}
	if readers.Remove("h1", both, 9); readers.Of("h1", "p1") != nil || len(readers.Of("h1", "p2")) != 1 {
		t.Error("a reader that was removed is still found, or has taken another with it")
	}
}

func TestLinkedIDsShareACutOffAndKeepItWhenTheLinkIsUndone(t *testing.T) {
	store, changeAt := newStore()
	change := func(id string, change *wire.SubjectChange) int { return changeAt(id, 50, change) }
	change("p1", &wire.SubjectChange{Other: "p2"})
	change("p2", &wire.SubjectChange{Other: "p3"})
	change("p1", &wire.SubjectChange{CutOff: "discharge"})
	if ids := store.IDs("h1", "p3"); !slices.Equal(ids, []string{"p3", "p1", "p2"}) || store.Standing("h2", "p3") != nil {
		t.Errorf("p3 has the ids %v, or another tenant's has a standing", ids)
	}
	changeAt("p2", 51, &wire.SubjectChange{Other: "p3", Undo: true})
	if change("p2", &wire.SubjectChange{Other: "p3"}) > 0 {
		t.Error("a resend of the link has brought it back")
	}
	alone := store.Standing("h1", "p3")
	if len(alone.GetLinked()) > 0 || store.CutOffOf(nil, "h1", alone, &planning.Plan{DatedNS: 49}) == nil || store.CutOffOf(nil, "h1", alone, &planning.Plan{DatedNS: 50}) != nil {
		t.Errorf("p3 is left with %v", alone)
	}
}
