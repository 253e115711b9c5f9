package main

import (
	"cmp"
	"errors"
	"time"

	"larchfield.example/unidose/once"
)

// A payment charges a payer's card, and moves that money to a payee in the ledger.
type payment struct {
	Payer  string    `json:"payer"`
	Payee  string    `json:"payee"`
	Cents  int64     `json:"cents"`
	MadeAt time.Time `json:"made_at"`
}

// A posting is what each outside system is asked about: an amount on a merchant's account.
type posting struct {
	Merchant string `json:"merchant"`
	Payment  string `json:"payment"`
	Account  string `json:"account"`
	Cents    int64  `json:"cents"`
}

type verdict struct {
	OK bool `json:"ok"`
}

// ChangedNothing lets a payment whose card was declined be cancelled.
func (v verdict) ChangedNothing() bool { return !v.OK }

type posted struct {
	Balance int64 `json:"balance"`
}

var (
	screen = once.NewCall[posting, verdict]("fraud", once.ReadOnly)
	charge = once.NewCall[posting, verdict]("card")
	debit  = once.NewCall[posting, posted]("ledger.debit")
	credit = once.NewCall[posting, posted]("ledger.credit")
	// net is what each account has received, less what it has paid.
	net = once.NewState[int64]("net")
)

// maxOwed is the most, in cents, that an account may pay beyond what it has received.
const maxOwed = 50_000

var app = &once.App[payment]{
	Name:     "payments",
	Words:    once.Words{Tenant: "merchant", Task: "payment", Subject: "payer"},
	Calls:    []once.AnyCall{screen, charge, debit, credit},
	Check:    check,
	Plan:     plan,
	Run:      pay,
	Done:     "paid",
	Standins: standins,
}

func check(p payment) error {
	// Names are bounded, so that no call can turn out too long once the card has been charged.
	if err := cmp.Or(once.CheckName("payer", p.Payer), once.CheckName("payee", p.Payee)); err != nil {
		return err
	}
	if p.Payer == p.Payee || p.Cents < 1 || p.Cents > maxOwed {
		return errors.New("a payment needs two different accounts, and 1 to 50,000 cents")
	}
	return nil
}

// plan says what a payment may have to wait for. Payments that share no account run side by side.
func plan(plan *once.Plan, p payment) {
	plan.Dated(p.MadeAt)
	plan.About(p.Payer)
	net.Claim(plan, p.Payer)
	net.Claim(plan, p.Payee)
	// A card's credit and a ledger's balance depend on the calls that came before.
	charge.InOrder(plan, p.Payer)
	debit.InOrder(plan, p.Payer)
	credit.InOrder(plan, p.Payee)
}

// pay is run again, from the top, whenever something that it waited for has happened.
func pay(t *once.Task, p payment) error {
	if honest, err := screen.Do(t, posting{t.Tenant(), t.ID(), p.Payer, p.Cents}); err != nil {
		return err
	} else if !honest.OK {
		return once.Reject("fraud")
	}

	payer, payerErr := net.Get(t, p.Payer)
	payee, payeeErr := net.Get(t, p.Payee)
	if err := errors.Join(payerErr, payeeErr); err != nil {
		return err
	}
	if payer-p.Cents < -maxOwed {
		return once.Reject("over_limit")
	}

	// Charge no card while the ledger is away. Once it is charged, the payment can wait, but never fail.
	debit.Expect(t, true)
	credit.Expect(t, true)
	if charged, err := charge.Do(t, posting{t.Tenant(), t.ID(), p.Payer, p.Cents}); err != nil {
		return err
	} else if !charged.OK {
		return once.Reject("declined")
	}
	net.Set(t, p.Payer, payer-p.Cents)
	net.Set(t, p.Payee, payee+p.Cents)
	t.Note("payer_net", payer-p.Cents)
	t.Commit()

	// The payment is paid once both of these have been answered.
	debit.Start(t, posting{t.Tenant(), t.ID(), p.Payer, -p.Cents})
	credit.Start(t, posting{t.Tenant(), t.ID(), p.Payee, p.Cents})
	return nil
}
