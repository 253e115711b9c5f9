package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/core/wire/wiretest"
)

// No command may panic the engine, or leave it in a state that it can't restore.
func FuzzCommand(f *testing.F) {
	for seed := range uint64(100) {
		words := []string{"cabinet", "a:1:h1:first:cabinet:1", et.Released}
		f.Add(wire.Marshal(wiretest.Absurd(rand.New(rand.NewPCG(seed, 0)), &wire.Proposal{}, words...)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var proposal wire.Proposal
		if proposal.UnmarshalVT(encoded) != nil {
			return
		}
		c := twoOut(t, et.Ordered|et.Settle)
		c.TimeOut()
		for _, section := range proposal.Sections {
			c.CommitSections([]*wire.Section{section})
			wire.Stamp([]*wire.Section{section}, "", "")
			c.CommitSections([]*wire.Section{section})
		}
		c.Tick(et.Deadline)
		c.Tick(et.Retention)
	})
}

// The cell compares a restored engine with the original after every entry. This
// takes them through states that no scenario thought of.
func FuzzRestoringMidFlightChangesNothing(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	replies := map[string][]string{
		"formulary": {et.Free, et.Controlled, et.Clashing, et.Unlisted},
		"cabinet":   {et.Released, et.Released, et.Empty},
		"billing":   {et.Done}, "register": {et.Done},
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		c := et.New(t, func(s *wire.Settings) { s.Total, s.MaxInFlight = seed%4 == 0, 24 })
		type call struct {
			system string
			*batch.Vote
		}
		var out []call
		for step := range 400 {
			system := pick("formulary", "cabinet", "billing", "register")
			switch draw := random.IntN(100); {
			case draw < 20:
				c.Offer(c.Order(fmt.Sprint("o", step), pick("ann", "bob", "cat"), pick("aspirin", "warfarin", "saline")))
			case draw < 25:
				c.Tick(time.Duration(random.IntN(10)) * time.Second)
			case draw < 26:
				c.Close(system)
			case draw < 32:
				c.Open(system, et.Abilities(random.IntN(4)))
			case draw < 65 || len(out) == 0:
				epoch := c.Epoch(system)
				for _, vote := range epoch.Stream() {
					out = append(out, call{system, vote})
				}
				c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
					System: system, Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream())),
				}}})
			default:
				i := random.IntN(len(out))
				body := pick(replies[out[i].system]...)
				if len(out[i].Request) == 0 {
					body = pick(body, et.Void)
				}
				c.ReplyTo(out[i].Call, body)
				out = append(out[:i], out[i+1:]...)
			}
		}
	})
}
