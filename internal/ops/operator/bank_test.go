package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/onceclient"
)

// These tests are of an application that makes two calls to one system.
const (
	firstDebit   = "a:1:t:p1:ledger.debit:1"
	firstCredit  = "a:1:t:p1:ledger.credit:1"
	secondDebit  = "a:2:t:p2:ledger.debit:1"
	secondCredit = "a:2:t:p2:ledger.credit:1"
)

func ledgerInDoubt(calls ...string) *fakeService {
	s := &fakeService{}
	for _, call := range calls {
		_, position := callid.Origin(call)
		s.doubts = append(s.doubts, onceclient.Doubt{Call: call, Cell: "a", Position: position, Lane: "x"})
	}
	return s
}

func ledgerLine(call, reply string) string {
	return fmt.Sprintf(`{"call":%q,"request":{"account":"x"},"reply":%s}`+"\n", call, reply)
}

func reconcileLedger(t *testing.T, s *fakeService, log string) (Tally, error) {
	return Reconciliation{App: Bank, System: "ledger", Log: strings.NewReader(log), VoidAbsent: slices.Clone(s.doubts)}.Run(t.Context(), s)
}

func TestALanesCallsAreVoidedFromTheNewestBackWithinATaskToo(t *testing.T) {
	s := ledgerInDoubt(firstDebit, firstCredit, secondDebit, secondCredit)
	if _, err := reconcileLedger(t, s, ""); err != nil || !slices.Equal(s.calls, []string{secondCredit, secondDebit, firstCredit, firstDebit}) {
		t.Errorf("voided %q, with error %v", s.calls, err)
	}
}

func TestALoggedReplyMustSuitItsOwnCall(t *testing.T) {
	s := ledgerInDoubt(firstDebit, firstCredit)
	tally, err := reconcileLedger(t, s, ledgerLine(firstDebit, `{"line":1}`)+ledgerLine(firstCredit, `{"line":2}`))
	if err != nil || tally != (Tally{Performed: 1, Left: 1}) || s.calls[0] != firstDebit {
		t.Errorf("settled %q: %v, with error %v", s.calls, tally, err)
	}
}

func TestACountThatSkipsWithinATaskTellsOnlyAgainstItsEarlierCalls(t *testing.T) {
	if _, err := reconcileLedger(t, ledgerInDoubt(firstDebit), ledgerLine(firstCredit, `{"line":2,"balance":0}`)); !errors.Is(err, ErrNotWhole) {
		t.Errorf("a gap where the debit would be gave %v", err)
	}
	if tally, err := reconcileLedger(t, ledgerInDoubt(firstCredit), ledgerLine(firstDebit, `{"line":2}`)); err != nil || tally.Void != 1 {
		t.Errorf("a gap before the debit gave %v, with error %v", tally, err)
	}
}

func TestAnAbridgedReplyKeepsEveryFieldThatItsCallDeclaresOrIsNotUsed(t *testing.T) {
	long := `"` + strings.Repeat("x", actionlog.MaxResolvedBytes) + `"`
	for logged, want := range map[string]string{
		`{"line":1,"memo":"m","balance":5,"note":` + long + `}`: `{"line":1,"memo":"m"}`,
		`{"line":1,"memo":` + long + `}`:                        "",
	} {
		if got := actionlog.UsableReply(Bank, firstDebit, []byte(logged)); string(got) != want {
			t.Errorf("%.60q gave %.60q, want %q", logged, got, want)
		}
	}
}

func TestAbridgingMakesNoReceiptOfAnError(t *testing.T) {
	long := `"` + strings.Repeat("x", actionlog.MaxResolvedBytes) + `"`
	for _, call := range []string{"a:1:h1:o1:billing:1", "a:1:h1:o1:register:1"} {
		for _, ref := range []string{``, `"ref":null,`, `"ref":7,`} {
			if got := actionlog.UsableReply(Pharmacy, call, []byte(`{`+ref+`"error":`+long+`}`)); got != nil {
				t.Errorf("an error with %q became %s", ref, got)
			}
		}
	}
}

func TestAPersonMayWriteOutTheReplyThatWasLost(t *testing.T) {
	s := ledgerInDoubt(firstCredit)
	resolve := func(reply string) error {
		_, err := Resolve(t.Context(), Bank, s, Finding{Call: firstCredit, Why: "asked the bank", Performed: true, Reply: json.RawMessage(reply)})
		return err
	}
	for _, bad := range []string{``, `{"line":2}`, `[]`, `{"line":2,`, `{"ref":"r","line":2,"balance":5}`} {
		if resolve(bad) == nil || len(s.settled) > 0 {
			t.Fatalf("%s settled %q", bad, s.settled)
		}
	}
	err := errors.Join(resolve(`{"line": 2, "balance": 5}`), resolve(`{"line":2,"balance":5}`))
	if want := `1{"ref":"manual:` + firstCredit + `","line":2,"balance":5}`; err != nil || !slices.Equal(s.settled, []string{want}) {
		t.Errorf("settled %q, with error %v", s.settled, err)
	}
	if resolve(`{"line":2,"balance":6}`) == nil {
		t.Error("a second, different reply was taken for the first")
	}
}
