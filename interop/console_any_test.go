//go:build interop

package interop

import (
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/once"
)

// paymentsOutline is as much of examples/payments as it takes to lay out a deployment. That
// is a main package, so it can't be imported.
var paymentsOutline = once.App[struct{}]{
	Name:  "payments",
	Words: once.Words{Tenant: "merchant", Task: "payment", Subject: "payer"},
	Calls: []once.AnyCall{once.NewCall[any, struct{}]("fraud"), once.NewCall[any, struct{}]("card"), once.NewCall[any, struct{}]("ledger")},
	Run:   func(*once.Task, struct{}) error { return nil },
}

func TestTheConsoleSuitsAnApplicationThatSuppliesNoPartsInChromium(t *testing.T) {
	t.Parallel()
	payments := filepath.Join(t.TempDir(), "payments")
	run(t, "go", "build", "-o", payments, "larchfield.example/unidose/examples/payments")
	d := deploy(t, paymentsOutline.Definition())
	ledger, err := d.System("ledger")
	must(t, err)
	ledger.Settle, ledger.Standin.LostReplyShare = false, 1
	must(t, d.Save())

	s := &cell{Cluster: cluster.New(d, cluster.Options{Binary: payments}), deployment: d}
	t.Cleanup(func() { must(t, s.Close()) })
	must(t, s.StartAll())
	must(t, s.WaitServing(patient(t)))
	token, err := access.Token(d.Dir)
	must(t, err)
	s.browse(t, scene{file: "console.cjs", name: "payments"}, token)
}
