package oncetest_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncetest"
)

type (
	expiring struct{ Until time.Time }
	lapsing  struct{ Until time.Time }
	stamped  struct{}
	// An age is a time that is stored as how long ago it was.
	age struct{ Since time.Time }
	// A tree has ages only deep inside it.
	tree struct {
		Branches []*tree
		Ages     map[string]age
	}
	// A label has only methods that the library does not call.
	label struct{ Text string }
)

func (e *expiring) Check() error {
	if time.Now().After(e.Until) {
		return errors.New("it has expired")
	}
	return nil
}

func (l lapsing) ChangedNothing() bool { return time.Now().After(l.Until) }

func (stamped) AppendJSON(to []byte) []byte { return time.Now().AppendFormat(to, `{"year":2006}`) }

func (a age) MarshalJSON() ([]byte, error) { return json.Marshal(time.Since(a.Since)) }

func (a *age) UnmarshalJSON([]byte) error { return nil }

func (l label) Dated() string { return l.Text + time.Now().String() }

func calling(run func(*once.Task, purchase) error, call once.AnyCall) *once.App[purchase] {
	app := shop(run)
	app.Calls = append(app.Calls, call)
	return app
}

func TestTheMethodsThatTheLibraryCallsAreReadToo(t *testing.T) {
	checked, judged, encoded := once.NewCall[pick, expiring]("a"), once.NewCall[pick, lapsing]("b"), once.NewCall[stamped, left]("c")
	trees := once.NewState[tree]("trees")
	for name, app := range map[string]*once.App[purchase]{
		"Check":          calling(func(t *once.Task, _ purchase) error { checked.Start(t, pick{}); return nil }, checked),
		"ChangedNothing": calling(func(t *once.Task, _ purchase) error { judged.Start(t, pick{}); return nil }, judged),
		"AppendJSON":     calling(func(t *once.Task, _ purchase) error { encoded.Start(t, stamped{}); return nil }, encoded),
		"MarshalJSON":    shop(func(t *once.Task, _ purchase) error { _, err := trees.Get(t, "a"); return err }),
	} {
		t.Run(name, func(t *testing.T) { wantCaught(t, app, "methods_test.go:", "reads the clock") })
	}
}

func TestTheCodingOfARequestIsReadToo(t *testing.T) {
	app := &once.App[tree]{Name: "trees", Run: func(*once.Task, tree) error { return nil }}
	wantCaughtWith(t, app, func(oncetest.Draw) tree { return tree{} }, "methods_test.go:", "reads the clock")
}

func TestEveryFunctionThatDecidesFromTheLogIsRead(t *testing.T) {
	for name, spoil := range map[string]func(*once.App[purchase]){
		"Particulars": func(app *once.App[purchase]) {
			app.Particulars = func(purchase) []string { return []string{time.Now().Month().String()} }
		},
		"Earlier": func(app *once.App[purchase]) {
			app.Earlier = func(old *once.App[purchase], _ int) {
				old.Check = func(r purchase) error { return (&expiring{r.Until}).Check() }
			}
		},
		"Rebuild": func(app *once.App[purchase]) {
			app.Recovery.Rebuild = func(string, json.RawMessage, time.Time) any { return purchase{At: time.Now()} }
		},
	} {
		app := shop(sell)
		spoil(app)
		t.Run(name, func(t *testing.T) { wantCaught(t, app, "methods_test.go:", "reads the clock") })
	}
}

func TestAStoredValueMayHaveOtherMethodsThatReadTheClock(t *testing.T) {
	labels := once.NewState[label]("labels")
	app := shop(func(t *once.Task, r purchase) error {
		labels.Set(t, r.Item, label{r.Buyer})
		return sell(t, r)
	})
	app.Plan = func(p *once.Plan, r purchase) {
		plan(p, r)
		labels.Claim(p, r.Item)
	}
	oncetest.Run(t, app, drawPurchase, oncetest.FirstSeed(1), oncetest.Seeds(2))
}
