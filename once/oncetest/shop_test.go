package oncetest_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncetest"
)

// The shop is a small, sound application. Each test of the kit breaks it in one way.

type (
	purchase struct {
		Buyer, Item string
		Gifts       []string
		At, Until   time.Time
	}
	pick struct{ Shop, Item, For string }
	left struct {
		Left int `json:"left"`
	}
)

var (
	take   = once.NewCall[pick, left]("shelf")
	bought = once.NewState[int]("bought")

	shelf = once.NewStandin("shelf", func() func(pick) left {
		taken := map[string]int{}
		return func(p pick) left {
			taken[p.Shop+p.Item]++
			return left{1000 - taken[p.Shop+p.Item]}
		}
	})
)

func shop(run func(*once.Task, purchase) error) *once.App[purchase] {
	return &once.App[purchase]{Name: "shop", Calls: []once.AnyCall{take}, Standins: []once.Standin{shelf}, Plan: plan, Run: run}
}

func plan(p *once.Plan, r purchase) {
	p.Dated(r.At)
	bought.Claim(p, r.Buyer)
	take.InOrder(p, r.Item)
}

func sell(t *once.Task, r purchase) error {
	count, err := bought.Get(t, r.Buyer)
	if err != nil {
		return err
	}
	bought.Set(t, r.Buyer, count+1)
	t.Note("count", count+1)
	_, err = take.Do(t, pick{t.Tenant(), r.Item, r.Buyer})
	return err
}

func drawPurchase(d oncetest.Draw) purchase {
	return purchase{Buyer: oncetest.OneOf(d, "ann", "bob", "cho"), Item: oncetest.OneOf(d, "tea", "jam"), Gifts: []string{"pen", "cup"}, At: d.Now, Until: d.Now.Add(2 * time.Second)}
}

// A verdict is a test that only notes why it would have failed.
type verdict struct {
	*testing.T
	failure string
}

func (v *verdict) Fatal(args ...any) {
	v.failure = fmt.Sprint(args...)
	runtime.Goexit()
}

func (v *verdict) Fatalf(format string, args ...any) { v.Fatal(fmt.Sprintf(format, args...)) }

// wantCaught fails unless the kit fails the application, and says all of the phrases.
func wantCaught(t *testing.T, app *once.App[purchase], phrases ...string) {
	t.Helper()
	wantCaughtWith(t, app, drawPurchase, phrases...)
}

func wantCaughtWith[R any](t *testing.T, app *once.App[R], draw func(oncetest.Draw) R, phrases ...string) {
	t.Helper()
	v, done := &verdict{T: t}, make(chan struct{})
	go func() {
		defer close(done)
		oncetest.Run(v, app, draw, oncetest.FirstSeed(1))
	}()
	<-done
	t.Log(v.failure)
	for _, phrase := range phrases {
		if !strings.Contains(v.failure, phrase) {
			t.Errorf("the kit does not say %q", phrase)
		}
	}
}
