package once_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

// A cell is one engine with an open epoch for each system. It is restored from its own
// checkpoint before every command, so each scenario also checks a restart at each step.
type cell[R any] struct {
	t    *testing.T
	name string
	// tickMS is how long the cell has run.
	tickMS int64
	rules  engine.Rules
	engine *engine.Engine
	disk   enginetest.Disk
	saved  []byte
	// neverRestarts keeps the engine, with whatever its tasks have in memory.
	neverRestarts bool
}

const hourMS = 3_600_000

func start[R any](t *testing.T, app once.App[R]) *cell[R] { return startAs(t, "a", app) }

// startAs starts one of two cells. The tenant begins in cell a.
func startAs[R any](t *testing.T, name string, app once.App[R]) *cell[R] {
	app.Name = "test"
	c := &cell[R]{t: t, name: name, rules: app.Definition().Rules, disk: enginetest.Disk{}}
	c.wait(1)
	for _, system := range engine.Systems(c.rules) {
		c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: 1, Nonce: 1, Ordered: true}}})
	}
	return c
}

func (c *cell[R]) wait(ms int64, commands ...*wire.Command) {
	c.tickMS += ms
	nowMS := time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC).UnixMilli() + c.tickMS
	c.apply(&wire.Entry{
		Settings:  &wire.Settings{WindowMs: hourMS, DeadlineMs: hourMS, RetentionMs: 9 * hourMS, MaxInFlight: 100, CallTicks: 100},
		Placement: &wire.Placement{Cells: []string{"a"}}, FirstVersion: c.rules.Versions().Newest,
		TickMs: 1, Clocks: slices.Repeat([]*wire.ClockReading{{WallMs: nowMS, UptimeMs: c.tickMS}}, 5),
	}, commands...)
}

func (c *cell[R]) apply(entry *wire.Entry, commands ...*wire.Command) (receipt engine.Receipt) {
	c.t.Helper()
	if !c.neverRestarts {
		var err error
		if c.engine, err = engine.Restore(c.name, c.rules, c.disk, c.saved); err != nil {
			c.t.Fatal(err)
		}
	}
	c.engine.Begin(entry)
	for _, command := range commands {
		receipt = c.engine.Apply(command)
	}
	c.engine.End()
	if c.engine.Verify(); c.engine.Err() != nil {
		c.t.Fatal(c.engine.Err())
	}
	var writes []engine.Write
	c.saved, writes = c.engine.Save()
	c.disk.Write(writes)
	return receipt
}

func (c *cell[R]) commit(command *wire.Command) engine.Receipt {
	c.t.Helper()
	return c.apply(&wire.Entry{}, command)
}

func (c *cell[R]) submit(id string, request R) engine.Refusal {
	c.t.Helper()
	encoded, _ := json.Marshal(request)
	return c.commit(&wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Tenant: "t", Id: id, Request: encoded}}}).Refusal
}

func (c *cell[R]) record(id string) *wire.Task {
	record := &wire.Task{}
	if err := record.UnmarshalVT(c.engine.Record("t", id)); err != nil {
		c.t.Fatal(err)
	}
	return record
}

func (c *cell[R]) reply(id string, call once.AnyCall, body string) {
	c.t.Helper()
	c.commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: engine.AttemptID(c.record(id), call.Name(), 1), Body: []byte(body), Proven: body == ""}}})
}

// want takes a task's state, such as "pending" or "rejected: declined".
func (c *cell[R]) want(id, state string) {
	c.t.Helper()
	record, got := c.record(id), "pending"
	if record.Result != "" {
		got = string(bytes.TrimSuffix(fmt.Appendf(nil, "%s: %s", record.Result, record.Reason), []byte(": ")))
	}
	if got != state {
		c.t.Fatalf("task %s is %q, not %q (fault: %q)", id, got, state, record.Fault)
	}
}

// wantSent takes the request of every call that has gone to the system.
func (c *cell[R]) wantSent(system string, requests ...string) {
	c.t.Helper()
	var got []string
	for _, vote := range c.engine.Epoch(system).Stream() {
		got = append(got, string(vote.Request))
	}
	if !slices.Equal(got, requests) {
		c.t.Fatalf("%s was sent %v, not %v", system, got, requests)
	}
}
