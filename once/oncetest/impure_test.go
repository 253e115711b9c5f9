package oncetest_test

import (
	crypto "crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/smtp"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncetest"
)

var (
	prices    = map[string]int{"tea": 1, "jam": 2, "pen": 3, "cup": 4}
	startedAt = time.Now()
	sales     atomic.Int64
	perItem   = map[string]int{}
	closed    bool
	socket    net.Conn
	journal   io.Writer
)

var (
	holiday, strike bool
	byPrice         = map[int]string{}
)

func init() {
	said := os.Getenv("HOLIDAY")
	holiday = said != ""
}

func init() {
	for item, price := range prices {
		byPrice[price] = item
	}
}

// CloseTheShop is never called, but the kit can't know that.
func CloseTheShop() { closed = true }

// AddFlags is never called either.
func AddFlags() { flag.BoolVar(&strike, "strike", false, "") }

func isEvening() bool { return time.Now().Hour() > 17 }

type till struct{}

func (till) sell(t *once.Task, r purchase) error { return sellUnless(isEvening(), t, r) }

func sellUnless(refused bool, t *once.Task, r purchase) error {
	if refused {
		return once.Reject("refused")
	}
	return sell(t, r)
}

// Most of these would pass any number of seeds, since all replicas share one process.
func TestRulesThatAreNotDeterministicAreNamedFromTheirSource(t *testing.T) {
	captured := 0
	for _, broken := range []struct {
		name, says string
		run        func(*once.Task, purchase) error
	}{
		{"the hour, in a helper", "reads the clock with time.Now", func(t *once.Task, r purchase) error {
			return sellUnless(isEvening(), t, r)
		}},
		{"the hour, in a method value", "reads the clock with time.Now", till{}.sell},
		{"the start of the process", "reads the clock with time.Now", func(t *once.Task, r purchase) error {
			return sellUnless(startedAt.Hour() > 17, t, r)
		}},
		{"the time zone", "time zone", func(t *once.Task, r purchase) error {
			return sellUnless(t.AdmittedAt().Local().Hour() > 17, t, r)
		}},
		{"a range over a map", "ranges over a map", func(t *once.Task, r purchase) error {
			for r.Item = range prices {
			}
			return sell(t, r)
		}},
		{"the keys of a map", "ranges over a map", func(t *once.Task, r purchase) error {
			return sellUnless(slices.Collect(maps.Keys(prices))[0] == "tea", t, r)
		}},
		{"a rare random number", "draws random numbers with rand.IntN", func(t *once.Task, r purchase) error {
			return sellUnless(rand.IntN(1e9) == 0, t, r)
		}},
		{"a random token", "draws random numbers with rand.Text", func(t *once.Task, r purchase) error {
			return sellUnless(crypto.Text() == "", t, r)
		}},
		{"the environment", "does I/O", func(t *once.Task, r purchase) error {
			return sellUnless(os.Getenv("CLOSED") != "", t, r)
		}},
		{"the environment, in init", "reads the global variable holiday", func(t *once.Task, r purchase) error {
			return sellUnless(holiday, t, r)
		}},
		{"a map's order, in init", "reads the global variable byPrice", func(t *once.Task, r purchase) error {
			return sellUnless(byPrice[1] != "", t, r)
		}},
		{"a flag", "reads the global variable strike", func(t *once.Task, r purchase) error {
			return sellUnless(strike, t, r)
		}},
		{"mail", "smtp.SendMail", func(t *once.Task, r purchase) error {
			_ = smtp.SendMail("", nil, "", nil, nil)
			return nil
		}},
		{"a round trip", "http.RoundTrip", func(t *once.Task, r purchase) error {
			_, _ = http.DefaultTransport.RoundTrip(nil)
			return nil
		}},
		{"a socket", "net.Write", func(t *once.Task, r purchase) error {
			_, _ = socket.Write(nil)
			return nil
		}},
		{"a socket that is handed on", "through socket", func(t *once.Task, r purchase) error {
			fmt.Fprint(socket)
			return nil
		}},
		{"any writer", "through journal", func(t *once.Task, r purchase) error {
			_, _ = journal.Write(nil)
			return nil
		}},
		{"the standard output", "through Stdout", func(t *once.Task, r purchase) error {
			fmt.Fprint(os.Stdout)
			return nil
		}},
		{"printing", "fmt.Println", func(t *once.Task, r purchase) error {
			fmt.Println()
			return nil
		}},
		{"the log", "log.Fatal", func(t *once.Task, r purchase) error {
			log.Fatal()
			return nil
		}},
		{"the machine's zones", "time.LoadLocation", func(t *once.Task, r purchase) error {
			_, _ = time.LoadLocation("")
			return nil
		}},
		{"a goroutine", "uses a goroutine", func(t *once.Task, r purchase) error {
			go func() {}()
			return sell(t, r)
		}},
		{"a goroutine of a group", "uses a goroutine", func(t *once.Task, r purchase) error {
			var group sync.WaitGroup
			group.Go(func() {})
			group.Wait()
			return sell(t, r)
		}},
		{"a global counter", "changes the global variable sales", func(t *once.Task, r purchase) error {
			return sellUnless(sales.Add(1) > 1e12, t, r)
		}},
		{"a global map", "changes the global variable perItem", func(t *once.Task, r purchase) error {
			perItem[r.Item]++
			return sell(t, r)
		}},
		{"a global that is changed elsewhere", "reads the global variable closed", func(t *once.Task, r purchase) error {
			return sellUnless(closed, t, r)
		}},
		{"a captured variable", "changes the variable captured", func(t *once.Task, r purchase) error {
			captured++
			return sell(t, r)
		}},
	} {
		t.Run(broken.name, func(t *testing.T) { wantCaught(t, shop(broken.run), "impure_test.go:", broken.says) })
	}
}

func TestThePlanIsReadToo(t *testing.T) {
	app := shop(sell)
	app.Plan = func(p *once.Plan, r purchase) {
		plan(p, r)
		p.Dated(time.Now())
	}
	wantCaught(t, app, "reads the clock")
}

func TestRulesThatAreWrappedAreReadToo(t *testing.T) {
	wrap := func(inner func(*once.Task, purchase) error) func(*once.Task, purchase) error {
		return func(t *once.Task, r purchase) error { return inner(t, r) }
	}
	wantCaught(t, shop(wrap(till{}.sell)), "reads the clock")
}

func TestSafeUsesOfMapsAndTimesPass(t *testing.T) {
	oncetest.Run(t, shop(func(t *once.Task, r purchase) error {
		total := 0
		for _, price := range prices { //oncetest:allow since a sum has no order.
			total += price
		}
		t.Note("total", total)
		sum := sha256.New()
		fmt.Fprint(sum, net.ParseIP("::1").String())
		_, _ = sum.Write([]byte(r.Item))
		t.Note("sum", sum.Sum(nil))
		t.Note("items", slices.Sorted(maps.Keys(prices)))
		return sellUnless(t.AdmittedAt().After(r.At.Add(time.Hour)), t, r)
	}), drawPurchase, oncetest.Seeds(2))
}

func TestWhatTheSourceDoesNotShowIsCaughtWhenATaskGoesDifferently(t *testing.T) {
	wantCaught(t, shop(func(t *once.Task, r purchase) error {
		for item := range prices { //oncetest:allow wrongly.
			t.Note("last", item)
		}
		return sell(t, r)
	}), "Task t0/", "went differently", "not deterministic", `"last"`)
}

func TestRulesThatChangeTheirRequestAreCaught(t *testing.T) {
	wantCaught(t, shop(func(t *once.Task, r purchase) error {
		slices.Sort(r.Gifts)
		return sell(t, r)
	}), "Run changed its request", `["pen","cup"]`, `["cup","pen"]`)
}

// Each run of the rules gets a reply of its own.
func TestRulesThatChangeAReplyDoNoHarm(t *testing.T) {
	type offer struct{ Cents []int }
	quote := once.NewCall[pick, offer]("prices", once.ReadOnly)
	app := shop(func(t *once.Task, r purchase) error {
		offered, err := quote.Do(t, pick{Item: r.Item})
		if err != nil {
			return err
		}
		offered.Cents[0] /= 2
		t.Note("price", offered.Cents[0])
		_, err = take.Do(t, pick{t.Tenant(), r.Item, r.Buyer})
		return err
	})
	app.Calls = append(app.Calls, quote)
	app.Standins = append(app.Standins, once.NewStandin("prices", func() func(pick) offer {
		return func(pick) offer { return offer{[]int{800}} }
	}))
	oncetest.Run(t, app, drawPurchase, oncetest.FirstSeed(1), oncetest.Seeds(3))
}
