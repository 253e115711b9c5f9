package replica_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestARaiseIsProposedWithItsReplicasAgreedText(t *testing.T) {
	r := newCell(t).replicas[1]
	r.Settings = r.Settings.WithAgreed("ids are in ORC-2")
	for library, want := range []string{"", "ids are in ORC-2"} {
		raise := &wire.Raise{To: &wire.CellVersion{Library: uint32(library)}}
		act := &wire.Act{Id: 1, Kind: &wire.Act_Raise{Raise: raise}}
		r.Submit(&replica.Request{Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}})
		if raise.Agreed != want {
			t.Errorf("a raise to library %d has %q", library, raise.Agreed)
		}
	}
}
