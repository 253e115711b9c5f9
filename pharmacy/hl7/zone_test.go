package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

const sentInNoZone = "20270104083100"

func TestAStartOrAnEndInAnUnknownZoneIsRefused(t *testing.T) {
	f := newFixture(t)
	for _, at := range []string{"202701040730", "202701040830", "202701041230", "20270105"} {
		for field, before := range map[string]string{"TQ1-7": "", "TQ1-8": "", "ORC-15": "", "ORC-27": "", "ORC-7": "^^^", "RXE-1": "^^^^"} {
			for _, sent := range []string{sentInNoZone, ""} {
				f.wantRefusal(t, with("MSH-7", sent, field, before+at), field)
				f.wantRefusal(t, with("MSH-7", sent, field, before+at), "time_zone")
			}
			f.orderOf(t, with("MSH-7", sentInNoZone, field, before+at+"+0000"))
		}
	}
	f.orderOf(t, with("MSH-7", sentInNoZone))
}

func TestTheZoneOfASiteOrElseOfItsHospitalDecidesWhetherAnOrderHasEnded(t *testing.T) {
	ending := func(at string) string { return with("MSH-7", "202701041031", "ORC-9", "202701040800", "TQ1-8", at) }
	both := vocabulary(intake.Tables{TimeZone: "Asia/Tokyo"})
	both.Sites = []settings.Site{{Facility: "h1", TimeZone: "Europe/Athens"}}
	for _, athens := range []*settings.Tables{siteOf(settings.Site{TimeZone: "Europe/Athens"}), vocabulary(intake.Tables{TimeZone: "Europe/Athens"}), both} {
		newCellDesk(t).want(t, athens, ending("202701040900"), "AE o1:expired")
		newCellDesk(t).want(t, athens, ending("202701041100"), "AA")
	}
}
