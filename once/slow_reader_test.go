package once_test

import (
	"testing"

	"larchfield.example/unidose/once"
)

func TestATaskThatReadsAfterASlowCallStillFindsItsWindow(t *testing.T) {
	// An entry is pruned when another is added, and when a record that claimed its history expires.
	for name, waitMS := range map[string]int64{"past the window": 2*hourMS + 1, "past retention": 10 * hourMS} {
		t.Run(name, func(t *testing.T) {
			spent := once.NewHistory[int64]("spent")
			c := start(t, once.App[transfer]{
				Calls: []once.AnyCall{debit},
				Plan:  func(p *once.Plan, r transfer) { spent.Claim(p, r.From, r.To) },
				Run: func(t *once.Task, r transfer) error {
					if r.Cents > 0 {
						spent.Add(t, r.From, r.To, r.Cents)
						return nil
					}
					if _, err := debit.Do(t, posting{r.From, 1}); err != nil {
						return err
					}
					earlier, err := spent.RecentWith(t, r.From, r.To)
					t.Note("earlier", len(earlier))
					return err
				},
			})
			c.submit("1", transfer{"a", "food", 5})
			c.submit("2", transfer{"a", "food", 0})
			c.wait(waitMS)
			c.submit("3", transfer{"a", "fuel", 5})
			c.reply("2", debit, yes)
			c.want("2", "done")
			if notes := string(c.record("2").Notes); notes != `"earlier":1` {
				t.Errorf("task 2 was admitted just after task 1, and read %s", notes)
			}
		})
	}
}
