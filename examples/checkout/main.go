// Command checkout is the first link of a chain. It has the replicated service in examples/payments
// take a buyer's money, and then tells a warehouse to ship. Neither that nor the card system is replicated.
package main

import (
	"cmp"
	"errors"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncecli"
)

type purchase struct {
	Buyer  string    `json:"buyer"`
	Seller string    `json:"seller"`
	Cents  int64     `json:"cents"`
	MadeAt time.Time `json:"made_at"`
}

// A payment is just what a client would send to payments.
type payment struct {
	Payer  string    `json:"payer"`
	Payee  string    `json:"payee"`
	Cents  int64     `json:"cents"`
	MadeAt time.Time `json:"made_at"`
}

// A receipt has what the rules need of the payment's final record. One that failed is no reply, and is made again.
type receipt struct {
	State string `json:"state"`
}

// ChangedNothing lets a purchase whose payment was rejected be cancelled.
func (r receipt) ChangedNothing() bool { return r.State == "rejected" }

type parcel struct {
	Shop     string `json:"shop"`
	Purchase string `json:"purchase"`
	To       string `json:"to"`
}

type label struct {
	Number int64 `json:"number"`
}

var (
	pay  = once.NewCall[payment, receipt]("payments")
	ship = once.NewCall[parcel, label]("warehouse")
)

var app = &once.App[purchase]{
	Name:  "checkout",
	Words: once.Words{Tenant: "shop", Task: "purchase", Subject: "buyer"},
	Calls: []once.AnyCall{pay, ship},
	Check: check,
	Plan:  plan,
	Run:   buy,
	Done:  "shipped",
	// With a stand-in for payments, checkout can be tested alone.
	Standins: []once.Standin{
		once.NewStandin("payments", func() func(payment) receipt {
			return func(p payment) receipt {
				if p.Cents%100 == 13 {
					return receipt{"rejected"}
				}
				return receipt{"paid"}
			}
		}),
		once.NewStandin("warehouse", func() func(parcel) label {
			shipped := map[[2]string]int64{}
			return func(p parcel) label {
				shipped[[2]string{p.Shop, p.To}]++
				return label{shipped[[2]string{p.Shop, p.To}]}
			}
		}),
	},
}

// check refuses all that payments would, since a call that it refuses is only made again until the deadline.
func check(p purchase) error {
	if p.Buyer == p.Seller || p.Cents < 1 || p.Cents > 50_000 {
		return errors.New("a purchase needs two different accounts, and 1 to 50,000 cents")
	}
	return cmp.Or(once.CheckName("buyer", p.Buyer), once.CheckName("seller", p.Seller))
}

func plan(plan *once.Plan, p purchase) {
	plan.Dated(p.MadeAt)
	plan.About(p.Buyer)
	ship.InOrder(plan, p.Buyer)
}

func buy(t *once.Task, p purchase) error {
	ship.Expect(t, true) // Take no money while the warehouse is away.
	paid, err := pay.Do(t, payment{p.Buyer, p.Seller, p.Cents, t.AdmittedAt()})
	if err != nil {
		return err
	}
	if paid.State != "paid" {
		return once.Reject("unpaid")
	}
	t.Commit()
	ship.Start(t, parcel{t.Tenant(), t.ID(), p.Buyer})
	return nil
}

func main() { oncecli.Main(app) }
