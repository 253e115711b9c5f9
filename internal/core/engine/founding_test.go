package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func TestOnlyTheFenceOfBlankDisksIsLiftedWithNoReplay(t *testing.T) {
	witness := &wire.Command{Kind: &wire.Command_Testimony{Testimony: lostHistory}}
	replay := &wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: 1}}}}
	found := &wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_Found{Found: true}}}}
	for name, test := range map[string]struct {
		commands []*wire.Command
		halt     string
	}{
		"nobody acts":             {nil, engine.Fenced},
		"it is founded":           {[]*wire.Command{found}, ""},
		"a witness spoke first":   {[]*wire.Command{witness, found}, engine.Fenced},
		"a witness speaks later":  {[]*wire.Command{found, witness}, engine.Fenced},
		"a replay has been begun": {[]*wire.Command{replay, found}, engine.Fenced},
	} {
		t.Run(name, func(t *testing.T) {
			e, err := engine.Restore("a", pharmacytest.Rules, et.Disk{}, nil)
			if err != nil {
				t.Fatal(err)
			}
			settings := et.New(t).Settings()
			e.Begin(&wire.Entry{Settings: settings, Unchartered: true})
			for _, command := range test.commands {
				e.Apply(command)
			}
			e.End()
			// A later leader may repeat the founding, before it has applied the first.
			e.Begin(&wire.Entry{Settings: settings, Unchartered: test.halt == ""})
			if e.End(); e.Halt() != test.halt {
				t.Errorf("the halt is %q, want %q", e.Halt(), test.halt)
			}
		})
	}
}
