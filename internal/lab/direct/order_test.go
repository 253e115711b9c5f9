package direct

import (
	"testing"
	"time"

	"larchfield.example/unidose/client"
)

// canned answers each system's calls alike, and notes the steps.
type canned struct {
	chart   Chart
	replies map[string]string
	steps   string
}

func (c *canned) Perform(calls ...Call) (replies [][]byte, err error) {
	for _, call := range calls {
		c.steps += call.System[:1]
		replies = append(replies, []byte(c.replies[call.System]))
	}
	c.steps += " "
	return replies, nil
}

func (c *canned) Reserve(dose Dose) (Ruling, error) { return c.chart.Reserve(dose), nil }

func (c *canned) Cancel(dose Dose) error { c.chart.Cancel(dose); return nil }

func TestAnOrderMakesTheContractsCalls(t *testing.T) {
	const controlled = `{"listed":true,"max_daily":4,"controlled":true,"price_cents":5,"interacts":["other"]}`
	runtime := new(canned)
	for _, c := range []struct{ id, drug, formulary, cabinet, reason, steps string }{
		{"unlisted", "d", `{}`, ``, "not_on_formulary", "f "},
		{"empty", "d", controlled, `{}`, "out_of_stock", "f c "},
		{"first", "d", controlled, `{"released":true}`, "", "f c br "},
		{"second", "d", controlled, ``, "dose_limit", "f "},
		{"free", "other", `{"listed":true,"max_daily":4}`, `{"released":true}`, "", "f c "},
		{"clash", "d", controlled, ``, "interaction", "f "},
	} {
		runtime.steps = ""
		runtime.replies = map[string]string{"formulary": c.formulary, "cabinet": c.cabinet, "billing": `{}`, "register": `{}`}
		record, err := Take(runtime, client.Order{OrderID: c.id, Drug: c.drug, Quantity: 3, OrderedAt: time.Now()})
		if err != nil || record.Reason != c.reason || runtime.steps != c.steps {
			t.Errorf("%s: reason %q after calls %q, %v", c.id, record.Reason, runtime.steps, err)
		}
	}
}
