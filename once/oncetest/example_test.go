package oncetest_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncetest"
)

// These rules count each guest's visits, but at first the plan does not claim that count.
func ExampleRun() {
	type visit struct {
		Guest  string    `json:"guest"`
		MadeAt time.Time `json:"made_at"`
	}
	type opened struct{}
	open, visits := once.NewCall[visit, opened]("gate"), once.NewState[int]("visits")
	app := &once.App[visit]{
		Name:  "turnstile",
		Calls: []once.AnyCall{open},
		Run: func(t *once.Task, v visit) error {
			count, err := visits.Get(t, v.Guest)
			if err != nil {
				return err
			}
			visits.Set(t, v.Guest, count+1)
			_, err = open.Do(t, v)
			return err
		},
		Standins: []once.Standin{once.NewStandin("gate", func() func(visit) opened {
			return func(visit) opened { return opened{} }
		})},
	}
	test := func(t testing.TB) {
		oncetest.Run(t, app, func(d oncetest.Draw) visit {
			return visit{Guest: oncetest.OneOf(d, "ann", "bob"), MadeAt: d.Now}
		}, oncetest.FirstSeed(1), oncetest.Seeds(3))
	}

	printVerdict(test) // This plays the part of go test.
	app.Plan = func(plan *once.Plan, v visit) {
		plan.Dated(v.MadeAt)
		visits.Claim(plan, v.Guest)
	}
	printVerdict(test)
	// Output:
	// FAIL: Task t0/t0 met a fault in the rules: the rules used a key or tag of visits that Plan did not claim.
	// Its request was {"guest":"ann","made_at":"2027-01-04T08:10:00Z"}
	// PASS
}
