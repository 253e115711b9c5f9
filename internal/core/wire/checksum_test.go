package wire_test

import (
	"errors"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAFlipOfAnyBitOfAnEntryIsCaught(t *testing.T) {
	entry := &wire.Entry{StampUs: 1_800_000_000_000_000, TickMs: 100, Build: 7}
	if _, err := wire.DecodeEntry(wire.EncodeEntry(entry)); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(wire.EncodeEntry(entry)) {
		spoiled := wire.EncodeEntry(entry)
		spoiled[bit/8] ^= 1 << (bit % 8)
		if _, err := wire.DecodeEntry(spoiled); !errors.Is(err, wire.ErrSpoiled) {
			t.Errorf("with bit %d flipped, decoding it gives the error %v", bit, err)
		}
	}
}
