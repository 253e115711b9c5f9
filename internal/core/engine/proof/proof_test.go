package proof_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/wire"
)

// cell has rules that understand a reply with a count, and count more if the truth has more than was believed.
type cell struct {
	proof.Judge
	proof.Cell
	ledger      incidents.Ledger
	proofsTaken int
}

func count(reply []byte) int64 { return gjson.GetBytes(reply, "count").Int() }

func (*cell) CheckReply(_ int, reply []byte) error {
	if count(reply) == 0 {
		return errors.New("no count")
	}
	return nil
}

func (*cell) Amends(_ []byte, _ int, believed, truth []byte) bool {
	return count(truth) > count(believed)
}
func (*cell) Agree(_ int, believed, truth []byte) bool { return count(believed) == count(truth) }
func (*cell) Sent(int, *wire.Task) string              { return "" }
func (*cell) Rebuild(int, []byte, int64) []byte        { return nil }
func (c *cell) Raise(incident *wire.Incident)          { c.ledger.Open(incident, 1) }
func (c *cell) TakeProof(*wire.Task, int)              { c.proofsTaken++ }

func newCell() *cell {
	c := &cell{ledger: incidents.New(new(homes.New("a", nil, nil)), nil)}
	c.Judge = proof.New(present.Of(&wire.EngineState{}), tabletest.New(), &c.ledger, c, c)
	return c
}

const id, one, oneAgain, two = "a:1:h1:o1:cabinet:1", `{"ref":"r1","count":1}`, `{"ref":"r2","count":1}`, `{"ref":"r1","count":2}`

// resolved returns an attempt that a person has given that reply, or with none has called void.
func (c *cell) resolved(reply string) proof.Attempt {
	call := &wire.Call{Stage: wire.Call_ANSWERED, Reply: []byte(reply)}
	if reply == "" {
		call = &wire.Call{Stage: wire.Call_NEEDED, Voids: 1}
	}
	task := &wire.Task{CallNames: "cabinet", Calls: []*wire.Call{call}, Settled: []*wire.Settled{{Call: id, Reply: []byte(reply)}}}
	return proof.Attempt{ID: id, Number: 1, Name: "cabinet", Task: task, Program: c, Reader: c.ReaderOf(nil, 0)}
}

func (c *cell) kinds() (kinds []string) {
	for _, incident := range c.ledger.All() {
		kinds = append(kinds, incident.Kind)
	}
	return kinds
}

func TestLateRepliesAndLogsProveTheSameIncidentsAndEachOnlyOnce(t *testing.T) {
	for name, test := range map[string]struct {
		believed     string
		truths, want []string
	}{
		"a true word":           {one, []string{one}, nil},
		"a true void":           {"", nil, nil},
		"a false void":          {"", []string{one}, []string{incidents.VoidedButPerformed}},
		"a false performance":   {one, nil, []string{incidents.PerformedButVoid}},
		"a wrong count":         {one, []string{two}, []string{incidents.DifferentReply}},
		"two refs":              {one, []string{one, oneAgain}, []string{incidents.PerformedTwice}},
		"two refs after a void": {"", []string{one, oneAgain}, []string{incidents.PerformedTwice, incidents.VoidedButPerformed}},
	} {
		byShim, byLog, evidence := newCell(), newCell(), &wire.Evidence{}
		for _, truth := range test.truths {
			evidence.Replies = append(evidence.Replies, []byte(truth))
		}
		for range 2 {
			byLog.WeighLog(byLog.resolved(test.believed), evidence)
			if len(test.truths) == 0 {
				byShim.WeighLate(byShim.resolved(test.believed), &wire.Reply{})
			}
			for _, reply := range evidence.Replies {
				byShim.WeighLate(byShim.resolved(test.believed), &wire.Reply{Body: reply})
			}
		}
		if !slices.Equal(byShim.kinds(), test.want) || !slices.Equal(byLog.kinds(), test.want) {
			t.Errorf("%s: a shim proves %v, and a log %v", name, byShim.kinds(), byLog.kinds())
		}
	}
}

func TestAnUnreadableReplyStillDisprovesAVoidAndStopsTheNextAttempt(t *testing.T) {
	c := newCell()
	c.WeighLate(c.resolved(""), &wire.Reply{Body: []byte(`{"error":"busy"}`)})
	if all := c.ledger.All(); len(all) != 1 || string(all[0].Truth) != proof.Unreadable || c.proofsTaken != 1 {
		t.Errorf("the incidents are %v, and the call was told %d times", all, c.proofsTaken)
	}
}

func TestNothingIsProvedByAnotherInstancesSilenceOrAHarmlessCall(t *testing.T) {
	c := newCell()
	c.WeighLog(c.resolved(one), &wire.Evidence{Instance: "west"})
	lookup := c.resolved("")
	lookup.Harmless = true
	if c.WeighLog(lookup, &wire.Evidence{Replies: [][]byte{[]byte(one), []byte(oneAgain)}}); len(c.kinds()) > 0 {
		t.Errorf("there are incidents: %v", c.kinds())
	}
}
