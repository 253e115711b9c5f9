package agreed_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/agreed"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

func TestADoorMustKnowOfEveryChangeEvenIfTheTextIsPutBack(t *testing.T) {
	state := &wire.EngineState{NowMs: 1_000_000, Timekeeping: &wire.Timekeeping{}, Settings: &wire.Settings{RetentionMs: 1000, Agreed: "first"}}
	a := ages.New(state, new(homes.New("a", nil, nil)))
	texts := agreed.New(present.Of(state), &a)
	known := texts.Terms(nil)
	if texts.IsMisread(known.Agreed.Mark) || texts.IsMisread(0) || texts.Terms(known) != known {
		t.Fatal("a door that knows the cell's terms misreads, or gets new ones")
	}
	for _, text := range []string{"second", "first"} {
		settings := state.Settings.WithAgreed(text)
		a.ChangeAgreed(settings)
		if state.Settings = settings; !texts.IsMisread(known.Agreed.Mark) {
			t.Errorf("the old mark passes under the %s text", text)
		}
	}
	if now := texts.Terms(known); len(now.Former) != 2 || texts.IsMisread(now.Agreed.Mark) {
		t.Errorf("the terms are now %+v", now)
	}
}
