package hl7

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/resend"
	"larchfield.example/unidose/pharmacy/settings"
)

// fakeDesk ends each order as its drug says. It checks no token, so that what it
// holds is what the door let through.
type fakeDesk struct {
	mu     sync.Mutex
	placed []pharmacy.Order
	// cancelled has each cancellation as "hospital id patient namespace why".
	cancelled []string
	// refused has each that was noted as "hospital patient id reason".
	refused []string
	// sendersClockNS is the last order's. It is kept apart, since a resend may change it.
	sendersClockNS int64
}

func (d *fakeDesk) Place(_ context.Context, _ once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error) {
	if order.ResendOnly { // cellDesk knows a resend.
		return nil, library.Worded(once.ErrExpired)
	}
	order.Digest, order.Names, order.Edition, order.Naming = "", "", 0, 0 // Tests compare what was read, however it was spelt.
	record := &pharmacy.Record{Order: order, State: pharmacy.Dispensed}
	switch order.Drug {
	case "unavailable":
		return nil, once.ErrUnavailable
	case "elsewhere":
		return nil, &once.ElsewhereError{Cell: "b"}
	case "not_due":
		return nil, library.Worded(once.ErrNotDue)
	case "taken":
		return nil, library.Worded(once.ErrTaken)
	case "rejected", "failed", "in_doubt":
		record.State, record.Reason = order.Drug, "why_"+order.Drug
	}
	if wait == 0 {
		record.State = pharmacy.Pending
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sendersClockNS, order.SendersClockNS = order.SendersClockNS, 0
	for _, earlier := range d.placed {
		if earlier == order {
			return record, nil
		}
	}
	d.placed = append(d.placed, order)
	return record, nil
}

// library has no replica behind it, but can check a grant and word an error.
var library = service.New(pharmacy.Definition, nil)

type fixture struct {
	*Door
	*fakeDesk
	keeper *access.Keeper
	// tokens are named for their one role, at h1, but for "h2", which orders at h2.
	tokens map[string]string
}

func newFixture(t testing.TB, sites ...settings.Site) *fixture {
	return newConfiguredFixture(t, &settings.Tables{Sites: sites})
}

func newConfiguredFixture(t testing.TB, tables *settings.Tables) *fixture {
	f, dir := &fixture{fakeDesk: &fakeDesk{}, tokens: map[string]string{}}, t.TempDir()
	must(t, access.Init(pharmacy.Definition, dir))
	issue := func(name, hospital string, role access.Role) {
		token, err := access.Issue(pharmacy.Definition, dir, name, []string{hospital}, []access.Role{role})
		must(t, err)
		f.tokens[name] = token
	}
	for _, role := range access.AllRoles() {
		issue(role.Name(pharmacy.Definition), "h1", role)
	}
	issue("h2", "h2", access.Submitting)
	issue("revoked", "h1", access.Submitting)
	_, err := access.Record(pharmacy.Definition, dir, nil, access.Revocation("revoked"))
	must(t, err)
	keeper, err := access.Load(pharmacy.Definition, dir)
	must(t, err)
	f.keeper = keeper
	f.Door, err = New(f.fakeDesk, tables)
	must(t, err)
	return f
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const (
	head = "MSH|^~\\&|cpoe|h1|unidose||20270104083100|TOKEN|RDE^O11^RDE_O11|m1|P|2.5.1|||MODE\r" +
		"PID|1||p1^^^h1^MR~other^^^ssa^SS||Doe^Jane\rPV1|1|I|c1^room4^bed2\r"
	original = "|"
)

// message has an order of each drug, with the ids o1, o2...
func message(drugs ...string) string {
	text := head
	for i, drug := range drugs {
		text += fmt.Sprintf("ORC|NW|o%d^cpoe|||||||20270104083000\rRXE||%s^name||||||||2\rRXR|PO\r", i+1, drug)
	}
	return text
}

// complete fills in the token and MSH-15 and MSH-16, unless a test has.
func (f *fixture) complete(text string) []byte {
	return []byte(strings.NewReplacer("TOKEN", f.tokens["ordering"], "MODE", original).Replace(text))
}

// exchange returns a summary of each ACK that the message gets.
func (f *fixture) exchange(t *testing.T, text string) string {
	x := f.open(t.Context(), f.keeper.Check, f.complete(text), false)
	acks := summary(t, x.answer(t.Context()))
	if x.owesOutcome {
		acks += " / " + summary(t, x.outcome(t.Context()))
	}
	return acks
}

// summary gives MSA-1, and then each ERR's order and reason.
func summary(t *testing.T, ack []byte) string {
	if ack == nil {
		return "none"
	}
	message, err := er7.Parse(ack)
	must(t, err)
	text := message.All("MSA")[0].Field(1)
	if remark := message.All("MSA")[0].Field(3); text == er7.AA && remark != "" {
		text += " :" + remark
	}
	for _, e := range message.All("ERR") {
		text += " " + e.Field(6) + ":" + e.Field(5)
	}
	return text
}

func (*fakeDesk) Sendings(context.Context, once.Grant, string, string) ([]pharmacy.Request, error) {
	return nil, once.ErrNotFound
}

func (*fakeDesk) Holder(context.Context, once.Grant, string, string) (*once.Record[pharmacy.Request], error) {
	return nil, once.ErrNotFound
}

func (*fakeDesk) IsOvertaken(context.Context, once.Grant, string, string, time.Time) (bool, error) {
	return false, nil
}

func (*fakeDesk) NoteRefusal(err error, _ once.Grant, _ string, _ once.About) error { return err }

func (*fakeDesk) MaySubmit(grant once.Grant, hospital string) error {
	return library.Allow(grant, access.Submitting, hospital)
}

func (*fakeDesk) Terms() *once.Terms { return &once.Terms{} }

// Begin leaves each order that it takes running.
func (d *fakeDesk) Begin(ctx context.Context, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, pharmacy.Running, error) {
	return beginAt(ctx, d, grant, order, wait)
}

func beginAt(ctx context.Context, desk resend.Desk, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, pharmacy.Running, error) {
	if _, err := desk.Place(ctx, grant, order, 0); err != nil {
		return nil, nil, err
	}
	return nil, fakeRunning(sync.OnceValues(func() (*pharmacy.Record, error) { return desk.Place(ctx, grant, order, wait) })), nil
}

type fakeRunning func() (*pharmacy.Record, error)

func (r fakeRunning) Outcome(context.Context) (*pharmacy.Record, error) { return r() }

func (r fakeRunning) Then(f func()) {
	go func() {
		_, _ = r()
		f()
	}()
}
