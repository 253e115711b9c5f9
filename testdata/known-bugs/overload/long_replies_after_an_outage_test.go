// Copy to: internal/core/engine

package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestOrdersWithLongRepliesGetNoOtherHospitalRefusedOnceTheirCabinetIsBack(t *testing.T) {
	b := heavyCell(t)
	b.surprise(1)
	number := b.Epoch("cabinet").Number + 1
	b.apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "cabinet", Number: number, Nonce: number}}})
	probe := b.Epoch("cabinet").Stream()[0].Call
	b.apply(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: probe, Body: []byte(`{"ref":"r","released":true,"remaining":1}`)}}})
	if b.tick(1); !b.admits("h2") {
		t.Error("the other cabinet's order was refused")
	}
}
