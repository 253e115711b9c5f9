package shim_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

func TestALongSilenceDoesNotSlowTheNextDial(t *testing.T) {
	r := newRig(t)
	r.Silence = time.Hour
	lost := r.connection

	r.Disconnected(lost)
	r.wait(time.Second)

	if r.connection == lost {
		t.Error("the shim has not dialled again")
	}
}

func TestALongSilenceDoesNotSlowTheResendOfALostReport(t *testing.T) {
	r := startIncarnation(t, 1, nil, nil)
	r.Silence = time.Hour

	r.sent = nil
	r.wait(2 * time.Second)

	if len(reported(r, (*wire.Command).GetOpenEpoch)) == 0 {
		t.Error("the shim has not asked for its epoch again")
	}
}
