package once_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

func TestATaskFollowsTheLinksOfEachSubjectThatItClaims(t *testing.T) {
	received := once.NewHistory[int]("received")
	c := start(t, once.App[transfer]{
		Calls:    []once.AnyCall{debit},
		Subjects: once.Subjects[transfer]{Histories: []once.AnyTable{received}},
		Plan: func(p *once.Plan, r transfer) {
			p.About(r.From)
			received.Claim(p, r.From, "")
			received.Claim(p, r.To, "")
		},
		Run: func(t *once.Task, r transfer) error {
			earlier, err := received.Recent(t, r.To)
			if err != nil {
				return err
			}
			if len(earlier) > 0 {
				return once.Reject("once_a_day")
			}
			if _, err = debit.Do(t, posting{r.From, -r.Cents}); err == nil {
				received.Add(t, r.To, "", 1)
			}
			return err
		},
	})
	change := func(datedNS int64, undo bool) {
		said := wire.Marshal(&wire.SubjectChange{Other: "robert", Undo: undo})
		c.commit(&wire.Command{Kind: &wire.Command_Revise{Revise: &wire.Revise{Tenant: "t", State: subjects.Table, Key: "bob", DatedNs: datedNS, Change: said}}})
	}
	wantUnsettled := func(want bool) {
		t.Helper()
		if got := c.engine.ReadDocket("t", subjects.Claim("bob")).Busy; got != want {
			t.Fatalf("that bob is unsettled is %t", got)
		}
	}
	c.submit("1", transfer{"ann", "bob", 5})
	change(1, false)
	wantUnsettled(true)
	c.submit("2", transfer{"cy", "robert", 5})
	c.reply("1", debit, yes)
	c.want("2", "rejected: once_a_day")
	wantUnsettled(false)
}
