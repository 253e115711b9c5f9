package shim_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func (r *rig) wantReplies(want ...string) {
	r.t.Helper()
	var got []string
	for _, reply := range reported(r, (*wire.Command).GetReply) {
		got = append(got, reply.Call)
	}
	if got = slices.Compact(got); !slices.Equal(got, want) {
		r.t.Fatalf("the shim has reported replies to %q, want %q", got, want)
	}
}

func TestAReplyThatTheCellCouldNotPlaceIsReportedAgainWithItsID(t *testing.T) {
	r := newRig(t)
	for i, call := range []string{"placed", "gone"} {
		r.vote(uint64(i+1), call, 1, 2, 3)
		r.reply(call, "{}")
	}
	r.wantReplies("#1", "#2")
	r.commitBut(&wire.Unplaced{Nonce: r.epoch.Nonce, Number: 2}, &wire.Unplaced{Nonce: r.epoch.Nonce + 1, Number: 1})
	r.wantReplies("gone")
	r.commitBut(&wire.Unplaced{Nonce: r.epoch.Nonce, Number: 2})
	r.wait(silence)
	r.wantReplies()
}

func TestAReplyThatIsSentAgainOrJournaledHasItsID(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	r.reply("dose", "{}")
	r.wait(silence)
	r.wantReplies("#1", "dose")
	startIncarnation(t, 2, r.epoch, r.journal).wantReplies("dose")
}

func TestAReplyThatOutlivesItsEpochHasItsID(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3)
	r.Worn(r.connection)
	r.reply("dose", "{}")
	r.wantReplies("dose")
}
