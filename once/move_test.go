package once_test

import (
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

// An edit gives a key a long value, deletes it if Value is "-", or with no Value only reads it.
type edit struct{ Key, Value string }

var memos = once.NewState[string]("memos")

var notebook = once.App[edit]{
	Plan: func(p *once.Plan, e edit) { memos.Claim(p, e.Key) },
	Run: func(t *once.Task, e edit) error {
		before, err := memos.Get(t, e.Key)
		t.Note("before", strings.TrimSpace(before))
		if e.Value == "-" {
			memos.Delete(t, e.Key)
		} else if e.Value != "" {
			memos.Set(t, e.Key, e.Value+strings.Repeat(" ", 30_000)) // About nine fill a page.
		}
		return err
	},
}

func (c *cell[R]) step(step *wire.MoveStep) engine.Refusal {
	return c.commit(&wire.Command{Kind: &wire.Command_Move{Move: step}}).Refusal
}

func copyOf(page *wire.Page) *wire.MoveStep {
	return &wire.MoveStep{Kind: &wire.MoveStep_Copy{Copy: page}}
}

// move takes the tenant to another cell, and calls meanwhile after the first page.
func move[R any](from, to *cell[R], meanwhile func()) {
	t := from.t
	t.Helper()
	attempt := &wire.Move{Tenant: "t", Version: from.engine.Moves("t") + 1, From: from.name, To: to.name}
	from.step(&wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: attempt}})
	var first *wire.Page
	for page := (&wire.Page{}); !page.Last; {
		page = from.engine.View(from.disk).Fill(from.engine.BlankPage("t", page.Through, page.SweptThrough, page.ParkedThrough, page.Events.End()))
		if refusal := to.step(copyOf(page)); refusal != engine.Accepted {
			t.Fatalf("a page was refused: %v", refusal)
		}
		if first == nil {
			first = page
			meanwhile()
			from.step(&wire.MoveStep{Kind: &wire.MoveStep_Freeze{Freeze: attempt}})
		}
	}
	to.step(copyOf(first)) // A copy that was delayed in the network.
	attempt.Stage = wire.Move_COPIED
	from.step(&wire.MoveStep{Kind: &wire.MoveStep_HandOver{HandOver: attempt}})
	to.step(&wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: from.engine.Moved()[0]}})
}

func wantMemo(c *cell[edit], key, value string) {
	c.t.Helper()
	id := fmt.Sprint("read", c.engine.Lineage().Index, c.name)
	c.submit(id, edit{Key: key})
	c.wantNotes(id, fmt.Sprintf(`"before":%q`, value))
}

func TestStateMovesWithItsTenantEvenIfNoRecordIsLeft(t *testing.T) {
	a, b := startAs(t, "a", notebook), startAs(t, "b", notebook)
	outlastEveryRecord := func() { a.wait(10 * hourMS); b.wait(10 * hourMS) }
	for i := range 30 {
		a.submit(fmt.Sprint(i), edit{fmt.Sprint("k", i), "old"})
	}
	outlastEveryRecord()

	// One value changes after the sweep has passed it.
	move(a, b, func() { a.submit("late", edit{"k0", "new"}) })
	wantMemo(b, "k0", "new")
	wantMemo(b, "k9", "old")

	// Cell a still has k5, and the record of the change to k1 expires before it is copied.
	b.submit("gone", edit{"k5", "-"})
	outlastEveryRecord()
	move(b, a, func() {
		b.submit("unseen", edit{"k1", "newer"})
		outlastEveryRecord()
	})
	wantMemo(a, "k5", "")
	wantMemo(a, "k1", "newer")
	wantMemo(a, "k9", "old")
}

func TestAStateAndAHistoryOfOneNameBothMove(t *testing.T) {
	namesake := once.NewHistory[int]("memos")
	app := once.App[edit]{
		Plan: func(p *once.Plan, e edit) {
			if e.Value == "event" {
				namesake.Claim(p, e.Key, "")
			} else {
				notebook.Plan(p, e)
			}
		},
		Run: func(t *once.Task, e edit) error {
			if e.Value == "event" {
				namesake.Add(t, e.Key, "", 1)
				return nil
			}
			return notebook.Run(t, e)
		},
	}
	a, b := startAs(t, "a", app), startAs(t, "b", app)
	a.submit("1", edit{"k", "event"})
	a.submit("2", edit{"k", "kept"})
	move(a, b, func() {})
	wantMemo(b, "k", "kept")
}
