package once_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
)

// answer has the bank perform and log the calls that each cell has sent.
func (r *region) answer() {
	for _, name := range r.Names() {
		c := r.cells[name]
		epoch := proto.CloneOf(c.engine.Epoch("bank"))
		c.commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "bank", Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream()))}}})
		for _, vote := range epoch.Stream() {
			r.t.Logf("  %s sends %s", name, vote.Call)
			trace := r.traceOf(vote.Call)
			if slices.ContainsFunc(trace.Attempts, func(made *wire.Evidence) bool { return callid.Name(made.Call) == callid.Name(vote.Call) }) {
				r.t.Fatalf("%s repeats a call", vote.Call)
			}
			trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: vote.Call, Request: vote.Request, Replies: [][]byte{[]byte(yes)}})
			c.commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: []byte(yes)}}})
		}
	}
}

func (r *region) traceOf(call string) *wire.Trace {
	_, id, _ := callid.Parse(call)
	for _, trace := range r.traces {
		if _, other, _ := callid.Parse(trace.Attempts[0].Call); other == id {
			return trace
		}
	}
	r.traces = append(r.traces, &wire.Trace{})
	return r.traces[len(r.traces)-1]
}

func TestPaymentsInFlightCountOnceThroughMovesAndRestores(t *testing.T) {
	for name, restored := range map[string][]string{"none": nil, "a": {"a"}, "b": {"b"}, "any": {"a", "b", "c"}} {
		for seed := range uint64(25) {
			t.Run(fmt.Sprint(name, " restored, seed ", seed), func(t *testing.T) { playInFlight(t, rand.New(rand.NewPCG(seed, 0)), restored) })
		}
	}
}

func playInFlight(t *testing.T, random *rand.Rand, restored []string) {
	r := &region{t: t, cells: map[string]*cell[transfer]{}, backups: map[string]*cell[transfer]{}}
	for _, name := range r.Names() {
		r.cells[name] = startAs(t, name, ledger)
		r.backups[name] = r.cells[name].clone()
	}
	r.meanwhile = r.answer
	for turn := range 50 {
		name := r.Names()[random.IntN(3)]
		switch draw := random.IntN(40); {
		case draw < 10 && r.owner() != nil:
			payment := transfer{"x", "y", random.Int64N(2)}
			t.Logf("%d pays %v in %s: %v", turn, payment, r.owner().name, r.owner().submit(fmt.Sprint(turn), payment))
			if random.IntN(3) > 0 {
				r.answer()
			}
		case draw < 14:
			r.answer()
		case draw < 26:
			steps := 1 + random.IntN(20)
			t.Logf("a move to %s of at most %d steps: %v", name, steps, r.mover(steps).Move(t.Context(), name))
		case draw < 29:
			t.Logf("a move to %s is undone: %v", name, r.mover(1000).Undo(t.Context(), name))
		case draw < 35:
			t.Logf("%s is backed up", name)
			r.backups[name] = r.cells[name].clone()
		case slices.Contains(restored, name):
			t.Logf("%s is restored", name)
			r.restore(name, uint64(turn+100))
		}
	}
	for _, name := range r.Names() {
		_ = r.mover(1000).Undo(t.Context(), name) // Most have no move to undo.
	}
	for r.owner().engine.InFlight() > 0 && len(r.owner().engine.Epoch("bank").Stream()) > 0 {
		r.answer()
	}
	cents := int64(0)
	for _, trace := range r.traces {
		var logged posting
		if err := json.Unmarshal(trace.Attempts[0].Request, &logged); err != nil || len(trace.Attempts) != 2 {
			t.Fatalf("the bank's log has %v (%v)", trace, err)
		}
		cents += logged.Cents
	}
	r.owner().submit("last", transfer{"x", "y", 1})
	r.owner().wantNotes("last", fmt.Sprintf(`"earlier":%d,"before":%d`, len(r.traces), cents))
}
