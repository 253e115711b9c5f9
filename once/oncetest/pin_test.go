package oncetest

import (
	"errors"
	"strings"
	"testing"

	"larchfield.example/unidose/once"
)

type (
	gift     struct{ Cents int }
	approval struct{ OK bool }
)

var (
	payGift  = once.NewCall[gift, approval]("till")
	giftsOf  = once.NewHistory[int]("gifts")
	approver = func() func(gift) approval { return func(gift) approval { return approval{true} } }
)

// gifts returns a build of that version, in which one thing is changed from another version on.
func gifts(version int, change string, since int) *once.App[gift] {
	changed := func(what string, version int) int {
		if what == change && version >= since {
			return 1
		}
		return 0
	}
	checkAt := func(version int) func(gift) error {
		return func(g gift) error {
			if g.Cents <= changed("check", version) {
				return errors.New("too little")
			}
			return nil
		}
	}
	vet := once.NewCall[gift, approval]("vetting", once.ReadOnly, once.Since(since))
	return &once.App[gift]{
		Name: "gifts", Version: version, Calls: []once.AnyCall{payGift, vet}[:1+changed("call", version)], Overridable: []string{"limit"},
		Standins: []once.Standin{once.NewStandin("till", approver), once.NewStandin("vetting", approver)}[:1+changed("call", version)],
		Check:    checkAt(version), Earlier: func(app *once.App[gift], version int) { app.Check = checkAt(version) },
		Plan: func(p *once.Plan, _ gift) {
			if giftsOf.Claim(p, "all", ""); changed("lane", p.Version()) == 1 {
				payGift.InOrder(p, "all")
			}
		},
		Run: func(t *once.Task, g gift) error {
			if g.Cents > 7+changed("limit", t.Version()) && !t.Waives("limit") {
				return once.Reject("limit")
			}
			if changed("call", t.Version()) == 1 {
				vet.Start(t, g)
			}
			t.Note("worth", g.Cents+changed("note", t.Version()))
			if t.Waives("limit") {
				t.Note("waived", changed("override", t.Version()))
			}
			giftsOf.Add(t, "all", "", g.Cents+changed("entry", t.Version()))
			_, err := payGift.Do(t, gift{g.Cents + changed("request", t.Version())})
			return err
		},
	}
}

func drawGift(d Draw) gift { return gift{d.IntN(10)} }

func TestPinsPassOnlyChangesThatHaveAVersion(t *testing.T) {
	for _, change := range []string{"check", "call", "lane", "limit", "note", "override", "entry", "request"} {
		t.Chdir(t.TempDir())
		want := func(app *once.App[gift], complaint string) {
			t.Helper()
			if err := checkPins(app); (err == nil) != (complaint == "") || err != nil && !strings.Contains(err.Error(), complaint) {
				t.Errorf("with another %s, the pins gave %v, and not %q", change, err, complaint)
			}
		}
		want(gifts(0, "", 0), "version 0 is not pinned")
		if err := errors.Join(writePins(gifts(0, "", 0), drawGift), writePins(gifts(1, change, 1), drawGift)); err != nil {
			t.Fatal(err)
		}
		want(gifts(1, change, 1), "")
		want(gifts(1, change, 0), "Keep the old behaviour for tasks of version 0")
		want(gifts(0, change, 0), "make the change in a new one")
	}
}

func TestPinsRefuseAFieldThatTheOldBuildCouldNotRead(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := writePins(gifts(0, "", 0), drawGift); err != nil {
		t.Fatal(err)
	}
	type wrapped struct {
		Cents int
		Paper string
	}
	next := &once.App[wrapped]{Name: "gifts", Calls: []once.AnyCall{payGift}, Overridable: []string{"limit"}, Run: func(*once.Task, wrapped) error { return nil }}
	if err := checkPins(next); err == nil || !strings.Contains(err.Error(), "omitzero") {
		t.Errorf("the pins gave %v", err)
	}
}
