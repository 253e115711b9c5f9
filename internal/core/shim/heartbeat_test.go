package shim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/shim"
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

func TestReportsStayWithASlowLeaderForAsLongAsItTakesThem(t *testing.T) {
	r := startIncarnation(t, 1, nil, nil)
	sentTo := func(takesReports bool) map[uint64]bool {
		r.takesReports, r.sent = takesReports, nil
		r.wait(3 * time.Second)
		ids := map[uint64]bool{}
		for _, out := range r.sent {
			if len(out.Message.Reports) > 0 {
				ids[out.To] = true
			}
		}
		return ids
	}
	if ids := sentTo(true); len(ids) != 1 || !ids[1] {
		t.Errorf("while the leader took them, they went to %v", ids)
	}
	if ids := sentTo(false); len(ids) < 2 {
		t.Errorf("once it did not, they went only to %v", ids)
	}
}

func TestReportsGoBackToTheLeaderOnlyOnceItTakesThemAgain(t *testing.T) {
	r := newRig(t)
	firstTry := func(number uint64) uint64 {
		call := fmt.Sprint("dose ", number)
		r.vote(number, call, 1, 2, 3)
		r.commit()
		r.reply(call, "{}")
		i := slices.IndexFunc(r.sent, func(out shim.ToReplica) bool { return len(out.Message.Reports) > 0 })
		return r.sent[i].To
	}
	firstTry(1)
	r.wait(6 * heartbeat)
	r.commit()
	if to := firstTry(2); to == 1 {
		t.Error("a new report went first to the leader that does not hear the shim")
	}
	r.takesReports = true
	r.commit()
	if to := firstTry(3); to != 1 {
		t.Errorf("once the leader heard it again, a new report went to replica %d", to)
	}
}
