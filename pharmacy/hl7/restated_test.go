package hl7

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func restating(control, second string, fieldsAndValues ...string) string {
	return course(append([]string{"ORC-1", control, "ORC-9", "202701040830" + second}, fieldsAndValues...)...)
}

// Whatever control it comes with and whatever is wrong beside it, a stricter term is applied or its message is refused.
func TestNoMessageGetsAAWhileItsStricterTermsAreDropped(t *testing.T) {
	t.Parallel()
	stricter := map[string][]string{
		"quantity": {"RXE-10", "1"}, "frequency": {"TQ1-3", "BID"}, "unlisted": {"TQ1-3", "Q48H"}, "doses": {"TQ1-14", "2"}, "end": {"TQ1-8", "20270105"},
		"unit": {"RXE-11", "mL"},
	}
	flaws := [][]string{nil, {"MSH-12", "2.9"}, {"NTE-3", "a\nb"}, {"NTE-3", "who knows"}, {"PID-3", ""}, {"RXE-2", ""}}
	for _, control := range [][]string{{"XO"}, {"XO", "ORC-5", "HD"}, {"HD"}, {"SC", "ORC-5", "HD"}, {"RL"}} {
		for name, term := range stricter {
			for _, flaw := range flaws {
				w := newWard(t)
				w.want(course(), "AA", "active")
				before := *w.prescription().Terms
				ack := w.door().exchange(t, restating(control[0], "30", slices.Concat(control[1:], term, flaw)...))
				after := *w.prescription().Terms
				after.AsOf = before.AsOf
				if isApplied := after != before; isApplied != (ack == "AA") || slices.Contains(control, "HD") != (w.prescription().Status == "held") {
					t.Errorf("%q with another %s and %q got %s, and left %+v %s", control, name, flaw, ack, after, w.prescription().Status)
				}
			}
		}
	}
}

func TestAHoldOrAResumptionMayRestateItsOrder(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	door := w.door()
	w.send(course(), "AA", "active 2")
	w.send(restating("HD", "10", "NTE-3", "nil by mouth"), "AA", "held 2")
	w.send(restating("RL", "11", "TQ1-3", "", "RXE-10", "1"), "AE o1:conflict", "held 2")
	w.send(restating("RL", "12", "TQ1-3", ""), "AA", "active 2")
	door.wantRefusal(t, restating("HD", "13", "RXE-10", "1"), "the hold is made")
	w.send(restating("RL", "14", "RXE-10", "1"), "AA", "active 1")
	w.send(restating("HD", "13"), "AA :active", "active 1")
	w.send(status("HD", "3015"), "AA", "held 1")
	for quantity, want := range map[string]string{"2": "AE o1:conflict", "1": "AA"} {
		if got := door.exchange(t, edit(restating("RL", "16", "RXE-10", quantity), "TOKEN", door.tokens["pharmacist"])); got != want {
			t.Errorf("a pharmacist's resumption of %s got %s", quantity, got)
		}
	}
}

func TestAMessageThatLosesOnlyByARoughTimeIsRefused(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	zoneless := func(text string) string { return edit(text, "+0000", "") }
	w.send(restating("NW", "10"), "AA", "active 2")
	w.send(restating("XO", "", "RXE-10", "1"), "AE o1:conflict", "active 2")
	w.send(zoneless(course("ORC-1", "XO", "ORC-9", "20270104033100", "RXE-10", "1")), "AE o1:conflict", "active 2")
	w.send(course("ORC-1", "XO", "ORC-9", "202701040829", "RXE-10", "1"), "AA", "active 2")
	w.send(status("HD", "3020"), "AA", "held 2")
	w.send(status("RL", "30"), "AE o1:conflict", "held 2")
	w.send(zoneless(restating("XO", "40", "RXE-10", "1")), "AA :held", "held 1")
	w.send(zoneless(restating("XO", "30")), "AA :held", "held 1")

	w = newWard(t)
	w.tables.Vocabularies[0].TimeZone = "America/New_York"
	autumn := func(control, clock, offset string) string {
		return status(control, "", "MSH-7", "20261101"+clock+offset, "ORC-9", "20261101"+clock)
	}
	w.send(course("ORC-9", "20261101000000-0400"), "AA", "active 2")
	w.send(autumn("RL", "014000", "-0400"), "AA", "active 2")
	w.send(autumn("HD", "011000", "-0400"), "AA :active", "active 2")
	w.send(autumn("HD", "011000", "-0500"), "AE o1:conflict", "active 2")
}

func TestAChangeWithNoStartKeepsItsCoursesInAnyOrder(t *testing.T) {
	t.Parallel()
	const fiveDays = "5^d"
	messages := []string{
		course("ORC-9", "20270101080000", "TQ1-6", fiveDays),
		course("ORC-1", "XO", "ORC-9", "20270102080000", "TQ1-6", fiveDays, "TQ1-7", "20270101090000", "ORC-15", "20270102080000"),
		course("ORC-1", "XO", "ORC-9", "20270103080000", "TQ1-6", "9^d"),
		course("ORC-1", "RL", "ORC-9", "20270104080000", "TQ1-6", fiveDays, "RXE-10", "1"),
	}
	for seed := range uint64(30) {
		w, random := newWard(t), rand.New(rand.NewPCG(seed, 0))
		door := w.door()
		for _, i := range append(random.Perm(len(messages)), random.Perm(len(messages))...) {
			if ack := door.exchange(t, messages[i]); ack != "AA" {
				t.Fatalf("with seed %d, message %d got %s", seed, i, ack)
			}
		}
		if p := w.prescription(); fmt.Sprint(p.Quantity, " ", p.Start, " ", p.End) != "1 2027-01-02T08:00:00Z 2027-01-06T09:00:00Z" {
			t.Fatalf("seed %d left %+v", seed, p.Terms)
		}
	}
}

func TestAMessageForLaterDoesNothingNow(t *testing.T) {
	t.Parallel()
	const tomorrow = "202701050800"
	w := newWard(t)
	w.want(course(), "AA", "active")
	w.send(restating("XO", "10", "ORC-15", tomorrow, "RXE-10", "1"), "AE o1:conflict", "active 2")
	w.send(status("HD", "31", "ORC-15", tomorrow), "AE o1:conflict", "active 2")
	w.send(status("DC", "31", "ORC-15", tomorrow), "AA :active", "active 2")
	if w.send(restating("XO", "20", "RXE-10", "1"), "AA", "active 1"); w.prescription().End != "2027-01-05T08:00:00Z" {
		t.Errorf("it ends at %s", w.prescription().End)
	}
	w.cell.Tick(24 * time.Hour)
	w.send(status("DC", "31", "ORC-15", tomorrow), "AA", "stopped 1")

	for _, c := range [][2]string{{"DC", tomorrow}, {"CA", "202701040800"}} { // Its ORC-15 may only repeat the order's.
		w = newWard(t)
		w.want(course("ORC-15", c[1]), "AA", "active")
		w.want(status(c[0], "31", "ORC-15", tomorrow), "AA", "stopped")
	}
}

func TestAStandingOrderThatBeganLongAgoStillRuns(t *testing.T) {
	t.Parallel()
	for _, fields := range [][]string{{"TQ1-7", "202511010800"}, {"TQ1-7", "202601040800"}, {"TQ1-7", "202511010800", "TQ1-8", "20270110"}} {
		w := newWard(t)
		w.send(course(fields...), "AA", "active 2")
		w.send(taken("d1"), "AA", "active 2")
	}
	newWard(t).send(course("TQ1-7", "202701010800", "TQ1-8", "20270102"), "AA :ended", "active 2")
}

func TestAResumptionLiftsNoLimitThatItDoesNotGive(t *testing.T) {
	t.Parallel()
	messages := []string{
		course("ORC-9", "20270101080000", "TQ1-6", "5^d", "TQ1-14", "9"),
		course("ORC-1", "RL", "ORC-9", "20270102080000", "TQ1-14", "3"),
		course("ORC-1", "RL", "ORC-9", "20270103080000", "RXE-10", "1"),
	}
	for seed := range uint64(12) {
		w := newWard(t)
		door := w.door()
		for _, i := range append(rand.New(rand.NewPCG(seed, 0)).Perm(len(messages)), 0, 1, 2) {
			if ack := door.exchange(t, messages[i]); ack != "AA" {
				t.Fatalf("with seed %d, message %d got %s", seed, i, ack)
			}
		}
		if p := w.prescription(); fmt.Sprint(p.Quantity, p.MaxDoses, " ", p.End) != "1 3 2027-01-06T08:00:00Z" {
			t.Fatalf("seed %d left %+v", seed, p.Terms)
		}
	}
}

func TestAPartOfAnOrderBesideAResumptionKeepsItsStartAndItsDuration(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.want(course("ORC-9", "20270101080000", "TQ1-6", "5^d", "ORC-5", "HD"), "AA", "held")
	w.want(status("RL", "31")+"TQ1|1||Q6H||||202701050800\r", "AE o1:conflict", "held")
	w.want(status("RL", "31")+"TQ1|1||Q6H|||2^d\r", "AE o1:conflict", "held")
	w.want(status("RL", "31")+"TQ1|1||Q6H|||5^d\r", "AA", "active")
}

func TestAChangeWithNoStartDoesNotCountAsOneBeforeADischarge(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.want(course("PV1-19", "next", "TQ1-7", "202701050800"), "AA", "active")
	w.want(restating("XO", "10", "PV1-19", "next", "RXE-10", "1"), "AA", "active")
	w.want(adt("A03", "PV1-19", "stay"), "AA", "active")
}
