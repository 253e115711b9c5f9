package operator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/onceclient"
)

// A day is a cabinet's history. Call n is sent at time 100n and answered at 100n+50.
//
//	calls 1-3   are answered on the first connection
//	call  4     is performed, and its reply is lost
//	call  5     is for the same bin as 3 and 4, and its reply is lost too
//	call  6     is answered
//	call  7     never arrives
//	            the list is taken, at time 790
//	call  8     is answered, still on the first connection
//	            the cabinet is restarted
//	calls 9-11  are answered on the second connection
type day struct {
	*fakeService
	lines []string
}

func newDay() day {
	d := day{fakeService: &fakeService{}, lines: make([]string, 12)}
	for n := 1; n <= 11; n++ {
		cabinet, remaining := fmt.Sprint("c", n), 99
		if n >= 3 && n <= 5 {
			cabinet, remaining = "shared", 102-n
		}
		attempt := onceclient.CallAttempt{Call: callAt(n), Stage: "answered", Epoch: uint64(1 + n/9), SentUS: int64(100 * n), AnsweredUS: int64(100*n + 50)}
		if n == 4 || n == 5 || n == 7 {
			attempt.Stage, attempt.AnsweredUS = "sent", 0
			d.doubts = append(d.doubts, onceclient.Doubt{Call: callAt(n), Lane: cabinet + "/d", Cell: "a", Position: uint64(n), ListedUS: 790})
		}
		d.attempts = append(d.attempts, attempt)
		d.lines[n] = fmt.Sprintf(`{"call":%q,"request":{"hospital":"h1","cabinet":%q,"drug":"d","quantity":1},"reply":{"released":true,"remaining":%d}}`+"\n",
			callAt(n), cabinet, remaining)
	}
	return d
}

func (d day) log(calls ...int) (log string) {
	for _, n := range calls {
		log += d.lines[n]
	}
	return log
}

func (d day) reconcile(t *testing.T, log string, oneConnection bool) (Tally, error) {
	return Reconciliation{
		App: Pharmacy, System: "cabinet", Log: strings.NewReader(log), VoidAbsent: slices.Clone(d.doubts), Cells: []string{"a"}, OneConnection: oneConnection,
	}.Run(t.Context(), d)
}

func TestAWholeLogIsTakenThoughCallsAreAnsweredAfterItWasRead(t *testing.T) {
	d := newDay()
	for name, log := range map[string]string{
		"read just after the restart":       d.log(1, 2, 3, 4, 5, 6, 8),
		"read later":                        d.log(1, 2, 3, 4, 5, 6, 8, 9),
		"read while a line was half there":  d.log(1, 2, 3, 4, 5, 6, 8) + d.lines[9][:60],
		"read while a line was barely born": d.log(1, 2, 3, 4, 5, 6, 8, 9) + d.lines[10][:4],
	} {
		if tally, err := newDay().reconcile(t, log, true); err != nil || tally != (Tally{Performed: 2, Void: 1}) {
			t.Errorf("%s: %v, with error %v", name, tally, err)
		}
	}
}

func TestALogThatIsNotWholeSettlesNothing(t *testing.T) {
	d := newDay()
	for name, c := range map[string]struct {
		log           string
		oneConnection bool
		// quiet says that no call after the third was answered.
		quiet bool
		want  string
	}{
		"empty":                               {want: "lacks " + callAt(1)},
		"cut at the start":                    {log: d.log(3, 4, 5, 6, 8, 9), want: "lacks " + callAt(1)},
		"with a hole":                         {log: d.log(1, 3, 4, 5, 6, 8, 9), want: "lacks " + callAt(2)},
		"with a hole after the restart":       {log: d.log(1, 2, 3, 4, 5, 6, 8, 10), want: "lacks " + callAt(9)},
		"cut just before the calls in doubt":  {log: d.log(1, 2, 3), want: "lacks " + callAt(6)},
		"copied between the list and restart": {log: d.log(1, 2, 3, 4, 5, 6), oneConnection: true, want: "connection from before the restart"},
		"with a hole at the call in doubt":    {log: d.log(1, 2, 3, 5, 6, 8), want: "count skips"},
		"cut within the call in doubt":        {log: d.log(1, 2, 3) + d.lines[4][:60], quiet: true, want: "torn line"},
		"cut within its id":                   {log: d.log(1, 2, 3) + d.lines[4][:5], quiet: true, want: "torn line"},
	} {
		d := newDay()
		if c.quiet {
			d.attempts = d.attempts[:5]
		}
		_, err := d.reconcile(t, c.log, c.oneConnection)
		if !errors.Is(err, ErrNotWhole) || !strings.Contains(err.Error(), c.want) || len(d.settled) > 0 {
			t.Errorf("%s: settled %v, with error %v", name, d.settled, err)
		}
	}
}

// This is the limit that docs/guarantees.md states.
func TestALogCutCleanlyAfterTheLastAnsweredCallCannotBeToldFromAWholeOne(t *testing.T) {
	d := newDay()
	d.attempts = d.attempts[:5]
	if tally, err := d.reconcile(t, d.log(1, 2, 3), true); err != nil || tally.Void != 3 {
		t.Errorf("%v, with error %v", tally, err)
	}
}

func TestARegisterEntryThatIsSkippedShowsAHole(t *testing.T) {
	service := inDoubt(2)
	for i := range service.doubts {
		service.doubts[i].Cell = "a"
	}
	log := `{"call":"a:2:h1:o2:cabinet:1","request":{"hospital":"h1","cabinet":"c","drug":"d"},"reply":{"entry":2}}`
	_, err := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log), VoidAbsent: service.doubts}.Run(t.Context(), service)
	if !errors.Is(err, ErrNotWhole) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheCallsThatTheLogMayContradictAreShownToTheCell(t *testing.T) {
	service := &fakeService{attempts: []onceclient.CallAttempt{
		{Call: callAt(1), Stage: "answered"},
		{Call: callAt(2), Stage: "void"},
		{Call: callAt(3), Stage: "void"},
		{Call: callAt(4), Stage: "answered", Why: "counted the bin"},
		{Call: callAt(5), Stage: "answered", Why: actionlog.WhyPerformed},
		{Call: callAt(6), Stage: "answered"},
		{Call: callAt(7), Stage: "answered"},
		{Call: callAt(8), Stage: "answered"},
		{Call: callAt(9), Stage: "answered"},
	}}
	var log strings.Builder
	for _, line := range []struct {
		call int
		ref  string
	}{{1, "a"}, {2, ""}, {3, "b"}, {4, "c"}, {5, "d"}, {6, "e"}, {6, "f"}, {7, ""}, {7, "g"}, {8, ""}, {9, "h"}, {9, "h"}} {
		if line.ref == "" {
			fmt.Fprintf(&log, `{"call":%q,"void":true}`+"\n", callAt(line.call))
		} else {
			fmt.Fprintf(&log, `{"call":%q,"reply":{"ref":%q}}`+"\n", callAt(line.call), line.ref)
		}
	}
	_, err := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log.String()), Cells: []string{"a"}}.Run(t.Context(), service)
	want := []string{
		`o3 [{"ref":"b"}] false`, `o4 [{"ref":"c"}] false`, `o6 [{"ref":"e"} {"ref":"f"}] false`, `o7 [{"ref":"g"}] true`, `o8 [] true`,
		`o9 [{"ref":"h"}] false`, // One line, copied twice, is one performance.
	}
	if slices.Sort(service.submitted); err != nil || !slices.Equal(service.submitted, want) {
		t.Errorf("submitted %q, with error %v", service.submitted, err)
	}
}

func BenchmarkReconcilingAMillionLines(b *testing.B) {
	d, log := newDay(), strings.Builder{}
	log.WriteString(d.log(1, 2, 3, 4, 5, 6, 8))
	for n := 100; n < 1_000_100; n++ {
		d.attempts = append(d.attempts, onceclient.CallAttempt{Call: callAt(n), Stage: "answered"})
		log.WriteString(strings.Replace(d.lines[1], callAt(1), callAt(n), 1))
	}
	for b.Loop() {
		r := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log.String()), VoidAbsent: newDay().doubts, Cells: []string{"a"}}
		if _, err := r.Run(b.Context(), d); err != nil {
			b.Fatal(err)
		}
	}
}

// The shim died with calls 4 and 5 out, so call 6 was answered on a second connection,
// which the restart then ended. Nothing in the list says when it was taken.
func TestABareListMakesNoCutLogLookWhole(t *testing.T) {
	for name, c := range map[string]struct {
		lines []int
		want  error
	}{"cut": {[]int{1, 2, 3}, ErrNotWhole}, "whole": {[]int{1, 2, 3, 4, 5, 6, 8}, nil}} {
		d := newDay()
		for i := 5; i < len(d.attempts); i++ {
			d.attempts[i].Epoch++
		}
		d.endedEpoch = 2
		r := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(d.log(c.lines...)), Cells: []string{"a"}, OneConnection: true}
		r.VoidAbsent = []onceclient.Doubt{{Call: callAt(4)}, {Call: callAt(5)}}
		if _, err := r.Run(t.Context(), d); !errors.Is(err, c.want) {
			t.Errorf("%s: settled %v, with error %v", name, d.settled, err)
		}
	}
}

func TestALoggedReplyThatIsNoObjectHoldsUpOnlyItsOwnCall(t *testing.T) {
	for _, bad := range []string{`"oops"`, `null`, `[]`} {
		service := inDoubt(2)
		log := fmt.Sprintf(`{"call":%q,"reply":%s}`+"\n"+`{"call":%q,"reply":{"released":false}}`, callAt(1), bad, callAt(2))
		r := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log), VoidAbsent: inDoubt(2).doubts}
		if tally, err := r.Run(t.Context(), service); err != nil || tally != (Tally{Performed: 1, Left: 1}) {
			t.Errorf("%s: %v, with error %v", bad, tally, err)
		}
	}
}

// Call 7 never arrived, and call 10 was sent after the list. A person has resolved both as performed.
func TestAWholeLogIsProofAgainstAResolutionOnlyIfTheCallWasSentBeforeTheRestart(t *testing.T) {
	whole := []int{1, 2, 3, 4, 5, 6, 8, 9}
	for name, c := range map[string]struct {
		list        []onceclient.Doubt
		lines       []int
		submitted   []string
		unconfirmed []string
		err         error
	}{
		"with a list":        {list: newDay().doubts[:2], lines: whole, submitted: []string{"o7 [] true"}, unconfirmed: []string{callAt(10)}},
		"with an empty list": {list: []onceclient.Doubt{}, lines: whole, submitted: []string{"o7 [] true"}, unconfirmed: []string{callAt(10)}},
		"with none":          {lines: whole, unconfirmed: []string{callAt(7), callAt(10)}},
		"with a hole":        {list: []onceclient.Doubt{}, lines: []int{1, 3, 4, 5, 6, 8, 9}, unconfirmed: []string{callAt(10)}, err: ErrNotWhole},
	} {
		d := newDay()
		d.doubts = nil
		for _, n := range []int{7, 10} {
			d.attempts[n-1].Stage, d.attempts[n-1].Why = "answered", "the drawer looked used"
		}
		var unconfirmed []string
		_, err := Reconciliation{
			App: Pharmacy, System: "cabinet", Log: strings.NewReader(d.log(c.lines...)), VoidAbsent: c.list, Cells: []string{"a"},
			Unconfirmed: func(call string) { unconfirmed = append(unconfirmed, call) },
		}.Run(t.Context(), d)
		if !errors.Is(err, c.err) || !slices.Equal(d.submitted, c.submitted) || !slices.Equal(unconfirmed, c.unconfirmed) {
			t.Errorf("%s: submitted %q and named %q, with error %v", name, d.submitted, unconfirmed, err)
		}
	}
}
