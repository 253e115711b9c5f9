package replicad

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
)

func TestAHaltedCellThatIsFullOfResendsSaysThatItIsHalted(t *testing.T) {
	forOperator := readOf("operator", "h")
	forOperator.EvenHalted = true
	for name, c := range map[string]struct {
		request *replica.Request
		halt    string
		want    engine.Refusal
	}{
		"an order":                         {orderOf("h"), "fenced", engine.Halted},
		"a read":                           {readOf("ward", "h"), "fenced", engine.Halted},
		"a read that a halt does not bar":  {forOperator, "fenced", engine.Overloaded},
		"an order at a cell that is sound": {orderOf("h"), "", engine.Overloaded},
	} {
		n := &Node{}
		n.publishStanding(replica.Status{Halt: c.halt})
		n.quota.fill(c.request)
		var got replica.Answer
		n.Begin(t.Context(), c.request, time.Second, func(answer replica.Answer) { got = answer })
		if got.Refusal != c.want || c.want == engine.Halted && got.Why != c.halt {
			t.Errorf("%s got %v, because %q", name, got.Refusal, got.Why)
		}
	}
}
