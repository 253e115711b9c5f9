package main

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/once/oncetest"
)

// The whole chain is tested in e2e/chain_test.go.
func TestPurchasesKeepThePromisesThroughFaults(t *testing.T) {
	oncetest.Run(t, app, func(d oncetest.Draw) purchase {
		return purchase{Buyer: fmt.Sprint("buyer-", d.IntN(5)), Seller: "shop", Cents: 110 + d.Int64N(5), MadeAt: d.Now}
	})
}
