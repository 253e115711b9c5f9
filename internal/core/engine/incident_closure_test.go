package engine_test

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAClosureIsAcceptedOnlyIfItsNoteIsKept(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Empty)
	c.ReplyTo(call, et.Released)
	want := func(by, why string, refusal engine.Refusal, mention string) {
		t.Helper()
		got := c.Commit(&wire.Command{Kind: &wire.Command_Closure{Closure: &wire.Closure{Call: call, By: by, Why: why}}})
		if got.Refusal != refusal || !strings.Contains(got.Why, mention) {
			t.Errorf("%s, saying %q, got %+v", by, why, got)
		}
	}
	want("asha", "told the ward", engine.Accepted, "")
	want("asha", "told the ward", engine.Accepted, "")
	want("asha", "and the doctor", engine.AlreadyClosed, `"told the ward"`)
	want("ben", "told the ward", engine.AlreadyClosed, "asha closed it")

	c.Tick(time.Second)
	showLog(c, call, false, et.Released, `{"released":true,"remaining":92}`)
	want("ben", "saw the repeat", engine.Accepted, "")
	want("asha", "told the ward", engine.Accepted, "")
	want("cy", "me too", engine.AlreadyClosed, "ben closed it")
}

func TestATaskHasItsOwnIncidentsAndNotThoseOfAnEarlierOneUnderItsID(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Empty)
	c.ReplyTo(call, et.Released)
	for _, other := range [][2]string{{et.Hospital, "o"}, {"o1", "cabinet"}, {"h2", "o1"}} {
		if found := c.IncidentsOf(other[0], other[1]); len(found) != 0 {
			t.Errorf("%s has %v", other, found)
		}
	}
	c.Tick(time.Duration(c.Settings().RetentionMs)*time.Millisecond + time.Hour)
	if c.Record(et.Hospital, "o1") != nil || len(c.IncidentsOf(et.Hospital, "o1")) != 1 {
		t.Fatal("the open incident should outlast the record")
	}
	if !c.Offer(c.Order("o1", "bob", "aspirin")).Created || len(c.IncidentsOf(et.Hospital, "o1")) != 0 {
		t.Error("a new order should take the id, and not the incident")
	}
}
