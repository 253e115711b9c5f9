package once_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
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

// One task after another has the same memory in the engine.
func TestTheRulesMayKeepWhatTheyAreGiven(t *testing.T) {
	seen := once.NewHistory[string]("seen")
	var texts, copies []string
	var lists [][]once.Entry[string]
	c := start(t, once.App[transfer]{
		Plan: func(p *once.Plan, _ transfer) { seen.Claim(p, "all", "any") },
		Run: func(t *once.Task, r transfer) error {
			entries, err := seen.Recent(t, "all")
			given := []string{t.ID(), r.From}
			for _, entry := range entries {
				given = append(given, entry.ID, entry.Value)
			}
			for _, text := range given {
				texts, copies = append(texts, text), append(copies, strings.Clone(text))
			}
			lists = append(lists, append(entries, once.Entry[string]{ID: "own"}))
			seen.Add(t, "all", "any", r.From)
			return err
		},
	})
	c.neverRestarts = true
	for i := range 100 {
		c.submit(strconv.Itoa(i), transfer{From: strconv.Itoa(-i)})
	}
	if !slices.Equal(texts, copies) || len(lists) != 100 {
		t.Fatalf("a string changed within %d passes", len(lists))
	}
	for i, list := range lists {
		if list[i].ID != "own" {
			t.Fatalf("the list of task %d has changed", i)
		}
	}
}

func TestAResolvedCallDoesNotGetTheReplyOfAnEarlierTask(t *testing.T) {
	charge := once.NewCall[transfer, struct{ Paid bool }]("card")
	c := start(t, once.App[transfer]{Calls: []once.AnyCall{charge}, Run: func(t *once.Task, r transfer) error {
		reply, err := charge.Do(t, r)
		if err == nil && !reply.Paid {
			return once.Reject("declined")
		}
		return err
	}})
	c.neverRestarts = true
	c.submit("1", transfer{})
	c.reply("1", charge, `{"Paid":true}`)
	c.want("1", "done")
	c.submit("2", transfer{})
	c.reply("2", charge, `{"Paid":true,"paid":false}`)
	resolve := &wire.Resolve{Reply: &wire.Reply{Call: engine.AttemptID(c.record("2"), "card", 1), Body: []byte(`{"Paid":false}`)}}
	c.commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}})
	c.want("2", "rejected: declined")
}
