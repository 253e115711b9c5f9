package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/once/oncelocal"
)

const (
	merchant = "corner-shop"
	payments = 100
	// latency is long enough that the leader is dead before a charge's reply comes back.
	latency = 700 * time.Millisecond
)

// demonstrate kills the leader while cards are being charged. It returns an error unless
// every payment is paid, and every outside system did its part exactly once.
func demonstrate(out io.Writer) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()

	fmt.Fprintln(out, "Starting 5 replicas, 3 shims and 3 simulated outside systems, each its own process.")
	local, err := oncelocal.Start(ctx, app, oncelocal.Options{Latency: latency})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()

	fmt.Fprintf(out, "Sending %d payments at once. The client resends each until it has an answer.\n", payments)
	errs := make([]error, payments)
	var paying sync.WaitGroup
	for i := range payments {
		paying.Go(func() { errs[i] = send(ctx, local.Client, i) })
	}
	killErr := killLeaderMidCharge(ctx, out, local)
	paying.Wait()
	if err := errors.Join(append(errs, killErr)...); err != nil {
		return err
	}
	leader, err := local.Leader(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s took over, and all %d payments were paid.\n\n", leader, payments)

	fmt.Fprintln(out, "These systems never drop a duplicate, so their own logs would show one:")
	if err := errors.Join(count(out, local, "card", payments), count(out, local, "ledger", 2*payments)); err != nil {
		return err
	}
	fmt.Fprintln(out, "\nNo card was charged twice.")
	return nil
}

func send(ctx context.Context, replicas *onceclient.Client, i int) error {
	p := payment{Payer: fmt.Sprint("payer-", i), Payee: fmt.Sprint("payee-", i), Cents: 2500, MadeAt: time.Now()}
	task, err := onceclient.Submit(ctx, replicas, merchant, fmt.Sprint("p-", i), p)
	if err == nil && task.State != "paid" {
		err = fmt.Errorf("payment %d ended as %s: %s", i, task.State, task.Reason)
	}
	return err
}

// killLeaderMidCharge strikes at the worst moment: a card has been charged, and no replica
// has heard so yet.
func killLeaderMidCharge(ctx context.Context, out io.Writer, local *oncelocal.Deployment) error {
	leader, err := local.Leader(ctx)
	var charges []oncelocal.Action
	for err == nil && len(charges) == 0 {
		time.Sleep(10 * time.Millisecond)
		charges, err = local.Actions("card")
		err = errors.Join(err, ctx.Err())
	}
	if err == nil {
		err = local.Kill(leader)
	}
	if err != nil {
		return err
	}
	unanswered := 0
	for _, charge := range charges {
		if time.Since(charge.At) < latency {
			unanswered++
		}
	}
	fmt.Fprintf(out, "Killed the leader, %s, when %d cards had been charged and their replies were still on the way.\n", leader, unanswered)
	return nil
}

// count checks that a system performed that many requests, and none of them twice.
func count(out io.Writer, local *oncelocal.Deployment, system string, want int) error {
	actions, err := local.Actions(system)
	if err != nil {
		return err
	}
	distinct := map[posting]bool{}
	for _, action := range actions {
		var p posting
		if err := json.Unmarshal(action.Request, &p); err != nil {
			return err
		}
		distinct[p] = true
	}
	repeats := len(actions) - len(distinct)
	fmt.Fprintf(out, "  %-7s %d requests performed, %d expected, %d repeated\n", system, len(actions), want, repeats)
	if repeats > 0 || len(actions) != want {
		return fmt.Errorf("the %s system did not perform each request exactly once", system)
	}
	return nil
}
