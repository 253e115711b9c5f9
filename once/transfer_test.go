package once_test

import (
	"testing"

	"larchfield.example/unidose/once"
)

type (
	transfer struct {
		From, To string
		Cents    int64
	}
	posting struct {
		Account string
		Cents   int64
	}
	verdict struct {
		OK bool `json:"ok"`
	}
)

const yes, no = `{"ok":true}`, `{"ok":false}`

var (
	screen  = once.NewCall[transfer, verdict]("fraud", once.ReadOnly)
	debit   = once.NewCall[posting, verdict]("bank.debit")
	credit  = once.NewCall[posting, verdict]("bank.credit")
	balance = once.NewState[int64]("balance")
)

// bank runs the rules with both accounts of a transfer claimed, and in order at the bank.
func bank(t *testing.T, run func(*once.Task, transfer) error) *cell[transfer] {
	return start(t, once.App[transfer]{
		Calls: []once.AnyCall{screen, debit, credit},
		Plan: func(p *once.Plan, r transfer) {
			balance.Claim(p, r.From)
			balance.Claim(p, r.To)
			debit.InOrder(p, r.From)
			credit.InOrder(p, r.To)
		},
		Run: run,
	})
}

func moveMoney(t *once.Task, r transfer) error {
	for _, p := range []posting{{r.From, -r.Cents}, {r.To, r.Cents}} {
		before, err := balance.Get(t, p.Account)
		if err != nil {
			return err
		}
		balance.Set(t, p.Account, before+p.Cents)
		t.Note("balance_"+p.Account, before+p.Cents)
	}
	taken, err := debit.Do(t, posting{r.From, -r.Cents})
	if err != nil {
		return err
	}
	if !taken.OK {
		return once.Reject("declined")
	}
	t.Commit()
	credit.Start(t, posting{r.To, r.Cents})
	return nil
}

func (c *cell[R]) wantNotes(id, notes string) {
	c.t.Helper()
	if got := string(c.record(id).Notes); got != notes {
		c.t.Fatalf("task %s notes %s, not %s", id, got, notes)
	}
}

func TestTransfersThatShareAnAccountTakeTurnsAndOthersDoNot(t *testing.T) {
	c := bank(t, moveMoney)
	c.submit("1", transfer{"a", "b", 5})
	c.submit("2", transfer{"b", "a", 2})
	c.submit("3", transfer{"x", "y", 7})
	c.wantSent("bank", `{"Account":"a","Cents":-5}`, `{"Account":"x","Cents":-7}`)

	// The first commits before its credit is answered, and the second goes on.
	c.reply("1", debit, yes)
	c.wantSent("bank", `{"Account":"a","Cents":-5}`, `{"Account":"x","Cents":-7}`, `{"Account":"b","Cents":5}`, `{"Account":"b","Cents":-2}`)
	c.wantNotes("2", `"balance_b":3,"balance_a":-3`)
	c.reply("2", debit, yes)

	// Run again, the first still reads what it read the first time.
	c.want("1", "pending")
	c.reply("1", credit, yes)
	c.want("1", "done")
	c.wantNotes("1", `"balance_a":-5,"balance_b":5`)
}

func TestARejectionUndoesItsChanges(t *testing.T) {
	c := bank(t, moveMoney)
	c.submit("1", transfer{"a", "b", 5})
	c.submit("2", transfer{"a", "b", 2})
	c.reply("1", debit, no)
	c.want("1", "rejected: declined")
	c.wantNotes("2", `"balance_a":-2,"balance_b":2`)
}

func TestATransferToTheSameAccountDoesNotWaitForItself(t *testing.T) {
	c := bank(t, moveMoney)
	c.submit("1", transfer{"a", "a", 5})
	c.reply("1", debit, yes)
	c.reply("1", credit, yes)
	c.want("1", "done")
	c.wantNotes("1", `"balance_a":0`)
}

func TestAReplyThatLacksAFieldIsNotTakenForFalse(t *testing.T) {
	for _, reply := range []string{`{}`, `{"ok":null}`, `{"OK":false}`, `{"ok":"no"}`, `{"ok":true,"ok":false}`, `[]`} {
		c := bank(t, moveMoney)
		c.submit("1", transfer{"a", "b", 5})
		c.reply("1", debit, reply)
		if c.want("1", "pending"); c.engine.InDoubt() != 1 {
			t.Errorf("after %s the call is not in doubt", reply)
		}
	}
}
