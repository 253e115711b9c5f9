package engine_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func openNarrow(c *et.Cell, system string, window uint32) {
	number := c.Epoch(system).Number + 1
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: number, Nonce: number, Window: window}}})
}

func TestAnOrderBeyondTheWindowWaitsInTheCellWhereItsDeadlineReachesIt(t *testing.T) {
	c := et.New(t)
	openNarrow(c, "cabinet", 1)
	for _, id := range []string{"out", "waiting"} {
		c.Place(c.Order(id, id, id), et.Free)
	}
	c.WantSent("cabinet", "out")
	c.Tick(et.Deadline)
	c.Want("waiting", "failed deadline")
	c.Reply("cabinet", "out", et.Released)
	c.WantSent("cabinet")
}

func TestOnlyItsOwnEpochCanHandBackACallAndOnlyByItsNumber(t *testing.T) {
	c := et.New(t)
	openNarrow(c, "cabinet", 2)
	c.Place(c.Order("o", "p", "d"), et.Free)
	c.WantSent("cabinet", "o")
	nonce, call := c.Epoch("cabinet").Nonce, c.Call("cabinet", "o", 1)
	openNarrow(c, "cabinet", 2)
	handBack := func(system string, nonce, number uint64) {
		c.Commit(&wire.Command{Kind: &wire.Command_Unsent{Unsent: &wire.Unsent{System: system, Nonce: nonce, Number: number, Call: call}}})
	}
	handBack("cabinet", nonce+1, 1)
	handBack("cabinet", nonce, 2)
	handBack("billing", nonce, 1)
	c.Want("o", "in_doubt")
	for range 2 {
		handBack("cabinet", nonce, 1)
	}
	c.WantSent("cabinet", "o")
	c.ReplyTo(c.Call("cabinet", "o", 2), et.Released)
	c.Want("o", "dispensed")
}

// A rush is a cell whose systems answer in two ticks, and that is too large to be restored at each entry.
type rush struct {
	*backlog
	nowMS   int64
	listing func(order int) string
	// drugs are ordered in turn.
	drugs []string
	// release, unless empty, is the cabinet's reply.
	release  string
	answers  [][]*wire.Command
	admitted []pharmacy.Order
}

func newRush(t *testing.T, total bool, windows map[string]uint32) *rush {
	r := foundRush(t, total, nil)
	r.open(windows)
	return r
}

// foundRush returns one whose shims have yet to start.
func foundRush(t *testing.T, total bool, first []*wire.FirstWindow) *rush {
	r := &rush{backlog: &backlog{t: t}, nowMS: backlogStart.UnixMilli(), answers: make([][]*wire.Command, 2), drugs: []string{"d"}}
	r.listing = func(int) string { return et.Free }
	r.Engine, _ = engine.Restore("a", pharmacytest.Rules, r.backlog, nil)
	r.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(r.nowMS), FirstVersion: &wire.CellVersion{Library: wire.NewestLibrary}, FirstWindows: first, Settings: &wire.Settings{
		Total: total, MaxInFlight: 32768, WindowMs: hourMS, DeadlineMs: 30_000 + engine.LagMS, RetentionMs: 9 * hourMS, CallTicks: 30,
	}})
	r.End()
	return r
}

func (r *rush) open(windows map[string]uint32) {
	for system := range r.Systems() {
		r.apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{
			System: system, Number: 1, Nonce: 1, Window: windows[system], Ordered: r.Settings().Total,
		}}})
	}
}

// offer reports whether the order was admitted. Each is for a bin of its own.
func (r *rush) offer(hospital, patient string) bool {
	return r.offerAt(hospital, patient, fmt.Sprint(r.orders+1), r.drugs[len(r.admitted)%len(r.drugs)])
}

func (r *rush) offerAt(hospital, patient, cabinet, drug string) bool {
	r.orders++
	id := fmt.Sprint(r.orders)
	order := pharmacy.Order{Hospital: hospital, OrderID: id, Patient: patient, Cabinet: cabinet, Drug: drug, Quantity: 1, OrderedAt: "2027-01-04T08:00:00Z"}
	admit, _ := pharmacytest.Admit(order)
	r.Begin(&wire.Entry{})
	receipt := r.Apply(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
	if r.End(); receipt.Created {
		r.admitted = append(r.admitted, order)
	} else if receipt.Refusal != engine.Overloaded {
		r.t.Fatalf("order %s got %+v", id, receipt)
	}
	return receipt.Created
}

func (r *rush) step() {
	var due []*wire.Command
	for system := range r.Systems() {
		epoch := r.Epoch(system)
		for _, vote := range epoch.Stream() {
			body := `{"ref":"r","released":true,"remaining":1,"entry":1}`
			if system == "formulary" {
				_, admission := callid.Origin(vote.Call)
				body = r.listing(int(admission))
			} else if system == "cabinet" {
				body = cmp.Or(r.release, body)
			}
			due = append(due, &wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: []byte(body)}}})
		}
		r.apply(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
			System: system, Nonce: 1, Through: epoch.Forwarded + uint64(len(epoch.Stream())), Window: epoch.Window, SureWindow: epoch.SureWindow,
		}}})
	}
	r.nowMS += 100
	r.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(r.nowMS)})
	r.End()
	r.answers = append(r.answers[1:], due)
	for _, answer := range r.answers[0] {
		r.apply(answer)
	}
}

// failures lets every order end, and counts those that failed by their reasons.
func (r *rush) failures() map[string]int {
	for range 400 {
		r.step()
	}
	failures := map[string]int{}
	for _, order := range r.admitted {
		record, err := pharmacytest.DecodeRecord(r.Record(order.Hospital, order.OrderID))
		if err != nil {
			r.t.Fatal(err)
		}
		if record.State != pharmacy.Dispensed && record.State != pharmacy.Rejected {
			failures[strings.TrimSpace(record.State+" "+record.Reason)]++
		}
	}
	return failures
}

func TestAFloodAtANarrowSystemIsRefusedInTimeAndStarvesNoOtherHospital(t *testing.T) {
	for _, system := range []string{"formulary", "cabinet"} {
		r, refused := newRush(t, false, map[string]uint32{system: 4}), 0
		for tick := range 400 {
			for range 10 {
				r.offer("flood", fmt.Sprint(r.orders))
			}
			if tick%2 == 0 && !r.offer("quiet", fmt.Sprint(r.orders)) {
				refused++
			}
			r.step()
		}
		// The system serves two orders a tick.
		if failures := r.failures(); len(failures) > 0 || refused > 0 || len(r.admitted) < 800 {
			t.Errorf("with a narrow %s, %d orders were admitted, %v failed, and %d of the quiet hospital's were refused", system, len(r.admitted), failures, refused)
		}
	}
}

// Few of the orders that are served need the register, though a third of those that are offered do.
func TestAQueueAtASystemThatFewOrdersNeedGetsOnlyItsOwnHospitalRefused(t *testing.T) {
	r, refused := newRush(t, false, map[string]uint32{"register": 1}), map[string]int{}
	r.listing = func(admission int) string {
		if r.admitted[admission-1].Hospital == "uncontrolled" {
			return et.Free
		}
		return et.Controlled
	}
	for tick := range 600 {
		for hospital, orders := range []int{10, 5, 1 - min(1, tick%20)} {
			name := []string{"uncontrolled", "flood", "quiet"}[hospital]
			for range orders {
				if !r.offer(name, fmt.Sprint(r.orders)) {
					refused[name]++
				}
			}
		}
		r.step()
	}
	if failures := r.failures(); len(failures) > 0 || refused["uncontrolled"] > 0 || refused["quiet"] > 0 {
		t.Errorf("%v failed, and %v were refused", failures, refused)
	}
}

// The register is offered twice what it can take, until its queue needs nearly a third of the deadline.
func TestAShortQueueAtASystemThatFewOrdersNeedGetsNoneRefused(t *testing.T) {
	r := newRush(t, false, map[string]uint32{"register": 1})
	r.listing = func(order int) string {
		if order%10 == 0 {
			return et.Controlled
		}
		return et.Free
	}
	for range 90 {
		for range 10 {
			if !r.offer("h", fmt.Sprint(r.orders)) {
				t.Fatalf("order %d was refused", r.orders)
			}
		}
		r.step()
	}
	if failures := r.failures(); len(failures) > 0 {
		t.Errorf("%v failed", failures)
	}
}

// Each order must wait for the last one's dose, so the one lane serves under half of them.
func TestUnderTotalOrderingConflictsGetOrdersRefusedAndFailNone(t *testing.T) {
	r := newRush(t, true, nil)
	for tick := range 600 {
		for range 2 {
			r.offer("h", fmt.Sprint("p", r.orders/4))
		}
		if r.step(); tick == 500 && !r.offer("quiet", "p") {
			t.Error("another hospital's order was refused")
		}
	}
	if failures := r.failures(); len(failures) > 0 || len(r.admitted) < 300 {
		t.Errorf("%d orders were admitted, and %v failed", len(r.admitted), failures)
	}
}

func TestUnderTotalOrderingABurstThatIsServedInTimeIsNotRefused(t *testing.T) {
	r := newRush(t, true, nil)
	for tick := range 200 {
		orders := 1 - min(1, tick%10)
		if tick >= 150 {
			orders = 100
		}
		for range orders {
			if !r.offer("h", fmt.Sprint(r.orders)) {
				t.Fatalf("order %d was refused", r.orders)
			}
		}
		r.step()
	}
}

func TestUnderTotalOrderingAFloodIsStillRefusedDuringAShortOutage(t *testing.T) {
	r := newRush(t, true, nil)
	for tick := range 400 {
		for range 2 + 18*min(1, tick/200) {
			r.offer("h", fmt.Sprint("p", len(r.admitted)/4))
		}
		if tick < 200 || tick >= 280 {
			r.step()
			continue
		}
		// No reply comes, and the ticks lag, so no call goes into doubt.
		r.nowMS += 100
		r.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(r.nowMS), Lagging: true})
		r.End()
	}
	if failures := r.failures(); len(failures) > 0 {
		t.Errorf("%d orders were admitted, and %v failed", len(r.admitted), failures)
	}
}

func TestUnderTotalOrderingAFloodIsNotLetInAgainWhenItsFirstOrdersFail(t *testing.T) {
	r, first := newRush(t, true, nil), 0
	for tick := range 700 {
		for range 30 {
			r.offer("h", fmt.Sprint("p", len(r.admitted)/4))
		}
		if r.step(); tick == 100 {
			first = len(r.admitted)
		}
	}
	r.admitted = r.admitted[first:]
	if failures := r.failures(); len(failures) > 0 || len(r.admitted) == 0 {
		t.Errorf("%d more orders were admitted, and %v failed", len(r.admitted), failures)
	}
}
