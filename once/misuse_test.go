package once_test

import (
	"errors"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

func TestAnOutcomeIsIgnoredWhileACallIsOut(t *testing.T) {
	for name, rules := range map[string]func(*once.Task, transfer) error{
		"not yet is taken for no": func(t *once.Task, r transfer) error {
			if taken, _ := debit.Do(t, posting{r.From, 1}); !taken.OK {
				return once.Reject("declined")
			}
			return nil
		},
		"the call is never waited for": func(t *once.Task, r transfer) error {
			debit.Start(t, posting{r.From, 1})
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := bank(t, rules)
			c.submit("1", transfer{"a", "b", 5})
			c.want("1", "pending")
			c.reply("1", debit, yes)
			c.want("1", "done")
		})
	}
}

func TestNothingGoesOutOnAReplyThatHasNotCome(t *testing.T) {
	c := bank(t, func(t *once.Task, r transfer) error {
		screened, _ := screen.Do(t, r)
		cents := map[bool]int64{true: r.Cents}[screened.OK]
		_, err := debit.Do(t, posting{r.From, cents})
		_ = 1 / cents // It panics until the reply has come.
		return err
	})
	c.submit("1", transfer{"a", "b", 5})
	c.wantSent("bank")
	c.reply("1", screen, yes)
	c.wantSent("bank", `{"Account":"a","Cents":5}`)
}

func TestAMistakeFailsOnlyItsOwnTaskAndSendsNothing(t *testing.T) {
	unlisted := once.NewCall[posting, verdict]("bank.other")
	for says, mistake := range map[string]func(*once.Task, transfer) error{
		"panicked":            func(*once.Task, transfer) error { panic("oops") },
		"not from Reject":     func(*once.Task, transfer) error { return errors.New("oops") },
		"not in App.Calls":    func(t *once.Task, r transfer) error { unlisted.Start(t, posting{}); return nil },
		"did not claim":       func(t *once.Task, r transfer) error { balance.Set(t, "other", 1); return nil },
		"after Commit":        func(t *once.Task, r transfer) error { t.Commit(); balance.Set(t, r.To, 1); return nil },
		"twice":               func(t *once.Task, r transfer) error { screen.Start(t, r); screen.Start(t, r); return nil },
		"have not made":       func(t *once.Task, r transfer) error { _, _ = credit.Wait(t); return nil },
		"they would not":      func(t *once.Task, r transfer) error { debit.Expect(t, false); return nil },
		`be named "position"`: func(t *once.Task, r transfer) error { t.Note("position", 1); return nil },
	} {
		t.Run(says, func(t *testing.T) {
			c := bank(t, func(t *once.Task, r transfer) error {
				if r.Cents == 13 {
					if err := mistake(t, r); err != nil {
						return err
					}
				}
				return moveMoney(t, r)
			})
			c.submit("1", transfer{"a", "b", 13})
			c.want("1", "failed: fault")
			if fault := c.record("1").Fault; !strings.Contains(fault, says) {
				t.Errorf("the record says %q", fault)
			}
			c.submit("2", transfer{"a", "b", 5})
			c.wantSent("bank", `{"Account":"a","Cents":-5}`)
		})
	}
}

func TestAPanicAfterACallWaitsForAPersonAndMendedRules(t *testing.T) {
	mended := false
	c := bank(t, func(t *once.Task, r transfer) error {
		if _, err := debit.Do(t, posting{r.From, 1}); err == nil && !mended {
			panic("oops")
		}
		return nil
	})
	c.submit("1", transfer{"a", "b", 5})
	c.reply("1", debit, yes)
	closeIncident := func() {
		t.Helper()
		c.want("1", "pending")
		raised := c.engine.Incidents()
		if c.engine.OpenIncidents() != 1 || raised[0].Kind != incidents.RulesFault {
			t.Fatalf("the incidents are %v", raised)
		}
		c.commit(&wire.Command{Kind: &wire.Command_Closure{Closure: &wire.Closure{Call: raised[0].Call, By: "ana", Why: "try again"}}})
	}
	closeIncident()
	mended = true
	closeIncident()
	c.want("1", "done")
	c.wantSent("bank", `{"Account":"a","Cents":1}`)
}

func TestAPanicInThePlanRefusesTheRequest(t *testing.T) {
	type lookup struct{ Keys []string }
	c := start(t, once.App[lookup]{
		Plan: func(p *once.Plan, l lookup) { balance.Claim(p, l.Keys[0]) },
		Run:  func(*once.Task, lookup) error { return nil },
	})
	if refusal := c.submit("1", lookup{}); refusal != engine.Malformed {
		t.Errorf("the refusal is %v", refusal)
	}
	c.submit("2", lookup{[]string{"a"}})
	c.want("2", "done")
}

// A tick runs a late task once more, to learn what it is waiting for.
func TestRulesThatChangeTheirMindAtTheDeadlineDoNotStopTheCell(t *testing.T) {
	passes := 0
	c := bank(t, func(t *once.Task, r transfer) error {
		if passes++; passes == 3 { // The second pass is the restart before the tick.
			panic("oops")
		}
		_, err := screen.Do(t, r)
		return err
	})
	c.submit("1", transfer{"a", "b", 5})
	c.wait(hourMS)
	c.want("1", "failed: fault")
}

func TestALateReplyIsReadAsThatOfItsOwnCall(t *testing.T) {
	type receipt struct{ Ref string }
	hold, capture := once.NewCall[posting, struct{ Ref int }]("card.hold"), once.NewCall[posting, receipt]("card.capture")
	c := start(t, once.App[transfer]{
		Calls: []once.AnyCall{hold, capture},
		Run: func(t *once.Task, r transfer) error {
			_, err := capture.Do(t, posting{r.From, r.Cents})
			return err
		},
	})
	c.submit("1", transfer{"a", "b", 5})
	c.commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "card", Number: 1, Nonce: 1}}})
	wronglyVoid := &wire.Reply{Call: engine.AttemptID(c.record("1"), capture.Name(), 1)}
	c.commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: wronglyVoid}}})
	c.reply("1", capture, `{"Ref":"r"}`)
	c.want("1", "done")
}

func TestALoopThatOverlooksErrNotYetOnlyWaits(t *testing.T) {
	for name, isDone := range map[string]func(*once.Task, transfer) bool{
		"for a reply": func(t *once.Task, _ transfer) bool { got, _ := debit.Wait(t); return got.OK },
		"for a value": func(t *once.Task, r transfer) bool {
			_, _ = debit.Wait(t)
			_, err := balance.Get(t, r.From)
			return err == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			turns := 0
			c := bank(t, func(t *once.Task, r transfer) error {
				// The bound is only so that the test can fail.
				for debit.Start(t, posting{r.From, 1}); !isDone(t, r) && turns < 1e6; turns++ {
				}
				return nil
			})
			c.submit("1", transfer{"a", "b", 5})
			c.want("1", "pending")
			c.reply("1", debit, yes)
			if c.want("1", "done"); turns == 1e6 {
				t.Error("the loop was never ended")
			}
		})
	}
}

func TestAnExpectedCallMayBeLeftOutForALaterOneToItsSystem(t *testing.T) {
	for _, saysSo := range []bool{false, true} {
		c := bank(t, func(t *once.Task, r transfer) error {
			debit.Expect(t, true)
			if _, err := screen.Do(t, r); err != nil {
				return err
			}
			if saysSo {
				debit.Expect(t, false)
			}
			credit.Start(t, posting{r.To, 1})
			return once.Reject("declined")
		})
		c.submit("1", transfer{"a", "b", 5})
		c.reply("1", screen, no)
		c.reply("1", credit, yes)
		c.want("1", "rejected: declined")
	}
}

func TestACallThatWasPassedOverIsNeverSent(t *testing.T) {
	c := bank(t, func(t *once.Task, r transfer) error {
		debit.Expect(t, true)
		credit.Start(t, posting{r.To, 1})
		debit.Start(t, posting{r.From, -1})
		return nil
	})
	c.submit("1", transfer{"a", "b", 5})
	c.wantSent("bank", `{"Account":"b","Cents":1}`)
	if fault := c.record("1").Fault; !strings.Contains(fault, "lists later") {
		t.Errorf("the fault is %q", fault)
	}
}

func TestNoCallPassesAnEarlierOneThatAnotherRunOfTheRulesMade(t *testing.T) {
	first := debit
	c := bank(t, func(t *once.Task, r transfer) error {
		first.Start(t, posting{r.From, 1})
		_, err := screen.Do(t, r)
		return err
	})
	c.neverRestarts = true
	c.submit("1", transfer{"a", "b", 5})
	first = credit
	c.reply("1", screen, yes)
	c.wantSent("bank", `{"Account":"a","Cents":1}`)
	if fault := c.record("1").Fault; !strings.Contains(fault, "is listed first") {
		t.Errorf("the fault is %q", fault)
	}
}
