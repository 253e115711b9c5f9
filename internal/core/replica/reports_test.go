package replica_test

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestAShimSpeaksOnlyInItsOwnNameAndOnlyOfItsOwnEpoch(t *testing.T) {
	const secret, thiefsSecret = 7, 8
	nonce := wire.NonceOf(secret)
	c := newCell(t)
	r, reports := c.replicas[1], uint64(0)
	report := func(shim string, command *wire.Command) {
		reports++
		r.FromShim(shim, "cabinet", &wire.FromShim{Holds: []*wire.Hold{{Nonce: nonce}}, Reports: []*wire.Report{{Id: reports, Sections: wire.SectionsOf(command)}}})
		for _, peer := range c.replicas[1:] {
			peer.FromShim("shim", "cabinet", &wire.FromShim{Holds: []*wire.Hold{{Nonce: nonce}}})
		}
		c.run(100 * time.Millisecond)
	}
	open := func(number, nonce, secret uint64, name string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "cabinet", Number: number, Nonce: nonce, Secret: secret, Shim: name}}}
	}
	closing := func(secret uint64) *wire.Command {
		return &wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "cabinet", Number: 1, Nonce: nonce, Secret: secret, Forwarded: new(uint64(0))}}}
	}
	report("shim", open(1, nonce, secret, "shim"))

	// A thief has the shim's name, and the nonce that replicas tell to every shim.
	report("shim", closing(thiefsSecret))
	report("shim", closing(nonce))
	report("shim", &wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "cabinet", Nonce: nonce, Through: 1}}})
	report("shim", &wire.Command{Kind: &wire.Command_Unsent{Unsent: &wire.Unsent{System: "cabinet", Nonce: nonce, Number: 1, Secret: thiefsSecret}}})
	report("shim", open(2, nonce, thiefsSecret, "shim"))
	report("standby", open(2, wire.NonceOf(thiefsSecret), thiefsSecret, "shim"))
	if epoch := r.Engine().Epoch("cabinet"); epoch.Number != 1 || !epoch.Open || r.RefusedReports() != 6 {
		t.Fatalf("the epoch is %v, after %d refusals", epoch, r.RefusedReports())
	}
	if report("shim", closing(secret)); r.Engine().Epoch("cabinet").Open {
		t.Error("its holder could not close it")
	}
}

func TestABadCommandCostsItsReportNothingElse(t *testing.T) {
	const secret = 7
	nonce := wire.NonceOf(secret)
	stray := &wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: "a:1:h1:cut-sho", Body: []byte("{}"), Unasked: true}}}
	open := &wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "cabinet", Number: 1, Nonce: nonce, Secret: secret, Shim: "shim"}}}
	c := newCell(t)
	r := c.replicas[1]
	for i, commands := range [][]*wire.Command{{stray}, {stray, open, stray}} {
		id := uint64(i + 1)
		r.FromShim("shim", "cabinet", &wire.FromShim{Holds: []*wire.Hold{{Nonce: nonce}}, Reports: []*wire.Report{{Id: id, Sections: wire.SectionsOf(commands...)}}})
		if c.run(300 * time.Millisecond); !slices.Contains(c.committedReports, id) {
			t.Errorf("report %d was not acknowledged, so its shim would send it for ever", id)
		}
	}
	if epoch := r.Engine().Epoch("cabinet"); epoch.Number != 1 || r.RefusedReports() != 3 {
		t.Errorf("the epoch is %v, after %d refusals", epoch, r.RefusedReports())
	}
}

func TestAReplyThatFindsNoCallIsSentBackWithItsReportsAcknowledgment(t *testing.T) {
	c := newCell(t)
	var b wire.Batch
	b.AddReply(batch.Reply{Call: batch.NameCall(0, 77, 5, "gone"), Body: []byte("{}")})
	c.replicas[2].FromShim("shim", "cabinet", &wire.FromShim{Reports: []*wire.Report{{Id: 9, Sections: b.Take()}}})
	c.run(300 * time.Millisecond)
	want := &wire.Unplaced{Nonce: 77, Number: 5}
	if len(c.acks) != 1 || !slices.Equal(c.acks[0].Committed, []uint64{9}) || len(c.acks[0].Unplaced) != 1 || !c.acks[0].Unplaced[0].EqualVT(want) {
		t.Errorf("the shim was told %v", c.acks)
	}
}

func TestAReportTooLongForAnEntryIsRefusedAndAcknowledged(t *testing.T) {
	c := newCell(t)
	r := c.replicas[2]
	r.FromShim("shim", "cabinet", &wire.FromShim{Reports: []*wire.Report{{Id: 9, Sections: []*wire.Section{{Items: make([]byte, 5<<20)}}}}})
	if c.run(300 * time.Millisecond); !slices.Contains(c.committedReports, 9) || r.RefusedReports() != 1 {
		t.Errorf("the reports %v were acknowledged, after %d refusals", c.committedReports, r.RefusedReports())
	}
}

func TestAnIdleStreamIsSentOnlyToAShimThatDoesNotHoldIt(t *testing.T) {
	const secret = 7
	c, holds := newCell(t), []*wire.Hold{{Nonce: wire.NonceOf(secret)}}
	open := &wire.OpenEpoch{System: "cabinet", Number: 1, Nonce: holds[0].Nonce, Secret: secret, Shim: "shim"}
	report := &wire.Report{Id: 1, Sections: wire.SectionsOf(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})}
	c.replicas[1].FromShim("shim", "cabinet", &wire.FromShim{Incarnation: 1, Holds: holds, Reports: []*wire.Report{report}})
	streamsAfter := func(message *wire.FromShim) int {
		for _, r := range c.replicas[1:] {
			r.FromShim("shim", "cabinet", message)
		}
		c.streams = 0
		c.run(150 * time.Millisecond)
		return c.streams
	}
	if streamsAfter(&wire.FromShim{Incarnation: 1, Holds: holds}) == 0 {
		t.Error("the shim was not told that its epoch is open")
	}
	if streams := streamsAfter(&wire.FromShim{Incarnation: 1}); streams > 0 {
		t.Errorf("the holder was sent an idle stream %d times", streams)
	}
	if streamsAfter(&wire.FromShim{Incarnation: 2}) == 0 {
		t.Error("its next incarnation was not told of the epoch")
	}
}
