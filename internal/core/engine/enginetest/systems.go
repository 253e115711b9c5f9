package enginetest

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
)

// Replies of the formulary, each with a daily limit of 4, and of the other systems.
const (
	Free       = `{"listed":true,"max_daily":4,"interacts":[],"controlled":false,"price_cents":0}`
	Priced     = `{"listed":true,"max_daily":4,"interacts":[],"controlled":false,"price_cents":150}`
	Controlled = `{"listed":true,"max_daily":4,"interacts":[],"controlled":true,"price_cents":150}`
	// Clashing interacts with the drug named "aspirin".
	Clashing = `{"listed":true,"max_daily":4,"interacts":["aspirin"],"controlled":false,"price_cents":0}`
	Unlisted = `{"listed":false}`
	Released = `{"released":true,"remaining":96}`
	Empty    = `{"released":false,"remaining":0}`
	Done     = `{"ref":"r"}`
	// Void is the answer to settle for a call that never happened.
	Void = ""
)

// Abilities are what an outside system can do.
type Abilities int

// The abilities, which can be combined with |.
const (
	Neither Abilities = 0
	Ordered Abilities = 1
	Settle  Abilities = 2
)

// Open opens the next epoch of the system with that label. Its nonce is its number.
func (c *Cell) Open(system string, abilities Abilities) {
	c.t.Helper()
	last := c.Epoch(system)
	number := last.Number + 1
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{
		System: last.System, Instance: wire.InstanceID(last.Instance), Number: number, Nonce: number, Ordered: abilities&Ordered != 0, Settle: abilities&Settle != 0,
	}}})
	c.PassChallenge(system)
}

// PassChallenge has the open epoch's connection repeat the reply that it was asked for, if any.
func (c *Cell) PassChallenge(system string) {
	c.t.Helper()
	c.AnswerChallenge(system, c.Epoch(system).Whereabouts.Challenge)
}

// AnswerChallenge says which quiz the open epoch's connection would pass, or "" for none. It does nothing if no challenge is out.
func (c *Cell) AnswerChallenge(system, quiz string) {
	c.t.Helper()
	epoch := c.Epoch(system)
	if epoch.Whereabouts.ChallengeTick == 0 {
		return
	}
	through := epoch.Forwarded
	if votes := epoch.Stream(); len(votes) > 0 && votes[0].Challenge {
		through++
	}
	c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
		System: epoch.System, Instance: wire.InstanceID(epoch.Instance), Nonce: epoch.Nonce, Through: through, Window: epoch.Window, SureWindow: epoch.SureWindow,
		Challenge: &wire.ChallengeAnswer{Call: epoch.Whereabouts.Challenge, Quiz: quiz},
	}}})
}

// Close closes the system's epoch as a leader does, knowing nothing of its calls.
func (c *Cell) Close(system string) {
	c.t.Helper()
	epoch := c.Epoch(system)
	c.Commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{
		System: epoch.System, Instance: wire.InstanceID(epoch.Instance), Number: epoch.Number, Nonce: epoch.Nonce,
	}}})
}

// WantSent checks the votes for a system since the last check, and returns their
// requests. Each is named by its order's id, after "settle", "lookup" or "redeliver" if it is no call. A challenge is left out.
func (c *Cell) WantSent(system string, want ...string) (requests []string) {
	c.t.Helper()
	epoch := c.Epoch(system)
	var got []string
	for _, vote := range epoch.Stream() {
		_, id, _ := callid.Parse(vote.Call)
		switch {
		case vote.Challenge:
			continue
		case len(vote.Request) == 0:
			id = "settle " + id
		case vote.Lookup:
			id = "lookup " + id
		case vote.Redelivery:
			id = "redeliver " + id
		}
		got, requests = append(got, id), append(requests, string(vote.Request))
	}
	if !slices.Equal(got, want) {
		c.t.Fatalf("%s was sent %q, want %q", system, got, want)
	}
	c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
		System: epoch.System, Instance: wire.InstanceID(epoch.Instance), Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream())), Window: epoch.Window,
	}}})
	return requests
}

// Call returns the id of an attempt, counted from 1, at an order's call.
func (c *Cell) Call(system, id string, attempt int) string {
	c.t.Helper()
	record := c.Lookup(id)
	number := record.Position
	if system == "formulary" {
		number = record.Admission
	}
	return fmt.Sprintf("%s:%d:%s:%s:%s:%d", c.name, number, Hospital, id, system, attempt)
}

// Reply answers the first attempt at an order's call.
func (c *Cell) Reply(system, id, body string) {
	c.t.Helper()
	c.ReplyTo(c.Call(system, id, 1), body)
}

// ReplyTo answers a call, as the instance that serves its hospital. That also passes any challenge.
func (c *Cell) ReplyTo(call, body string) {
	c.t.Helper()
	reply := &wire.Reply{Call: call, Body: []byte(body), Proven: body == Void}
	hospital, _, system := callid.Parse(call)
	label := ""
	for instance := range c.Instances().Of(hospital) {
		if instance.Listing().System == system {
			reply.Instance, label = instance.ID(), instance.Label()
		}
	}
	c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: reply}})
	if label != "" {
		c.PassChallenge(label)
	}
}
