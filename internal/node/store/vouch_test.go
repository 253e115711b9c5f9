package store_test

import (
	"errors"
	"testing"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
)

func TestAStoppedDiskOfAnotherMachineNeedsTheWordThatItIsOff(t *testing.T) {
	const here, elsewhere = 1, 3
	for name, test := range map[string]struct {
		trustedOn uint64
		word      replica.Word
		want      error
	}{
		"it is this machine's":      {trustedOn: here},
		"an earlier build wrote it": {},
		"it is another's":           {trustedOn: elsewhere, want: replica.ErrOtherMachine},
		"it is of one that's off":   {trustedOn: elsewhere, word: replica.Word{OldMachineIsOff: true}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(t)
			must(t, d.WriteLog(&replica.LogWrite{Head: &wire.LogHead{Marker: &wire.Marker{Incarnation: 1, Syncs: 1}, Machine: test.trustedOn}}))
			d.close()
			if err := store.Vouch(d.options, here, test.word); !errors.Is(err, test.want) {
				t.Fatalf("the vouch gave %v, want %v", err, test.want)
			}
			if d.reopen(); d.saved.Marker.GetVouched() != (test.want == nil) {
				t.Errorf("the marker is %v", d.saved.Marker)
			}
		})
	}
}
