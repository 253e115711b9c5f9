package operator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/once/onceclient"
)

// sparesLog is that of a controller which was asked about a doubt, and then quizzed.
const sparesLog = `{"call":"a:1:h1:o1:cabinet:1","void":true}
{"call":"a:7:h1:o7:cabinet:1","void":true}
`

func withAnsweredCall(service *fakeService) *fakeService {
	service.attempts = []onceclient.CallAttempt{{Call: callAt(7), Stage: onceclient.Answered}}
	return service
}

func TestASparesLogVoidsNoDoubt(t *testing.T) {
	for _, attested := range [][]onceclient.Doubt{nil, inDoubt(1).doubts} {
		service := withAnsweredCall(inDoubt(1))
		r := Reconciliation{App: Pharmacy, System: "cabinet", Settle: true, Log: strings.NewReader(sparesLog), VoidAbsent: attested, Cells: []string{"a"}}
		if _, err := r.Run(t.Context(), service); len(service.settled) > 0 || (err != nil) != (attested != nil) {
			t.Errorf("with %d attested, it settled %v, with error %v", len(attested), service.settled, err)
		}
	}
}

func TestASparesLogThatIsJoinedOnContradictsNothing(t *testing.T) {
	const joined = `{"call":"a:7:h1:o7:cabinet:1","reply":{"ref":"r7","released":false}}
{"call":"a:1:h1:o1:cabinet:1","reply":{"ref":"r1","released":false}}
` + sparesLog
	service := withAnsweredCall(inDoubt(1))
	r := Reconciliation{App: Pharmacy, System: "cabinet", Settle: true, Log: strings.NewReader(joined), Cells: []string{"a"}}
	tally, err := r.Run(t.Context(), service)
	if err != nil || tally.Performed != 1 {
		t.Fatalf("%v, with error %v", tally, err)
	}
	for _, evidence := range service.submitted {
		if strings.HasSuffix(evidence, "true") {
			t.Errorf("a call is said to be both void and performed: %s", evidence)
		}
	}
}

func TestASparesLogIsNotHeldAgainstAPerson(t *testing.T) {
	service := withAnsweredCall(inDoubt(0))
	service.attempts[0].Why = "I counted the drawer"
	r := Reconciliation{App: Pharmacy, System: "cabinet", Settle: true, Log: strings.NewReader(sparesLog), Cells: []string{"a"}}
	if _, err := r.Run(t.Context(), service); len(service.submitted) > 0 {
		t.Errorf("it submitted %v, with error %v", service.submitted, err)
	}
}

func TestAVoidLineIsHeldAgainstAPersonIfItsLogHasTheCallsJustBeforeIt(t *testing.T) {
	d := newDay()
	void := fmt.Sprintf(`{"call":%q,"void":true}`+"\n", callAt(7))
	for log, held := range map[string]bool{d.log(3, 6) + void: true, d.log(1, 2, 3) + void: false, void + d.log(8, 9): false} {
		d := newDay()
		d.doubts, d.attempts[6].Stage, d.attempts[6].Why = nil, onceclient.Answered, "the drawer looked used"
		r := Reconciliation{App: Pharmacy, System: "cabinet", Settle: true, Log: strings.NewReader(log), Cells: []string{"a"}}
		if _, err := r.Run(t.Context(), d); err != nil || slices.Equal(d.submitted, []string{"o7 [] true"}) != held {
			t.Errorf("it submitted %q, with error %v, for the log\n%s", d.submitted, err, log)
		}
	}
}
