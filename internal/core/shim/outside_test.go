package shim_test

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

func TestEveryReplyIsHeardAfterASystemHasHungForThreeMinutes(t *testing.T) {
	r := newRig(t)
	sentOn := map[string]uint64{}
	for r.now < 3*time.Minute {
		call := fmt.Sprint("probe", len(sentOn))
		sentOn[call] = r.connection
		r.vote(1, call, 1, 2, 3)
		r.wait(r.Call + heartbeat)
		r.commit()
		r.Connected(r.connection)
		r.FromReplica(0, 1, &wire.ToShim{Epoch: r.epoch.Number})
		r.flush()
		r.commitEpoch()
	}
	for call, connection := range sentOn {
		r.FromOutside(connection, &wire.Reply{Call: call, Body: []byte("{}")})
	}
	r.flush()
	if heard := r.replies(); heard != len(sentOn) {
		t.Errorf("%d replies of %d were heard", heard, len(sentOn))
	}
}

func TestABadReplyIsReportedOnceAndIsNotSilence(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	for _, call := range []string{"dose", "dose", "never sent", ""} {
		r.BadReply(r.connection, &wire.BadReply{Call: call})
	}
	r.flush()
	if bad := reported(r, (*wire.Command).GetBadReply); len(bad) != 1 || bad[0].Call != "dose" {
		t.Errorf("it reported %v", bad)
	}
	r.commit()
	r.wait(2 * r.Call)
	if closes := reported(r, (*wire.Command).GetCloseEpoch); len(closes) > 0 {
		t.Errorf("it closed its epoch: %v", closes)
	}
}

func TestOfTwoRepliesToOneCallTheFirstStands(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	r.reply("dose", "first")
	expected := r.FromOutside(r.connection, &wire.Reply{Call: "dose", Body: []byte("second")})
	r.flush()
	if replies := reported(r, (*wire.Command).GetReply); expected || len(replies) != 1 || string(replies[0].Body) != "first" {
		t.Errorf("it reported %v, and took the second for expected: %v", replies, expected)
	}
}
