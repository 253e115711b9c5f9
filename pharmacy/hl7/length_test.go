package hl7

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/gate/gatetest"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestAMessageWithTooMuchToReadIsRefusedUnread(t *testing.T) {
	many, long := message(slices.Repeat([]string{"d1"}, maxOrders)...), strings.Repeat("x", 9<<10)
	for name, c := range map[string]struct{ text, want string }{
		"a unit of many wordings":    {with("RXE-11", "tablet"+strings.Repeat(" oral", 1000)+strings.Repeat("^tab", 1000)), "AE :too_long"},
		"many short segments":        {message("d1") + strings.Repeat("RXR|PO\r", 1500), "AE :too_long"},
		"a long head for 64 orders":  {edit(many, "Doe", long[:2<<10]), "AE :too_long"},
		"a Z segment that is read":   {edit(message("d1"), "cpoe|h1", "cpoe|own") + "ZPV|c1|" + long, "AE :too_long"},
		"a usual head for 64 orders": {edit(many, "Doe", long[:600]), "AA"},
		"segments that are not read": {edit(many, "PV1", "ZPV|"+long+"\rOBX|"+long+"\rPV1"), "AA"},
	} {
		f := newFixture(t, settings.Site{Facility: "own", Hospital: "h1", Fields: map[string][]string{"cabinet": {"ZPV-1"}}})
		if got := f.exchange(t, c.text); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// A JWT may have 16 KiB, and a resend may bring a longer one than its first sending did.
func TestALongTokenDoesNotMakeAMessageTooLong(t *testing.T) {
	many, jwt := message(slices.Repeat([]string{"d1"}, maxOrders)...), strings.Repeat("x", 16<<10)
	for name, c := range map[string]struct{ text, token, want string }{
		"one order":                  {message("d1"), jwt, "AA"},
		"64 orders":                  {many, jwt, "AA"},
		"64 orders and a usual JWT":  {many, jwt[:1<<10], "AA"},
		"many parts after the token": {message("d1"), "x" + strings.Repeat("^x", 5000), "AE :too_long"},
	} {
		f := newFixture(t)
		takeAny := func(string) (once.Grant, error) { return f.keeper.Check(f.tokens["ordering"]) }
		x := f.open(t.Context(), takeAny, f.complete(edit(c.text, "TOKEN", c.token)), false)
		if got := summary(t, x.answer(t.Context())); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAddingUpAMessageDoesNotReadTheRepetitionsOfItsToken(t *testing.T) {
	head, groups := split(parsed(t, edit(message("d1"), "TOKEN", strings.Repeat("x~", 5000))))
	if count := testing.AllocsPerRun(1, func() {
		giveScopes(head, new(site).ordersIn(nil, groups, false), named(func(string) bool { return true }))
	}); count > 1000 {
		t.Errorf("it allocated %v times", count)
	}
}

func TestOnlyTheNamesInAStrangersShortOrderAreRead(t *testing.T) {
	f := newFixture(t)
	if about := f.firstOrder(parsed(t, message("d1"))); about.Hospital != "h1" || about.OrderID != "o1" || about.Patient != "p1" || about.Drug != "" {
		t.Errorf("it read %+v", about)
	}
	if about := f.firstOrder(parsed(t, with("PID-3", strings.Repeat("p1~", 3000)))); about.Patient != "" {
		t.Errorf("it read %+v", about)
	}
}

func parsed(t *testing.T, text string) er7.Message {
	message, err := er7.Parse([]byte(text))
	must(t, err)
	return message
}

func TestAMessageOfVeryManyPartsIsPaidForBeforeItIsRead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a small allowance
	many := message(slices.Repeat([]string{"d1"}, maxOrders)...)
	for name, c := range map[string]struct {
		text   string
		times  int
		slowed bool
	}{
		"one usual order":             {message("d1"), 500, false},
		"64 usual orders":             {many, 1, false},
		"a short head for 64 orders":  {edit(many, "p1^^^h1^MR~", strings.Repeat("1~", 390)), 2, true},
		"segments that are not read":  {message("d1") + strings.Repeat("ZZZ\r", 30_000), 1, true},
		"a head and too much to read": {edit(many, "Doe", strings.Repeat("x", 2<<10)) + strings.Repeat("ZZZ\r", 30_000), 1, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, ctx, began := newFixture(t), gatetest.Member(t), time.Now()
			for range c.times {
				f.open(ctx, f.keeper.Check, f.complete(c.text), false)
			}
			if took := time.Since(began); c.slowed != (took > 0) {
				t.Errorf("%s took %v", name, took)
			}
		})
	}
}

func TestAMessageOfVeryManyPartsIsDroppedIfItsConnectionEndsBeforeItHasPaid(t *testing.T) {
	f, ctx := newFixture(t), gatetest.Member(t)
	gate.From(ctx).Close()
	if x := f.open(ctx, f.keeper.Check, f.complete(message("d1")+strings.Repeat("ZZZ\r", 30_000)), false); x.orders != nil || !x.refusal.again {
		t.Errorf("it read %d orders", len(x.orders))
	}
}

// Each of these segments has four bytes, and takes fifty times that once it is parsed.
func TestAMessageThatWaitsToPayCountsAsTheMemoryThatItsSegmentsTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := newFixture(t), gatetest.MemberWithRoom(t, 4<<20)
		for range 10 {
			f.open(ctx, f.keeper.Check, f.complete(message("d1")+strings.Repeat("ZZZ\r", 3000)), false)
		}
		if ctx.Err() != nil {
			t.Fatal("messages that fit one at a time closed their connection")
		}
		if f.open(ctx, f.keeper.Check, f.complete(message("d1")+strings.Repeat("ZZZ\r", 30_000)), false); ctx.Err() == nil {
			t.Error("6 MB of segments waited at a gate that has room for 4")
		}
	})
}

func TestAStrangersMessageIsInNoPatientsTrailUnlessItsNumberIsTheHospitals(t *testing.T) {
	f := newConfiguredFixture(t, vocabulary(intake.Tables{PatientIDAuthorities: []string{"STMARY"}}))
	if about := f.firstOrder(parsed(t, message("d1"))); about.Patient != "" {
		t.Errorf("it is about %s", about.Patient)
	}
}
