package identity

import "testing"

// A sentBy is a request of that sender. A cancellation names its sender, or "" if that can't be compared.
type sentBy string

func (sentBy) Parents() []string { return nil }

func (s sentBy) Particulars() []string { return []string{string(s)} }

func (s sentBy) Match(_ string, particulars []string) Match {
	switch {
	case s == "", particulars[0] == "":
		return MayMatch
	case particulars[0] == string(s):
		return SureMatch
	}
	return NoMatch
}

func TestACancellationMeansTheTaskUnlessItIsAnotherSenders(t *testing.T) {
	for _, c := range []struct {
		sendings, rivals []Request
		said             []string
		meant            bool
	}{
		{sendings: []Request{sentBy("a")}, said: nil, meant: true},
		{sendings: []Request{sentBy("a")}, said: []string{"a"}, meant: true},
		{sendings: []Request{sentBy("a")}, said: []string{"b"}},
		{sendings: []Request{sentBy("a"), sentBy("b")}, said: []string{"b"}, meant: true},
		{sendings: []Request{sentBy("")}, said: []string{"b"}, meant: true},
		{sendings: []Request{sentBy("")}, rivals: []Request{sentBy("b")}, said: []string{"b"}},
		{sendings: []Request{sentBy("")}, rivals: []Request{sentBy("b")}, said: []string{"c"}, meant: true},
	} {
		if got := (Contest{Sendings: c.sendings, Rivals: c.rivals}).IsMeantBy(c.said); got != c.meant {
			t.Errorf("%+v got %t", c, got)
		}
	}
}

func TestOnlyAFewRivalsAreKeptAndEachSenderOnce(t *testing.T) {
	contest := Contest{Sendings: []Request{sentBy("a")}}
	for _, refused := range []sentBy{"a", "", "b", "b", "c", "d", "e", "f"} {
		if contest.IsNewRival(refused) {
			contest.Rivals = append(contest.Rivals, refused)
		}
	}
	if len(contest.Rivals) != maxRivals || contest.Rivals[0] != sentBy("b") || contest.Rivals[1] != sentBy("c") {
		t.Errorf("it keeps %q", contest.Rivals)
	}
}
