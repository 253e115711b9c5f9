package main

import (
	"testing"

	"larchfield.example/unidose/once/oncetest"
)

func TestPaymentsKeepThePromisesThroughFaults(t *testing.T) {
	accounts := []string{"ann", "bob", "cho", "dev", "eva"}
	oncetest.Run(t, app, func(d oncetest.Draw) payment {
		// With few accounts and large amounts, payments collide and limits are reached.
		two := d.Perm(len(accounts))
		return payment{Payer: accounts[two[0]], Payee: accounts[two[1]], Cents: 1 + d.Int64N(30_000), MadeAt: d.Now}
	})
}
