package outbound_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	. "larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestARingHoldsWhatAMapWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var ring Ring
	out, next := map[Ref]Attempt{}, Name{Nonce: 1}
	for step := range 60_000 {
		call, filling := RefTo(random.Uint32N(200), random.IntN(3)), step/6000%2 == 0
		switch a, isOut := out[call]; {
		case isOut:
			ring.Remove(a.Name, call)
			delete(out, call)
			if _, found := ring.Find(a.Name); found {
				t.Fatalf("step %d: %+v is found after its end", step, a)
			}
		case !filling:
			ring.Trim()
		case random.IntN(500) == 0:
			next = Name{Nonce: next.Nonce + 1} // A new epoch gives out the same numbers.
		case random.IntN(50) == 0:
			out[call] = Attempt{Call: call} // It was never sent.
			ring.Add(out[call])
		default:
			next.Number, next.Check = next.Number+1, random.Uint32()
			out[call] = Attempt{Name: next, Call: call, SentTick: uint64(step)}
			ring.Add(out[call])
		}
		if step%100 == 0 {
			checkRing(t, &ring, out)
		}
	}
}

func checkRing(t *testing.T, ring *Ring, out map[Ref]Attempt) {
	all := map[Ref]Attempt{}
	for a := range ring.All() {
		all[a.Call] = a
		if call, found := ring.Find(a.Name); found != (a.Number != 0) || found && call != a.Call {
			t.Fatalf("%+v is found as %v, %v", a, call, found)
		}
		if _, found := ring.Find(Name{Nonce: a.Nonce, Number: a.Number, Check: a.Check + 1}); found {
			t.Fatalf("%+v is found by another call's name", a)
		}
	}
	if !maps.Equal(all, out) || ring.Len() != len(out) {
		t.Fatalf("it yields %d attempts and counts %d, of %d", len(all), ring.Len(), len(out))
	}
}

func TestAStreamKeepsTheVotesThatMayBeNeededAndChangesNone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := Resume(&wire.Epoch{})
	s.Begin(&wire.OpenEpoch{Number: 1, Nonce: 7})
	var all []*batch.Vote
	var given, copied [][]byte
	for range 2000 {
		if number := random.Uint64N(uint64(len(all)) + 3); random.IntN(3) == 0 {
			s.DropVotes(number)
		} else {
			all = append(all, &batch.Vote{Call: fmt.Sprint(s.NextNumber()), Request: bytes.Repeat([]byte("r"), random.IntN(40))})
			s.AddVote(*all[len(all)-1])
		}
		after := random.Uint64N(uint64(len(all)) + 1)
		votes := s.VotesAfter(after)
		if !bytes.Equal(votes, batch.PackVotes(all[max(after, s.Forwarded):]...)) || !s.IsSound() {
			t.Fatalf("wrong votes after %d, with %d of %d forwarded", after, s.Forwarded, len(all))
		}
		given, copied = append(given, votes), append(copied, bytes.Clone(votes))
	}
	if !slices.EqualFunc(given, copied, bytes.Equal) {
		t.Error("votes changed after they were given out")
	}
}

func TestACallOutlivesItsEpoch(t *testing.T) {
	s, health := Resume(&wire.Epoch{Instance: "boston"}), &wire.SystemHealth{}
	s.Health = health
	call := Call{Stage: wire.Call_BOUND, Epoch: 1}
	if s.Phase() != Unopened || s.IsNext(&wire.OpenEpoch{Number: 2, Nonce: 7}) || s.IsNext(&wire.OpenEpoch{Number: 1}) {
		t.Fatal("a new stream takes any epoch")
	}
	for i, step := range []struct {
		do    func()
		phase Phase
		state State
	}{
		{func() { s.Begin(&wire.OpenEpoch{Number: 1, Nonce: 7}) }, Open, Awaited},
		{func() { call.IsProbe = true }, Open, Probing},
		{s.Close, Closed, Draining},
		{func() { s.Begin(&wire.OpenEpoch{Number: 2, Nonce: 9}) }, Open, Draining},
		{func() { call.InDoubt = true }, Open, Doubted},
	} {
		if step.do(); s.Phase() != step.phase || s.StateOf(call) != step.state || s.Health != health || s.Instance != "boston" {
			t.Fatalf("step %d: the call is in state %d, and the epoch is %v", i, s.StateOf(call), s.Epoch)
		}
	}
}

// One call is bound, and the reply to an earlier one is found, with 10,000 out.
func BenchmarkACall(b *testing.B) {
	const out = 10_000
	var ring Ring
	s := Resume(&wire.Epoch{Open: true})
	vote := batch.Vote{Call: "a:123456:h0017:o-1234567:cabinet:1", Request: make([]byte, 120)}
	b.ReportAllocs()
	for number := uint64(1); b.Loop(); number++ {
		ring.Add(Attempt{Name: Name{Nonce: 1, Number: number}, Call: RefTo(uint32(number%(2*out)), 1)})
		if s.AddVote(vote); number > out {
			name := Name{Nonce: 1, Number: number - out}
			call, _ := ring.Find(name)
			ring.Remove(name, call)
			s.DropVotes(number - out/5)
		}
	}
}

func TestARingYieldsJustTheAttemptsThatAreDue(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var ring Ring
	out := map[Ref]Attempt{}
	for tick := uint64(1); tick < 5000; tick++ {
		call := RefTo(random.Uint32N(8), 0)
		if a, isOut := out[call]; isOut {
			ring.Remove(a.Name, call)
			delete(out, call)
		} else {
			out[call] = Attempt{Name: Name{Nonce: 1, Number: tick}, Call: call, DueTick: (tick + random.Uint64N(30)) * min(1, random.Uint64N(20))}
			ring.Add(out[call])
		}
		got, want := map[Ref]Attempt{}, maps.Clone(out)
		for a := range ring.Due(tick) {
			got[a.Call] = a
		}
		if maps.DeleteFunc(want, func(_ Ref, a Attempt) bool { return a.DueTick > tick }); !maps.Equal(got, want) {
			t.Fatalf("at tick %d it yields %v, and not %v", tick, got, want)
		}
	}
}
