package engine_test

import (
	"slices"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestEachChangeThatAPersonMakesIsInThePatientsTrailOnce(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Empty)
	for range 2 {
		showLog(c, call, false, et.Released)
		closeCall(c, call)
	}
	var got []string
	for _, event := range c.View(c.Disk).EventsAbout(et.Hospital, "ann", nil, 0) {
		got = append(got, event.By+" "+event.What+" "+event.Id)
	}
	if want := []string{"pat resolution o1", "olga evidence o1", "pat incident o1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
