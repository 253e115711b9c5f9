package intake

import (
	"strings"
	"testing"
)

func TestAScheduleThatNoPrescriptionCouldHaveDoesNotLoad(t *testing.T) {
	with := func(name string, s Schedule) Tables {
		return Tables{Hospitals: []string{"h1"}, Schedules: map[string]Schedule{name: s}}
	}
	for want, tables := range map[string][]Tables{
		"a: every":     {with("a", Schedule{Every: "6"})},
		"b: every":     {with("b", Schedule{Every: "9000h"})},
		"c: early":     {with("c", Schedule{Every: "12h", Early: "3h"})},
		"d: early":     {with("d", Schedule{Every: "1h", Early: "1h"})},
		"e: early":     {with("e", Schedule{Early: "1h"})},
		"single dose":  {with("STAT", Schedule{Every: "1h"})},
		"two meanings": {with("bid", Schedule{Every: "12h"}), with("BID", Schedule{Every: "8h"})},
	} {
		if _, err := Compile(tables); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
