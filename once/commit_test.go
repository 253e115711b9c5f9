package once_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

func TestARejectedTaskCanBeOverriddenOrCancelledOnlyIfItKeptNoChange(t *testing.T) {
	fees := once.NewState[int]("fees")
	charge := func(t *once.Task) { fees.Set(t, "a", 100) }
	ask := func(t *once.Task) { _, _ = askFirst.Do(t, posting{}) }
	askLater := func(t *once.Task) { askSecond.Start(t, posting{}) }
	commit := (*once.Task).Commit
	for name, test := range map[string]struct {
		steps   []func(*once.Task)
		replies []once.AnyCall
		kept    bool
	}{
		"a change that is dropped":  {steps: []func(*once.Task){charge}},
		"a commit of nothing":       {steps: []func(*once.Task){commit}},
		"a declined call":           {steps: []func(*once.Task){ask, commit}, replies: []once.AnyCall{askFirst}},
		"a committed change":        {steps: []func(*once.Task){charge, commit}, kept: true},
		"one after a declined call": {steps: []func(*once.Task){ask, charge, commit}, replies: []once.AnyCall{askFirst}, kept: true},
		"one between two":           {steps: []func(*once.Task){ask, charge, commit, askLater}, replies: []once.AnyCall{askFirst, askSecond}, kept: true},
	} {
		t.Run(name, func(t *testing.T) {
			rejected := func() *cell[transfer] {
				c := start(t, once.App[transfer]{
					Calls: []once.AnyCall{askFirst, askSecond}, Overridable: []string{"limit"},
					Plan: func(p *once.Plan, _ transfer) { fees.Claim(p, "a") },
					Run: func(t *once.Task, _ transfer) error {
						for _, step := range test.steps {
							step(t)
						}
						return once.Reject("limit")
					},
				})
				c.submit("1", transfer{})
				for _, call := range test.replies {
					c.reply("1", call, `{}`)
				}
				c.want("1", "rejected: limit")
				return c
			}
			ofOverride, ofCancel := engine.Accepted, engine.Accepted
			if test.kept {
				ofOverride, ofCancel = engine.NotOverridable, engine.TooLate
			}
			override := &wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: "t", Id: "1"}}}
			if got := rejected().commit(override).Refusal; got != ofOverride {
				t.Errorf("its override met the refusal %d, not %d", got, ofOverride)
			}
			if got := rejected().cancel("1").Refusal; got != ofCancel {
				t.Errorf("its cancellation met the refusal %d, not %d", got, ofCancel)
			}
		})
	}
}

type turnedDown struct{}

func (*turnedDown) ChangedNothing() bool { return true }

var (
	askFirst  = once.NewCall[posting, turnedDown]("lender.first")
	askSecond = once.NewCall[posting, turnedDown]("lender.second")
)

func TestACancelledTaskMakesNoCallAfterOneThatWasTurnedDown(t *testing.T) {
	wallet := once.NewCall[posting, struct{}]("wallet")
	declines := once.NewState[int]("declines")
	begin := func(commits bool) *cell[transfer] {
		c := start(t, once.App[transfer]{
			Calls: []once.AnyCall{askFirst, wallet},
			Plan:  func(p *once.Plan, _ transfer) { declines.Claim(p, "a") },
			Run: func(t *once.Task, _ transfer) error {
				if _, _ = askFirst.Do(t, posting{}); commits {
					declines.Set(t, "a", 1)
					t.Commit()
				}
				_, err := wallet.Do(t, posting{})
				return err
			},
		})
		c.submit("1", transfer{})
		return c
	}

	for _, commits := range []bool{false, true} {
		c := begin(commits)
		c.cancel("1")
		c.reply("1", askFirst, `{}`)
		c.wantSent("wallet")
		c.want("1", "failed: cancelled")
	}

	c := begin(false)
	c.closeEpoch("wallet")
	c.reply("1", askFirst, `{}`)
	c.cancel("1")
	c.want("1", "failed: cancelled")
	c.openEpoch("wallet")
	c.wantSent("wallet")
}
