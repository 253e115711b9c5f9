package once_test

import (
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

// A shim takes no frame of over 32 MiB, and keeps no more than 64 MiB for a system that is slow to read.
func TestABacklogOfLongCallsIsSentAFewMegabytesAtATime(t *testing.T) {
	const tasks, mostBytes = 400, 9 << 20
	c := start(t, once.App[transfer]{Calls: []once.AnyCall{screen}, Run: func(t *once.Task, _ transfer) error {
		_, err := screen.Do(t, transfer{From: strings.Repeat("x", 30_000)})
		return err
	}})
	roomy := &wire.Settings{WindowMs: hourMS, DeadlineMs: hourMS, RetentionMs: 9 * hourMS, MaxInFlight: 32768, CallTicks: 100}
	c.commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, By: "ops", Why: "room", Kind: &wire.Act_ChangeSettings{ChangeSettings: roomy}}}})
	var admits []*wire.Command
	for i := range tasks {
		admits = append(admits, &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: "t", Id: strconv.Itoa(i), Request: []byte("{}")}}})
	}
	c.apply(&wire.Entry{}, admits...)

	for sent := 0; sent < tasks; {
		epoch := c.engine.Epoch("fraud")
		votes := epoch.Stream()
		if len(votes) == 0 || epoch.SizeVT() > mostBytes {
			t.Fatalf("after %d calls the stream has %d, of %d bytes", sent, len(votes), epoch.SizeVT())
		}
		sent += len(votes)
		c.commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "fraud", Nonce: 1, Through: uint64(sent)}}})
		if more := len(c.engine.Epoch("fraud").Stream()); more > 0 {
			t.Fatalf("%d more calls were bound before any reply", more)
		}
		var replies []*wire.Command
		for _, vote := range votes {
			replies = append(replies, &wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: []byte(yes)}}})
		}
		c.apply(&wire.Entry{}, replies...)
	}
	c.want(strconv.Itoa(tasks-1), "done")
}
