package migrate

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestTheAgreedTextOfFormat12BecomesAFormerOne(t *testing.T) {
	for _, text := range []string{"", "by placer"} {
		old := &wire.EngineState{
			NowMs: 9000, Settings: &wire.Settings{AheadMs: 300, Agreed: text}, FormerlyAgreed: []*wire.FormerlyAgreed{{Text: "by filler", UntilMs: 5000}},
		}
		converted, err := Convert(12, "a", nil, wire.Marshal(old), mapTable{})
		state := &wire.EngineState{}
		if err != nil || state.UnmarshalVT(converted) != nil {
			t.Fatalf("%q gave %x, with %v", text, converted, err)
		}
		got, want := &wire.EngineState{Settings: state.Settings, FormerlyAgreed: state.FormerlyAgreed}, &wire.EngineState{
			Settings:       &wire.Settings{AheadMs: 300},
			FormerlyAgreed: []*wire.FormerlyAgreed{{Text: "by filler", UntilMs: 5000, LatestDateMs: 5300}, {Text: text, UntilMs: 9000, LatestDateMs: 9300}},
		}
		if !got.EqualVT(want) {
			t.Errorf("%q became %v", text, got)
		}
	}
}
