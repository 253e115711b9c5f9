package once_test

import (
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/once"
)

func TestATypeThatJSONWouldLosePartOfIsRefused(t *testing.T) {
	type (
		account struct{ cents int64 }
		visit   struct {
			time.Time
			Cents int64
		}
	)
	_ = account{cents: 1}
	for name, declare := range map[string]func(){
		"a value":         func() { once.NewState[account]("s") },
		"an entry":        func() { once.NewHistory[map[string][]*account]("h") },
		"a call":          func() { once.NewCall[account, verdict]("bank") },
		"a reply":         func() { once.NewCall[posting, struct{ To account }]("bank") },
		"a time's fellow": func() { once.NewState[visit]("s") },
		"a request": func() {
			(&once.App[account]{Name: "a", Run: func(*once.Task, account) error { return nil }}).Definition()
		},
	} {
		if said := panicOf(declare); !strings.Contains(said, "would be lost") {
			t.Errorf("%s gave %s", name, said)
		}
	}

	type tree struct {
		posting
		At       time.Time
		Sum      big.Int
		Branches []tree
		Skipped  account `json:"-"`
	}
	once.NewState[tree]("s")
}

func panicOf(f func()) (said string) {
	defer func() { said = fmt.Sprint(recover()) }()
	f()
	return ""
}

// The stored request is stamped and a resend is not, so every resend would be refused.
func TestAStampNeedsASame(t *testing.T) {
	app := debiting(debit)
	app.Stamp = func(*transfer, time.Time) bool { return true }
	if said := panicOf(func() { app.Definition() }); !strings.Contains(said, "Same") {
		t.Errorf("it gave %s", said)
	}
}

func TestACallIsNotQuietlyTakenOutOfItsFirstLane(t *testing.T) {
	app := debiting(debit)
	app.Plan = func(p *once.Plan, r transfer) { debit.InOrder(p, r.From); debit.InOrder(p, r.To) }
	if refusal := start(t, app).submit("1", transfer{"a", "b", 5}); refusal != engine.Malformed {
		t.Errorf("the refusal is %v", refusal)
	}
}

func TestAReplyThatLacksAnInnerFieldIsNotTakenForFalse(t *testing.T) {
	type outcome struct {
		Result verdict
		Parts  []verdict           `json:",omitempty"`
		ByName map[string]*verdict `json:",omitempty"`
	}
	app := debiting(once.NewCall[posting, outcome]("card"))
	for reply, good := range map[string]bool{
		`{"Result":{"ok":false,"more":1},"Parts":[{"ok":true}],"ByName":{"a":null}}`: true,
		`{"Result":{}}`:                            false,
		`{"Result":{"ok":null}}`:                   false,
		`{"Result":{"ok":true,"OK":false}}`:        false,
		`{"Result":{"ok":true},"Parts":[{}]}`:      false,
		`{"Result":{"ok":true},"Parts":[null]}`:    false,
		`{"Result":{"ok":true},"ByName":{"a":{}}}`: false,
	} {
		if err := app.Definition().Rules.CheckReply(0, []byte(reply)); (err == nil) != good {
			t.Errorf("%s gave %v", reply, err)
		}
	}
}

// A record is sent whole, so one that was too long could be neither shown nor moved.
func TestNotesAndReasonsAreBounded(t *testing.T) {
	long := strings.Repeat("x", 33<<10)
	for _, rules := range []func(*once.Task, transfer) error{
		func(t *once.Task, _ transfer) error { t.Note("memo", long); return nil },
		func(*once.Task, transfer) error { return once.Reject(long) },
	} {
		c := bank(t, rules)
		c.submit("1", transfer{"a", "b", 5})
		if record := c.record("1"); record.Reason != engine.ReasonFault {
			t.Errorf("the task is %s", record.Result)
		}
	}
}

func TestNoTwoRolesAndNoTwoNounsShareAWord(t *testing.T) {
	for _, words := range []once.Words{{Resolver: "admin"}, {Submitter: "reading"}, {Submitter: "clerk", Resolver: "clerk"}, {Tenant: "account", Subject: "account"}} {
		app := debiting(debit)
		app.Words = words
		if said := panicOf(func() { app.Definition() }); !strings.Contains(said, "two meanings") {
			t.Errorf("%+v gave %s", words, said)
		}
	}
}
