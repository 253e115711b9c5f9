package migrate

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAConvertedSystemCountsAsJustCalled(t *testing.T) {
	old := &wire.EngineState{NowMs: 1_800_000_000_000, Epochs: []*wire.Epoch{{System: "cabinet", Number: 3}}}
	d := &disk{state: decode(wire.Marshal(old))}
	if err := dateEpochs(d); err != nil {
		t.Fatal(err)
	}
	encoded, err := d.state.encode()
	var state wire.EngineState
	if err != nil || state.UnmarshalVT(encoded) != nil || state.Epochs[0].CalledMs != old.NowMs {
		t.Fatalf("the state is %v (%v)", &state, err)
	}
}
