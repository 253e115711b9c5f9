package main

import (
	"log/slog"
	"net/http"
	"os"
	"runtime/debug"

	restate "github.com/restatedev/sdk-go"
	"github.com/restatedev/sdk-go/server"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/direct"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// serviceCommand, with a deployment's folder and an address, runs the handlers.
const serviceCommand = "service"

func serve(dir, address string) error {
	debug.SetGCPercent(400) // the heap is small, and a collection delays orders
	deployment, err := config.Load(pharmacy.Definition, dir)
	if err != nil {
		return err
	}
	systems, err := direct.Dial(deployment.Systems)
	if err != nil {
		return err
	}
	defer systems.Close()
	quiet := slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})
	handler, err := server.NewRestate().WithLogger(quiet, true).
		Bind(restate.Reflect(Orders{systems})).
		Bind(restate.Reflect(Patient{})).
		Handler()
	if err != nil {
		return err
	}
	return (&http.Server{Addr: address, Handler: handler, Protocols: plainHTTP2()}).ListenAndServe()
}

func plainHTTP2() *http.Protocols {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &protocols
}

// Orders is a Restate service. A client's idempotency key makes a resend join the
// first invocation.
type Orders struct{ systems direct.Systems }

// Place takes one order.
func (o Orders) Place(ctx restate.Context, order client.Order) (client.Record, error) {
	return direct.Take(invocation{ctx, o.systems, order.Hospital + "/" + order.Patient}, order)
}

// invocation is a direct.Runtime whose every step is in Restate's journal.
type invocation struct {
	ctx     restate.Context
	systems direct.Systems
	patient string
}

// Perform makes a call again if its reply was not journaled before a fault.
func (i invocation) Perform(calls ...direct.Call) ([][]byte, error) {
	var futures []restate.Future
	for _, call := range calls {
		futures = append(futures, restate.RunAsync(i.ctx, func(ctx restate.RunContext) ([]byte, error) {
			return i.systems.Perform(ctx, call)
		}, restate.WithName(call.System), restate.WithBinary))
	}
	// Awaiting them one by one would start the second only after the first.
	for _, err := range restate.Wait(i.ctx, futures...) {
		if err != nil {
			return nil, err
		}
	}
	var replies [][]byte
	for _, future := range futures {
		reply, err := future.(restate.RunAsyncFuture[[]byte]).Result()
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

func (i invocation) Reserve(dose direct.Dose) (direct.Ruling, error) {
	return restate.Object[direct.Ruling](i.ctx, "Patient", i.patient, "Reserve").Request(dose)
}

func (i invocation) Cancel(dose direct.Dose) error {
	_, err := restate.Object[restate.Void](i.ctx, "Patient", i.patient, "Cancel").Request(dose)
	return err
}

// Patient is a virtual object. Its handlers run one at a time, so they make no
// outside call: a patient's eight orders would otherwise wait for each other.
type Patient struct{}

const chartKey = "chart"

// Reserve rules on a dose, and counts it from now on if it is allowed.
func (Patient) Reserve(ctx restate.ObjectContext, dose direct.Dose) (direct.Ruling, error) {
	chart, err := restate.Get[direct.Chart](ctx, chartKey)
	if err != nil {
		return direct.Ruling{}, err
	}
	ruling := chart.Reserve(dose)
	if ruling.Reason == "" {
		restate.Set(ctx, chartKey, chart)
	}
	return ruling, nil
}

// Cancel forgets a dose that the cabinet did not release.
func (Patient) Cancel(ctx restate.ObjectContext, dose direct.Dose) error {
	chart, err := restate.Get[direct.Chart](ctx, chartKey)
	if err != nil {
		return err
	}
	chart.Cancel(dose)
	restate.Set(ctx, chartKey, chart)
	return nil
}
