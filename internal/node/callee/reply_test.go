package callee

import (
	"errors"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/once/onceclient"
)

func TestOnlyARecordThatItsServiceStillBelievesAnswersACall(t *testing.T) {
	type incident = onceclient.Incident
	for _, c := range []struct {
		state      onceclient.State
		overridden string
		known      []incident
		want       string
	}{
		{state: "paid", want: "reply"},
		{state: "rejected", want: "reply"},
		{state: "failed", want: "void"},
		{state: "unexplained", want: "doubt"},
		{state: "rejected", overridden: "p1~1", want: "doubt"},
		{state: "failed", known: []incident{{Kind: "voided_but_performed"}}, want: "doubt"},
		{state: "rejected", known: []incident{{Kind: "voided_but_performed"}}, want: "doubt"},
		{state: "rejected", known: []incident{{Kind: "different_reply"}}, want: "doubt"},
		{state: "rejected", known: []incident{{Kind: "voided_but_performed", Taken: true}}, want: "reply"},
		{state: "paid", known: []incident{{Kind: "performed_but_void"}}, want: "doubt"},
		{state: "paid", known: []incident{{Kind: "performed_twice"}, {Kind: "rules_fault"}}, want: "reply"},
	} {
		got := "doubt"
		record := onceclient.Record{State: c.state, OverriddenBy: c.overridden, Incidents: len(c.known), JSON: []byte("{}")}
		if _, err := answerIn(record, c.known); err == nil {
			got = "reply"
		} else if errors.Is(err, app.ErrNotPerformed) {
			got = "void"
		}
		if got != c.want {
			t.Errorf("%+v gives a %s", c, got)
		}
	}
}

func TestARecordThatIsTooLongOrDeepIsStillAReply(t *testing.T) {
	long, deep := `"`+strings.Repeat("x", 66_000)+`"`, strings.Repeat("[", 32)+strings.Repeat("]", 32)
	for members, want := range map[string]string{
		`"replies":{"card":1}`:                `{"state":"paid","cents":5,"replies":{"card":1}}`,
		`"replies":{"card":` + long + `}`:     `{"cents":5,"left_out":["replies"],"state":"paid"}`,
		`"replies":{"card":` + deep + `}`:     `{"cents":5,"left_out":["replies"],"state":"paid"}`,
		`"replies":{"card":1},"memo":` + long: `{"cents":5,"left_out":["replies","memo"],"state":"paid"}`,
	} {
		if got, err := fitted([]byte(`{"state":"paid","cents":5,` + members + `}`)); string(got) != want {
			t.Errorf("%.40s gives %.99s (%v)", members, got, err)
		}
	}
}
