package migrate

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestEveryLibraryOfFormat12BecomesLibrary3(t *testing.T) {
	for _, version := range []*wire.CellVersion{nil, {}, {Library: 1, Rules: 4}, {Library: 2}} {
		converted, err := Convert(12, "a", nil, wire.Marshal(&wire.EngineState{Settings: &wire.Settings{}, Version: version}), mapTable{})
		state := &wire.EngineState{}
		if err != nil || state.UnmarshalVT(converted) != nil {
			t.Fatalf("%s gave %x, with %v", version.Text(), converted, err)
		}
		if want := (&wire.CellVersion{Library: 3, Rules: version.GetRules()}); !state.Version.EqualVT(want) {
			t.Errorf("%s became %s", version.Text(), state.Version.Text())
		}
	}
}

func TestABackupThatWasTakenUnderAFenceConverts(t *testing.T) {
	if _, err := ConvertBackup(12, "a", nil, made(func(state *message) { state.addChild(52) }), mapTable{}); err != nil {
		t.Error(err)
	}
}
