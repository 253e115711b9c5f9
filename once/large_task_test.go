package once_test

import (
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/once"
)

// These have more calls, claims and text than a task has room for in its own memory, and longer names than a lane has.
func TestTasksWithManyCallsAndLongKeysTakeTurns(t *testing.T) {
	const parts = 7
	counts := once.NewState[int64]("counts")
	key := func(part int) string { return strings.Repeat("k", 200) + fmt.Sprint(part) }
	var calls []*once.Call[posting, verdict]
	var app once.App[transfer]
	for part := range parts {
		calls = append(calls, once.NewCall[posting, verdict](fmt.Sprint("system", part)))
		app.Calls = append(app.Calls, calls[part])
	}
	app.Plan = func(p *once.Plan, _ transfer) {
		for part, call := range calls {
			counts.Claim(p, key(part))
			call.InOrder(p, key(part))
		}
	}
	app.Run = func(t *once.Task, _ transfer) error {
		for part, call := range calls {
			count, _ := counts.Get(t, key(part))
			if _, err := call.Do(t, posting{t.ID(), count}); err != nil {
				return err
			}
			counts.Set(t, key(part), count+int64(part))
		}
		return nil
	}
	for _, neverRestarts := range []bool{false, true} {
		c := start(t, app)
		c.neverRestarts = neverRestarts
		c.submit("0", transfer{})
		for n := range 3 {
			id := fmt.Sprint(n)
			c.submit(fmt.Sprint(n+1), transfer{})
			for part, call := range calls {
				votes := c.engine.Epoch(call.Name()).Stream()
				if want := fmt.Sprintf(`{"Account":%q,"Cents":%d}`, id, n*part); len(votes) != n+1 || string(votes[n].Request) != want {
					t.Fatalf("%s was sent %v, and the last should be %s", call.Name(), votes, want)
				}
				c.reply(id, call, yes)
			}
			c.want(id, "done")
		}
	}
}
