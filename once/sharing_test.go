package once_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/once"
)

// A replica that has restarted decodes everything afresh, and one that has not must agree with it.
func TestChangesToARequestOrAReplyDoNotReachTheNextPass(t *testing.T) {
	type basket struct{ Cents []int64 }
	quote := once.NewCall[basket, struct{ Fees map[string]int64 }]("quote", once.ReadOnly)
	app := once.App[basket]{
		Calls: []once.AnyCall{quote, screen, debit},
		Check: func(b basket) error { b.Cents[0] += 1000; return nil },
		Plan:  func(_ *once.Plan, b basket) { b.Cents[0] += 1000 },
		Stamp: func(b *basket, _ time.Time) bool { b.Cents[0] += 1000; return false },
		Same:  func(first, resend basket) bool { return first.Cents[0] == resend.Cents[0] },
		Run: func(t *once.Task, b basket) error {
			b.Cents[0] += 10
			quoted, err := quote.Do(t, b)
			if err != nil {
				return err
			}
			quoted.Fees["card"] *= 2
			if _, err = screen.Do(t, transfer{}); err == nil {
				_, err = debit.Do(t, posting{"a", b.Cents[0] + quoted.Fees["card"]})
			}
			return err
		},
	}
	for _, neverRestarts := range []bool{false, true} {
		c := start(t, app)
		c.neverRestarts = neverRestarts
		c.submit("1", basket{[]int64{100}})
		c.reply("1", quote, `{"Fees":{"card":1}}`)
		c.reply("1", screen, yes)
		c.wantSent("bank", `{"Account":"a","Cents":112}`)
		if refusal := c.submit("1", basket{[]int64{100}}); refusal != engine.Accepted {
			t.Errorf("a resend was refused: %v", refusal)
		}
	}
}

func TestAStampThatIsNotReportedIsNotKept(t *testing.T) {
	app := debiting(debit)
	app.Stamp = func(r *transfer, _ time.Time) bool { r.Cents++; return false }
	app.Same = func(first, resend transfer) bool { return first == resend }
	c := start(t, app)
	c.submit("1", transfer{"a", "b", 5})
	c.wantSent("bank", `{"Account":"a","Cents":5}`) // As the record says.
}
