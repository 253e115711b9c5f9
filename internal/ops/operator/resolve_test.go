package operator

import "testing"

func TestAPersonMayGiveTheReplyToAReadOnlyCall(t *testing.T) {
	const call = "a:1:t:p1:track:1"
	s := ledgerInDoubt(call)
	_, err := Resolve(t.Context(), Post, s, Finding{Call: call, Why: "it is in the log", Performed: true, Reply: []byte(`{"line":3}`)})
	if err != nil || len(s.settled) != 1 {
		t.Errorf("settled %q, with error %v", s.settled, err)
	}
}

func TestNoReplyOfTheFormularyIsMadeUp(t *testing.T) {
	if reply, err := (Finding{Call: "a:1:h1:o1:formulary:1", Performed: true}).reply(Pharmacy); err == nil {
		t.Errorf("it is %s", reply)
	}
}
