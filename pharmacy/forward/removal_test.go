package forward_test

import (
	"strings"
	"testing"
)

func TestARemovalIsToldOfByItsEffectAndItsOwnTime(t *testing.T) {
	const removal = `{"kind":"movement",` + order + `,"ordered_at":"2027-01-04T05:00:00Z","prescription":"7","movement":{"kind":"taken","order_id":"7"},`
	for notes, want := range map[string][]string{
		`"notes":{"effect":"new_dose","counted_under":"rx"}}`:  {"ORC|RE|o1|||CM|||rx|", "RXD|1|d1|20270104050000.000+0000|2|"},
		`"notes":{"effect":"new_dose"}}`:                       {"ORC|RE|o1|||CM||||", "|2|"},
		`"notes":{"effect":"same_dose","counted_under":"rx"}}`: {"ORC|SC|", "RXD|1|d1|20270104050000.000+0000|0|"},
	} {
		url, message := acking(t, "MSA|AA|E1")
		verdict(t, url, removal+notes)
		if got := <-message; !strings.Contains(got, want[0]) || !strings.Contains(got, want[1]) {
			t.Errorf("%s was told as %q, want %q", notes, got, want)
		}
	}
}
