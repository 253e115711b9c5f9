package main

import (
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/once/oncetest"
)

// aPayment has few accounts and large amounts, so that payments collide and limits are reached.
func aPayment(d oncetest.Draw) payment {
	accounts := []string{"ann", "bob", "cho", "dev", "eva"}
	two := d.Perm(len(accounts))
	return payment{Payer: accounts[two[0]], Payee: accounts[two[1]], Cents: 1 + d.Int64N(30_000), MadeAt: d.Now}
}

func TestPaymentsKeepThePromisesThroughFaults(t *testing.T) {
	oncetest.Run(t, app, aPayment)
}

// For a long run, add -once.faults=100.
func TestPaymentsKeepThePromisesWithRealProcesses(t *testing.T) {
	oncetest.Chaos(t, app, aPayment, oncetest.ChaosOptions{})
}

// A busy merchant has many accounts, so few payments collide.
func BenchmarkPayments(b *testing.B) {
	oncetest.Bench(b, app, func(d oncetest.Draw) payment {
		payer, payee := fmt.Sprint("payer-", d.IntN(50_000)), fmt.Sprint("payee-", d.IntN(50_000))
		return payment{Payer: payer, Payee: payee, Cents: 1 + d.Int64N(30_000), MadeAt: d.Now}
	})
}

// A name that only just fits the request would not fit a later call, which would leave a charged payment stuck.
func TestALongNameIsRefusedBeforeTheCardIsCharged(t *testing.T) {
	long := strings.Repeat("x", 32_690)
	if check(payment{Payer: "ann", Payee: long, Cents: 1}) == nil || check(payment{Payer: long, Payee: "bob", Cents: 1}) == nil {
		t.Error("it was taken")
	}
}
