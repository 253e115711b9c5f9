package engine_test

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// A backlog is a cell of 24 tasks, so 6 calls may be out. Its third system is open
// and has not answered yet.
type backlog struct {
	*engine.Engine
	t      *testing.T
	orders int
}

const hourMS = 3_600_000

var backlogStart = time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC)

func (*backlog) Get(string) ([]byte, error)  { return nil, nil }
func (*backlog) Next(string) (string, error) { return "", nil }
func (*backlog) Archive() *archive.Version   { return &archive.Version{} }

func (b *backlog) apply(command *wire.Command) {
	b.Begin(&wire.Entry{})
	if receipt := b.Apply(command); receipt.Refusal != engine.Accepted {
		b.t.Fatalf("%v was refused: %v", command, receipt.Refusal)
	}
	b.End()
}

func (b *backlog) answer(system, reply string) {
	epoch := b.Epoch(system)
	for _, vote := range epoch.Stream() {
		b.apply(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: system, Nonce: 1, Through: epoch.Forwarded + 1}}})
		b.apply(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: []byte(reply)}}})
	}
}

// order takes one more task as far as the hung system lets it go.
func (b *backlog) order() *pharmacytest.Record {
	b.orders++
	return b.orderAs("h"+strconv.Itoa(b.orders), "o")
}

func (b *backlog) orderAs(hospital, id string) *pharmacytest.Record {
	admit, _ := pharmacytest.Admit(pharmacy.Order{Hospital: hospital, OrderID: id, Patient: id, Cabinet: "c", Drug: "d", Quantity: 1, OrderedAt: "2027-01-04T08:00:00Z"})
	b.apply(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
	b.answer("formulary", `{"listed":true,"max_daily":4,"interacts":[],"controlled":false,"price_cents":1}`)
	b.answer("cabinet", `{"released":true,"remaining":1}`)
	record, err := pharmacytest.DecodeRecord(b.Record(hospital, id))
	if err != nil {
		b.t.Fatal(err)
	}
	return record
}

func newBacklog(t *testing.T) *backlog {
	b := &backlog{t: t}
	b.Engine, _ = engine.Restore("a", pharmacytest.Rules, b, nil)
	b.Begin(&wire.Entry{
		TickMs: 1, Clocks: et.Readings(backlogStart.UnixMilli()),
		Settings: &wire.Settings{MaxInFlight: 24, WindowMs: hourMS, DeadlineMs: hourMS, RetentionMs: 9 * hourMS, CallTicks: 9},
	})
	b.End()
	for _, system := range []string{"formulary", "cabinet", "billing"} {
		b.apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: 1, Nonce: 1}}})
	}
	return b
}

func TestABacklogFailsNoOrderBeforeItsDeadlineHoweverLongItsSystemHasBeenAway(t *testing.T) {
	b := newBacklog(t)
	b.apply(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "billing", Number: 1, Nonce: 1}}})
	b.tick(hourMS / 100)
	for range 20 {
		if record := b.order(); record.State != pharmacy.Pending {
			t.Fatalf("order %d is %s: %s", b.orders, record.State, record.Reason)
		}
	}
}

func TestAnOrderThatWaitsOutItsDeadlineDoesNotBlameASystemThatIsMerelyBusy(t *testing.T) {
	b := newBacklog(t)
	for range 7 {
		b.order() // The seventh finds no room at billing.
	}
	b.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(backlogStart.UnixMilli() + hourMS)})
	b.End()
	record, err := pharmacytest.DecodeRecord(b.Record("h7", "o"))
	if err != nil || record.Reason != "deadline" {
		t.Errorf("the order ended as %+v, with error %v", record, err)
	}
}

func (b *backlog) tick(times int) {
	for range times {
		b.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(b.NowMS())})
		b.End()
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It can't fail for this process.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// To look through the one lane for each order takes some thirty times as long as to admit them.
// It goes by the time of the whole process, so no other test may run beside it.
func TestALateBacklogInTotalOrderingFailsAboutAsFastAsItCame(t *testing.T) {
	b := newBacklog(t)
	b.Engine, _ = engine.Restore("a", pharmacytest.Rules, b, nil)
	b.Begin(&wire.Entry{
		TickMs: 1, Clocks: et.Readings(backlogStart.UnixMilli()),
		Settings: &wire.Settings{Total: true, MaxInFlight: 32768, WindowMs: hourMS, DeadlineMs: 30_000, RetentionMs: 9 * hourMS, CallTicks: 9},
	})
	b.End()
	for _, system := range []string{"formulary", "cabinet"} {
		b.apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: 1, Nonce: 1, Ordered: true}}})
	}
	began := processorTime()
	b.order() // It waits for billing, and all the others for it.
	for n := range 20_000 {
		id := strconv.Itoa(n)
		admit, _ := pharmacytest.Admit(pharmacy.Order{Hospital: "h" + strconv.Itoa(n%140), OrderID: id, Patient: id, Cabinet: id, Drug: "d", Quantity: 1, OrderedAt: "2027-01-04T08:00:00Z"})
		b.apply(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
		b.answer("formulary", `{"listed":true,"max_daily":4,"interacts":[],"controlled":false,"price_cents":0}`)
	}
	admitted := processorTime()
	b.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(backlogStart.UnixMilli() + 30_000)})
	b.End()
	if toAdmit, toFail := admitted-began, processorTime()-admitted; b.InFlight() > 0 || toFail > 5*toAdmit {
		t.Errorf("it took %v to admit the orders, and %v to fail all but %d", toAdmit, toFail, b.InFlight())
	}
}
