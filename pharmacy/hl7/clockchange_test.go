package hl7

import (
	"testing"
	"time"

	"larchfield.example/unidose/pharmacy/settings"
)

// whyNot returns why a cell whose time is now would refuse the message for good, or "".
func whyNot(t *testing.T, f *fixture, now time.Time, text string) string {
	f.placed = nil
	if ack := f.exchange(t, text); ack != "AA" {
		return "the door answers " + ack
	}
	order, ahead := f.placed[0], now.Add(5*time.Minute)
	orderedAt, _ := time.Parse(time.RFC3339, order.OrderedAt)
	switch {
	case orderedAt.After(ahead):
		return "too_new: it is dated " + orderedAt.Sub(now).String() + " ahead"
	case order.Validity.NotBeforeNS > ahead.UnixNano():
		return "not_due: its start is " + time.Unix(0, order.Validity.NotBeforeNS).Sub(now).String() + " ahead"
	case order.Validity.NotAfterNS != 0 && order.Validity.NotAfterNS < now.UnixNano():
		return "expired: its end is " + now.Sub(time.Unix(0, order.Validity.NotAfterNS)).String() + " ago"
	}
	return ""
}

// A site with a time_zone orders one dose, now, in the hour that its clocks show twice.
func TestAtAClockChangeADoseThatIsDueNowIsAdmitted(t *testing.T) {
	const wall, withOffset = "20060102150405", "20060102150405-0700"
	for _, c := range []struct{ name, zone, now, sentLayout string }{
		{"control: the day before", "Europe/Berlin", "2027-10-30T02:10:00+02:00", wall},
		{"control: the day before, MSH-7 with an offset", "Europe/Berlin", "2027-10-30T02:10:00+02:00", withOffset},
		{"Berlin, first pass", "Europe/Berlin", "2027-10-31T02:10:00+02:00", wall},
		{"London, first pass", "Europe/London", "2027-10-31T01:10:00+01:00", wall},
		{"Lord Howe, which goes back half an hour", "Australia/Lord_Howe", "2027-04-04T01:40:00+11:00", wall},
		{"Berlin, second pass", "Europe/Berlin", "2027-10-31T02:10:00+01:00", wall},
		// MSH-7's offset is the site's at that moment.
		{"Berlin, first pass, MSH-7 with an offset", "Europe/Berlin", "2027-10-31T02:10:00+02:00", withOffset},
		{"New York, second pass, MSH-7 with an offset", "America/New_York", "2027-11-07T01:10:00-05:00", withOffset},
	} {
		f := newFixture(t, settings.Site{Facility: "h1", TimeZone: c.zone})
		now, err := time.Parse(time.RFC3339, c.now)
		must(t, err)
		sent, local, before := now.Format(c.sentLayout), now.Format(wall), now.Add(-2*time.Hour).Format(withOffset)
		for what, text := range map[string]string{
			"only ORC-9": with("MSH-7", sent, "ORC-9", local),
			"a start":    with("MSH-7", sent, "ORC-9", before, "TQ1-7", local),
		} {
			if why := whyNot(t, f, now, text); why != "" {
				t.Errorf("%s, %s: %s", c.name, what, why)
			}
		}
	}
}

// A start and an end must be read in the same pass.
func TestAtAClockChangeAPeriodWithinTheRepeatedHourIsAdmittedInOneOfItsPasses(t *testing.T) {
	f := newFixture(t, settings.Site{Facility: "h1", TimeZone: "Europe/Berlin"})
	for _, end := range []string{"202710310210", "202710310240"} {
		text := with("MSH-7", "20271031021000", "ORC-9", "20271031013000", "TQ1-7", "202710310210", "TQ1-8", end)
		firstPass := time.Date(2027, 10, 31, 0, 10, 0, 0, time.UTC)
		first, second := whyNot(t, f, firstPass, text), whyNot(t, f, firstPass.Add(time.Hour), text)
		if first != "" && second != "" {
			t.Errorf("from 0210 to %s: in the first pass %s, and in the second %s", end[8:], first, second)
		}
	}
}

// MSH-7's offset is the site's own at the moment of sending. Only the order's date lies before the change.
func TestAtAClockChangeAnOrderFromTheEveningBeforeIsStillTheSameOrder(t *testing.T) {
	f := newFixture(t, settings.Site{Facility: "h1", TimeZone: "America/New_York"})
	first := f.orderOf(t, with("MSH-7", "20271106230000-0400", "ORC-9", "20271106230000"))
	f.placed = nil
	if ack := f.exchange(t, with("MSH-7", "20271107060000-0500", "ORC-9", "20271106230000")); ack != "AA" || f.placed[0].OrderedAt != first.OrderedAt {
		t.Errorf("the resend of a dispensed order, with a fresh MSH-7, got %s", ack)
	}
}

// In either pass, 01:50 is still 40 minutes off.
func TestAtAClockChangeADoseThatIsNotDueIsStillRefused(t *testing.T) {
	for _, now := range []string{"2027-11-07T01:10:00-04:00", "2027-11-07T01:10:00-05:00"} {
		for _, layout := range []string{"20060102150405", "20060102150405-0700"} {
			f := newFixture(t, settings.Site{Facility: "h1", TimeZone: "America/New_York"})
			at, err := time.Parse(time.RFC3339, now)
			must(t, err)
			if whyNot(t, f, at, with("MSH-7", at.Format(layout), "ORC-9", "20271106230000-0400", "TQ1-7", "202711070150")) == "" {
				t.Errorf("at %s, with MSH-7 %s, a dose for 01:50 is admitted", now, at.Format(layout))
			}
		}
	}
}

func TestAtAClockChangeBerlinsDoseDoesNotLeaveEarlyEither(t *testing.T) {
	f := newFixture(t, settings.Site{Facility: "h1", TimeZone: "Europe/Berlin"})
	for _, offset := range []string{"", "+0200", "+0100"} {
		f.wantRefusal(t, with("MSH-7", "202710310210"+offset, "ORC-9", "202710310100", "TQ1-7", "202710310250"), "TQ1-7")
	}
	f.orderOf(t, with("MSH-7", "202710310210+0100", "ORC-9", "202710310100", "TQ1-7", "202710310250+0200"))
}

func TestADoseForOneDayIsDueForAllOfThatDay(t *testing.T) {
	for _, c := range []struct{ zone, day, first, last string }{
		{"America/New_York", "20271107", "2027-11-07T04:00:00Z", "2027-11-08T04:59:59.999999999Z"},
		{"America/Havana", "20270313", "2027-03-13T05:00:00Z", "2027-03-14T04:59:59.999999999Z"},
		{"America/Havana", "20270314", "2027-03-14T05:00:00Z", "2027-03-15T03:59:59.999999999Z"},
	} {
		f := newFixture(t, settings.Site{Facility: "h1", TimeZone: c.zone})
		if got := f.orderOf(t, with("MSH-7", c.day+"1200", "ORC-9", c.day+"1200", "TQ1-7", c.day, "TQ1-8", c.day)).Validity; got != validity(c.first, c.last) {
			t.Errorf("%+v is %v", c, got)
		}
	}
}
