// Copy to: internal/core/engine

package engine_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

// No dose leaves, so the register is never called, and stays on probation. The orders all come before any bin is found empty.
func TestOrdersForEmptyBinsDoNotFailAfterAShortOutageOfTheRegister(t *testing.T) {
	r := newRush(t, false, nil)
	r.listing, r.release = allControlled, `{"ref":"r","released":false,"remaining":0}`
	r.apply(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "register", Number: 1, Nonce: 1}}})
	for range 50 {
		for range 6 {
			r.offer("h", fmt.Sprint(r.orders))
		}
		r.step()
	}
	r.reopen(&wire.OpenEpoch{System: "register"})
	r.wantServed(1)
}
