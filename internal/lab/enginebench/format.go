package enginebench

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/lab/workload"
)

// This file has all that the package knows of how entries, votes and replies are encoded.

// Each instance has one epoch for good.
const epochSecret = 1

func shimOf(system string) string  { return "shim-" + system }
func tokenOf(tenant string) string { return "client-" + tenant }

// An entry is one of the log's, before it is encoded.
type entry struct {
	stampMS int64
	tick    bool
	// settings, instances and founding are only in the first.
	settings  *wire.Settings
	instances *wire.Instances
	founding  []*wire.Command
	reports   []report
	requests  []workload.Request
}

// A report is what one system's shim has for an entry.
type report struct {
	system  string
	replies []reply
	// forwarded, unless zero, is the number of the last vote that it has sent on to the system's unnamed instance.
	forwarded uint64
}

type vote struct {
	instance, number uint64
	call             string
	request          []byte
}

type reply struct {
	to   vote
	body []byte
}

func foundingEntry(nowMS int64, settings *wire.Settings, subject Subject) entry {
	first, tokens := entry{stampMS: nowMS, tick: true, settings: settings}, &wire.Tokens{}
	for _, tenant := range subject.Tenants {
		tokens.Tokens = append(tokens.Tokens, &wire.Token{Name: tokenOf(tenant), Sha256: []byte(tenant)})
	}
	first.founding = []*wire.Command{{Kind: &wire.Command_Act{Act: &wire.Act{Kind: &wire.Act_MergeTokens{MergeTokens: tokens}}}}}
	first.instances = &wire.Instances{}
	for _, system := range subject.Workload.App.Systems() {
		if system != subject.Apart {
			first.instances.List = append(first.instances.List, &wire.Instance{System: system, Rest: true})
			continue
		}
		for _, tenant := range subject.Tenants {
			first.instances.List = append(first.instances.List, &wire.Instance{System: system, Name: tenant, Tenants: []string{tenant}})
		}
	}
	for _, in := range first.instances.List {
		first.founding = append(first.founding, &wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{
			System: in.System, Instance: wire.InstanceID(in.Name), Shim: shimOf(in.System),
			Number: 1, Nonce: wire.NonceOf(epochSecret), Secret: epochSecret, Ordered: true, Settle: true,
		}}})
	}
	return first
}

// encode gives each shim, and the clients, a proposal of their own.
func (e entry) encode() []byte {
	whole, nonce := &wire.Entry{StampUs: e.stampMS * 1000, Settings: e.settings, Instances: e.instances}, wire.NonceOf(epochSecret)
	if e.tick {
		whole.TickMs, whole.Clocks = e.stampMS, slices.Repeat([]*wire.ClockReading{{WallMs: e.stampMS, UptimeMs: e.stampMS}}, 5)
	}
	var b wire.Batch
	propose := func(shim, system string) {
		if sections := b.Take(); len(sections) > 0 {
			wire.Stamp(sections, shim, system)
			whole.Proposals = append(whole.Proposals, &wire.Proposal{Sections: sections})
		}
	}
	for _, r := range e.reports {
		for _, reply := range r.replies {
			b.AddReply(batch.Reply{Call: batch.NameCall(reply.to.instance, nonce, reply.to.number, reply.to.call), Body: reply.body})
		}
		if r.forwarded != 0 {
			b.Add(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: r.system, Nonce: nonce, Secret: epochSecret, Through: r.forwarded}}})
		}
		propose(shimOf(r.system), r.system)
	}
	for _, command := range e.founding {
		b.Add(command)
	}
	for _, r := range e.requests {
		b.Add(&wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: r.Tenant, Id: r.ID, Request: r.Stored, By: tokenOf(r.Tenant)}}})
	}
	propose("", "")
	return wire.EncodeEntry(whole)
}

// apply does with an entry what a replica does. It gives answer the receipt of each command that is not a shim's.
func apply(e *engine.Engine, data []byte, answer func(engine.Receipt)) ([]engine.Ended, error) {
	decoded, err := wire.DecodeEntry(data)
	if err != nil {
		return nil, err
	}
	e.Begin(decoded)
	e.HashEntry(data)
	for _, proposal := range decoded.Proposals {
		if left := e.ApplySections(proposal.Sections, answer); left.Refusals > 0 || len(left.Unplaced) > 0 {
			return nil, fmt.Errorf("a shim's report took no effect: %+v", left)
		}
	}
	ended := e.End()
	return ended, e.Err()
}

// A streamName is that of an instance's votes.
type streamName struct {
	System   string
	Instance uint64
}

// appendVotes adds those that are new, given the last that was sent of each stream.
// It must allocate next to nothing, since it runs in the engine's process.
func appendVotes(to frame, e *engine.Engine, voted map[streamName]uint64) frame {
	for in := range e.Instances().TakeNews {
		name := streamName{in.Listing().System, in.ID()}
		after := max(voted[name], in.Epoch().Forwarded)
		fresh, last := in.VotesAfter(after)
		to, voted[name] = to.flag(true).text(name.System).number(name.Instance).number(after).bytes(fresh), last
	}
	return to.flag(false)
}

// cutVotes reads what appendVotes wrote, and returns the votes by their systems.
func cutVotes(from *frame) map[string][]vote {
	votes := map[string][]vote{}
	for from.cutFlag() {
		system, instance, after := string(from.cutBytes()), from.cutNumber(), from.cutNumber()
		for i, v := range batch.UnpackVotes(from.cutBytes()) {
			votes[system] = append(votes[system], vote{instance, after + 1 + uint64(i), v.Call, v.Request})
		}
	}
	return votes
}

// checkpointOf costs what a replica's does, which hashes the saved state too.
func checkpointOf(index uint64, saved []byte) *wire.Checkpoint {
	return &wire.Checkpoint{Index: index, Term: 1, Digest: xxhash.Sum64(saved), Engine: saved}
}
