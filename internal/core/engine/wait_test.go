package engine_test

import (
	"slices"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/pharmacy"
)

func wantWaits(t *testing.T, c *et.Cell, id string, want ...record.Wait) {
	t.Helper()
	task, err := record.Decode(pharmacy.Definition, c.Record(et.Hospital, id))
	if err != nil {
		t.Fatal(err)
	}
	got := task.Timeline().Waits
	for i := range got {
		got[i].AfterUS = 0
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s waited %+v, want %+v", id, got, want)
	}
}

func TestATimelineSaysWhereAnOrderWaitedAndBehindWhat(t *testing.T) {
	c := et.New(t)
	c.Open("cabinet", et.Neither)
	c.Place(c.Order("first", "ann", "aspirin"), et.Free)
	placeAtOnce(c, c.Order("same-patient", "ann", "aspirin"), et.Free)
	c.Place(c.Order("same-bin", "bob", "aspirin"), et.Free)
	for _, id := range []string{"first", "same-patient", "same-bin"} {
		c.Reply("cabinet", id, et.Released)
	}
	c.Want("same-bin", "dispensed")
	wantWaits(t, c, "first")
	wantWaits(t, c, "same-patient", record.Wait{Cause: "queue", BehindPosition: 1, BehindID: "first"})
	wantWaits(t, c, "same-bin", record.Wait{Call: "cabinet", Cause: "queue", BehindPosition: 2, BehindID: "same-patient"})
}

func TestATimelineNamesTheCallInDoubtOrTheSystemThatIsAway(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("lost", "ann", "aspirin"), et.Free)
	c.Open("cabinet", et.Ordered)
	c.Place(c.Order("behind", "bob", "aspirin"), et.Free)
	wantWaits(t, c, "behind", record.Wait{Call: "cabinet", Cause: "doubt", BehindPosition: 1, BehindID: "lost"})

	c.Close("register")
	c.Place(c.Order("controlled", "cat", "morphine"), et.Controlled)
	wantWaits(t, c, "controlled", record.Wait{Call: "cabinet", Cause: "system_away", System: "register"})
}
