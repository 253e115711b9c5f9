package oncetest_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncetest"
)

const replay = "-once.trace"

func TestASoundApplicationPasses(t *testing.T) {
	oncetest.Run(t, shop(sell), drawPurchase, oncetest.Seeds(10))
}

func TestAReplyThatDependsOnEarlierCallsNeedsALane(t *testing.T) {
	app := shop(sell)
	app.Plan = func(p *once.Plan, r purchase) {
		p.Dated(r.At)
		bought.Claim(p, r.Buyer)
	}
	wantCaught(t, app, "Task t", `got the reply {"left":`, "in the serial run", "InOrder", replay)
}

func TestALaneCannotOrderTwoTenantsCalls(t *testing.T) {
	wantCaught(t, shop(func(t *once.Task, r purchase) error {
		_, err := take.Do(t, pick{"one shelf for all shops", r.Item, r.Buyer})
		return err
	}), "only one tenant's calls", replay)
}

func TestACallThatChangesItsSystemIsNotReadOnly(t *testing.T) {
	look := once.NewCall[pick, left]("shelf", once.ReadOnly)
	wantCaught(t, &once.App[purchase]{
		Name: "shop", Calls: []once.AnyCall{look}, Standins: []once.Standin{shelf},
		Plan: func(p *once.Plan, r purchase) {
			p.Dated(r.At)
			look.InOrder(p, r.Item)
		},
		Run: func(t *once.Task, r purchase) error {
			_, err := look.Do(t, pick{t.Tenant(), r.Item, r.Buyer})
			return err
		},
	}, "a ReadOnly call must change nothing", replay)
}

func TestEachFaultInTheRulesIsNamedWithItsTask(t *testing.T) {
	for says, run := range map[string]func(*once.Task, purchase) error{
		"the rules panicked": func(t *once.Task, r purchase) error {
			t.Note("gift", r.Gifts[len(r.Buyer)])
			return nil
		},
		"that Plan did not claim": func(t *once.Task, r purchase) error {
			_, err := bought.Get(t, r.Item)
			return err
		},
		"an error that is not from Reject": func(*once.Task, purchase) error { return errors.New("sold out") },
		"made the call shelf twice": func(t *once.Task, r purchase) error {
			return errors.Join(sell(t, r), sell(t, r))
		},
	} {
		t.Run(says, func(t *testing.T) { wantCaught(t, shop(run), "Task t0/t0 met a fault in the rules", says, `"Buyer":`) })
	}
}

// The task can then neither fail nor go on. Only the simulator has a second tenant.
func TestAFaultAfterACallThatCannotBeTakenBackIsCaught(t *testing.T) {
	wantCaught(t, shop(func(t *once.Task, r purchase) error {
		if err := sell(t, r); err != nil || t.Tenant() != "t1" {
			return err
		}
		return errors.New("sold out")
	}), "task t1/", "met a fault in the rules", replay)
}

func TestRunsInWhichNothingSucceedsAreNoPass(t *testing.T) {
	wantCaught(t, shop(func(*once.Task, purchase) error { return once.Reject("closed") }), "No task succeeded")
}

func TestMistakesInTheSetupAreExplained(t *testing.T) {
	missing, unusable, picky := shop(sell), shop(sell), shop(sell)
	missing.Standins = nil
	wantCaught(t, missing, `none for the system "shelf"`)

	unusable.Standins = []once.Standin{once.NewStandin("shelf", func() func(pick) struct{} { return func(pick) struct{} { return struct{}{} } })}
	wantCaught(t, unusable, "can't use the stand-in's reply", "it lacks left")

	picky.Check = func(purchase) error { return errors.New("no jam") }
	wantCaught(t, picky, "refuses a request that the generator made", "no jam")
}

func TestAMistakeInThePlanIsNamed(t *testing.T) {
	app := shop(sell)
	app.Plan = func(p *once.Plan, r purchase) {
		take.InOrder(p, r.Item)
		take.InOrder(p, "another shelf")
	}
	wantCaught(t, app, "panicked in Plan", "shelf can be in only one lane")
}

func TestANullInAReplyIsNamed(t *testing.T) {
	type nothing struct {
		Left []int `json:"left"`
	}
	app := shop(sell)
	app.Standins = []once.Standin{once.NewStandin("shelf", func() func(pick) nothing { return func(pick) nothing { return nothing{} } })}
	wantCaught(t, app, "can't use the stand-in's reply", "it has null for left")
}

// These use the parts of the API that the shop and the payments example leave out.
func TestUnusualApplicationsPass(t *testing.T) {
	type receipt struct {
		Ref string `json:"ref"`
	}
	var (
		reserve = once.NewCall[pick, left]("shelf.reserve")
		wrap    = once.NewCall[pick, left]("shelf.wrap")
		mail    = once.NewCall[pick, receipt]("mail")
		track   = once.NewCall[pick, struct{}]("mail.track", once.ReadOnly)
		recent  = once.NewHistory[int]("recent")
	)
	post := once.NewStandin("mail", func() func(pick) struct{} { return func(pick) struct{} { return struct{}{} } })
	unusual := func() *once.App[purchase] {
		return &once.App[purchase]{
			Name: "shop", Calls: []once.AnyCall{reserve, wrap, mail, track}, Standins: []once.Standin{shelf, post},
			Plan: func(p *once.Plan, r purchase) {
				p.Dated(r.At)
				p.Valid(time.Time{}, r.Until)
				recent.Claim(p, r.Buyer, r.Item)
				bought.Claim(p, r.Item)
				reserve.InOrder(p, r.Item)
				wrap.InOrder(p, r.Gifts[0])
			},
			Run: func(t *once.Task, r purchase) error {
				earlier, err := recent.Recent(t, r.Buyer)
				if err != nil {
					return err
				}
				t.Note("earlier", len(earlier))
				if len(earlier)%3 != 0 {
					reserve.Start(t, pick{t.Tenant(), r.Item, r.Buyer})
				}
				wrap.Start(t, pick{t.Tenant(), r.Gifts[0], r.Buyer})
				sent, _ := mail.Do(t, pick{t.Tenant(), r.Item, r.Buyer})
				recent.Add(t, r.Buyer, r.Item, len(earlier))
				if count, _ := bought.Get(t, r.Item); count == 3 {
					bought.Delete(t, r.Item)
				} else {
					bought.Set(t, r.Item, count+1)
				}
				if r.Buyer != "ann" {
					t.Commit()
				}
				if _, err := track.Do(t, pick{t.Tenant(), sent.Ref, r.Buyer}); err != nil || len(earlier)%4 != 3 {
					return err
				}
				return once.Reject("late")
			},
		}
	}
	t.Run("calls side by side, a history, and a rejection after acting", func(t *testing.T) {
		oncetest.Run(t, unusual(), drawPurchase, oncetest.Seeds(10))
	})
	t.Run("a replayed task that now leaves out its first call to a system", func(t *testing.T) {
		oncetest.Run(t, unusual(), drawPurchase, oncetest.FirstSeed(128307969373737), oncetest.Seeds(1))
	})
	t.Run("a date that the cell stamps on", func(t *testing.T) {
		app := unusual()
		app.Stamp = func(r *purchase, now time.Time) bool { r.At = now; return true }
		app.Same = func(a, b purchase) bool { return a.Buyer == b.Buyer && a.Item == b.Item }
		oncetest.Run(t, app, drawPurchase, oncetest.Seeds(10))
	})
	t.Run("no plan at all", func(t *testing.T) {
		oncetest.Run(t, &once.App[purchase]{
			Name: "shop", Calls: []once.AnyCall{mail}, Standins: []once.Standin{post},
			Run: func(t *once.Task, r purchase) error {
				mail.Start(t, pick{For: r.Buyer})
				return nil
			},
		}, drawPurchase, oncetest.Seeds(10))
	})
}

func TestATaskWhoseOnlyCallIsDeferredKeepsThePromises(t *testing.T) {
	type thanks struct{}
	thank := once.NewCall[pick, thanks]("mail", once.Deferrable)
	mail := once.NewStandin("mail", func() func(pick) thanks { return func(pick) thanks { return thanks{} } })
	oncetest.Run(t, &once.App[purchase]{
		Name: "shop", Calls: []once.AnyCall{thank}, Standins: []once.Standin{mail},
		Plan: func(p *once.Plan, r purchase) {
			p.Dated(r.At)
			bought.Claim(p, r.Buyer)
		},
		Run: func(t *once.Task, r purchase) error {
			count, err := bought.Get(t, r.Buyer)
			bought.Set(t, r.Buyer, count+1)
			t.Commit()
			thank.Start(t, pick{t.Tenant(), t.ID(), fmt.Sprint(count)})
			return err
		},
	}, drawPurchase, oncetest.FirstSeed(1), oncetest.Seeds(20))
}
