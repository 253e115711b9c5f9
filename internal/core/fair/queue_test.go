package fair

import (
	"strings"
	"testing"
)

func TestLinesTakeTurnsAndTheLongestAreTrimmed(t *testing.T) {
	const pushed = "a1 a2 a3 a4 a5 a6 b1 b2 b3 c1"
	for limit, want := range map[int]string{
		10: "| a1 b1 c1 a2 b2 a3 b3 a4 a5 a6",
		7:  "a1 a2 a3 | a4 b1 c1 a5 b2 a6 b3",
		4:  "a1 a2 a3 a4 b1 a5 | a6 b2 c1 b3",
		0:  "a1 a2 a3 a4 a5 b1 b2 a6 b3 c1 |",
	} {
		var q Queue[string]
		for item := range strings.FieldsSeq(pushed) {
			q.Push(item[:1], item)
		}
		var got []string
		q.Trim(limit, func(item string) { got = append(got, item) })
		for got = append(got, "|"); q.Len() > 0; {
			got = append(got, q.Pop())
		}
		if strings.Join(got, " ") != want || len(q.lines) > 0 {
			t.Errorf("trimmed to %d: got %v, want %s; %d lines are left", limit, got, want, len(q.lines))
		}
	}
}
