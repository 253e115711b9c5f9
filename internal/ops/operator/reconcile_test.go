package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/once/onceclient"
)

// Pharmacy, Bank and Post are the applications of these tests. They are set in apps_test.go,
// because an application imports package once, and that imports this package.
var Pharmacy, Bank, Post *app.Definition

// fakeService has cabinet calls in doubt at positions 1, 2, 3...
type fakeService struct {
	mu      sync.Mutex
	doubts  []onceclient.Doubt
	settled []string
	// calls has the ids of those that were settled.
	calls []string
	// logged counts the resolutions that said they were from a log.
	logged     int
	record     onceclient.Record
	endedEpoch uint64
	// attempts are those of the orders that have ended, one to a slot.
	attempts  []onceclient.CallAttempt
	submitted []string
	cells     []string
	homes     map[string]string
}

func callAt(position int) string { return fmt.Sprintf("a:%d:h1:o%[1]d:cabinet:1", position) }

func inDoubt(calls int) *fakeService {
	s := &fakeService{}
	for i := 1; i <= calls; i++ {
		s.doubts = append(s.doubts, onceclient.Doubt{Call: callAt(i), Position: uint64(i), Lane: "c/d"})
	}
	return s
}

func (s *fakeService) Doubts(context.Context, string) ([]onceclient.Doubt, error) {
	return slices.Clone(s.doubts), nil
}

func (s *fakeService) Record(context.Context, string, string) (onceclient.Record, error) {
	return s.record, nil
}

func (s *fakeService) Resolve(_ context.Context, _, _ string, r onceclient.Resolution) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.doubts, func(d onceclient.Doubt) bool { return d.Call == r.Call })
	if i < 0 {
		return onceclient.ErrNotInDoubt
	}
	s.settled = append(s.settled, fmt.Sprintf("%d%s", s.doubts[i].Position, r.Reply))
	s.calls = append(s.calls, r.Call)
	if r.Logged {
		s.logged++
	}
	s.doubts = slices.Delete(s.doubts, i, i+1)
	s.record.Replies = replies{callid.Name(r.Call): r.Reply}
	s.record.Resolutions = append(s.record.Resolutions, onceclient.Resolved{Call: r.Call, Performed: !r.Void, Why: r.Why})
	return nil
}

func (s *fakeService) CallAttempts(_ context.Context, _, _ string, after uint64) (onceclient.CallAttempts, error) {
	last := uint64(len(s.attempts))
	through := min(after+256, last)
	return onceclient.CallAttempts{Cell: "a", Attempts: s.attempts[after:through], Through: through, Last: last, NowUS: 1e9, EndedEpoch: s.endedEpoch}, nil
}

func (s *fakeService) NarrowAttempts(ctx context.Context, url, label string, after uint64, _ string, _ []string) (onceclient.CallAttempts, error) {
	return s.CallAttempts(ctx, url, label, after)
}

func (s *fakeService) ParkedAttempts(context.Context, string, string, string) (onceclient.CallAttempts, error) {
	return onceclient.CallAttempts{}, errors.New("no order is parked")
}

func (s *fakeService) SubmitEvidence(_ context.Context, _, orderID string, e onceclient.Evidence) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.submitted = append(s.submitted, fmt.Sprintf("%s %s %v", orderID, e.Replies, e.Void))
	return nil
}

func (s *fakeService) Incidents(context.Context, bool) ([]onceclient.Incident, error) {
	return nil, nil
}

func (s *fakeService) Homes(context.Context, string) (func(string) string, error) {
	if s.homes == nil {
		return nil, errors.New("the cell is halted")
	}
	return func(tenant string) string { return s.homes[tenant] }, nil
}

func (s *fakeService) CellsDeployed() []string { return s.cells }

type replies = map[string]json.RawMessage

const cabinetLog = `{"call":"a:1:h1:o1:cabinet:12","reply":{"ref":"another attempt"}}
{"call":"a:2:h1:o2:cabinet:1","reply":{"ref":"r2","released":false}}
{"call":"a:3:h1:o3:cabinet:1","void":true}
{"call":"a:3:h1:o3:cabinet:1","ignored":true}
{"call":"a:9:h1:o9:cabinet:1","rep`

func TestReconcile(t *testing.T) {
	for name, c := range map[string]struct {
		listedBeforeRestart int
		want                string
		tally               Tally
	}{
		"absence alone proves nothing":                   {0, `2{"ref":"r2","released":false} 3`, Tally{Performed: 1, Void: 1, Left: 3}},
		"attested calls are void, last and newest first": {4, `2{"ref":"r2","released":false} 4 3 1`, Tally{Performed: 1, Void: 3, Left: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			service := inDoubt(5)
			for _, want := range []Tally{c.tally, {Left: c.tally.Left}} {
				r := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(cabinetLog), VoidAbsent: inDoubt(c.listedBeforeRestart).doubts}
				tally, err := r.Run(t.Context(), service)
				if got := strings.Join(service.settled, " "); err != nil || got != c.want || tally != want {
					t.Fatalf("settled %s (%v, error %v), want %s (%v)", got, tally, err, c.want, want)
				}
			}
		})
	}
}

func TestAConfigurationThatLacksACellSettlesNothing(t *testing.T) {
	for configured, refused := range map[string]bool{"a": true, "a b": true, "a c": false, "a b c": false} {
		service := inDoubt(5)
		service.cells = []string{"a", "c"}
		r := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(cabinetLog), VoidAbsent: inDoubt(5).doubts, Configured: strings.Fields(configured)}
		if _, err := r.Run(t.Context(), service); (err != nil) != refused || (len(service.settled) == 0) != refused {
			t.Errorf("with the cells %s, it settled %v, with error %v", configured, service.settled, err)
		}
	}
}

func TestALogThatCannotBeTrustedSettlesNothing(t *testing.T) {
	for name, log := range map[string]string{
		"another system's":    `{"call":"a:1:h1:o1:billing:1","reply":{"ref":"r"}}` + "\n",
		"a torn line within":  `{"call":"a:1:h1:o1:cab` + "\n" + cabinetLog,
		"two lines run on":    `{"call":"x","void":true}{"call":"a:1:h1:o1:cabinet:1","reply":{}}` + "\n",
		"a line with no call": `{"op":"order"}` + "\n",
		"a lost reply":        `{"call":"a:1:h1:o1:cabinet:1"}` + "\n",
	} {
		service := inDoubt(2)
		_, err := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log), VoidAbsent: inDoubt(2).doubts}.Run(t.Context(), service)
		if err == nil || len(service.settled) > 0 {
			t.Errorf("%s: settled %v, with error %v", name, service.settled, err)
		}
	}
}

func TestOnlyAReplyThatIsCopiedFromTheLogSaysSo(t *testing.T) {
	service := inDoubt(3)
	counted := Finding{Call: callAt(3), Why: "counted", Performed: true, Details: map[string]int{"remaining": 0}}
	if _, err := Resolve(t.Context(), Pharmacy, service, counted); err != nil || service.logged != 0 {
		t.Fatalf("%d findings passed for lines of the log, with error %v", service.logged, err)
	}
	log := `{"call":"a:1:h1:o1:cabinet:1","reply":{"ref":"r","released":true,"remaining":3}}` + "\n"
	_, err := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log), VoidAbsent: inDoubt(2).doubts}.Run(t.Context(), service)
	if err != nil || len(service.settled) != 3 || service.logged != 1 {
		t.Errorf("settled %v, %d of them as logged, with error %v", service.settled, service.logged, err)
	}
}

func TestAPharmacistMayRepeatButNotContradictAFinding(t *testing.T) {
	service := inDoubt(1)
	counted := Finding{Call: callAt(1), Why: "counted", Performed: true, Details: map[string]int{"remaining": 0}}
	for range 2 {
		if _, err := Resolve(t.Context(), Pharmacy, service, counted); err != nil {
			t.Fatal(err)
		}
	}
	if want := `1{"ref":"manual:a:1:h1:o1:cabinet:1","released":true,"remaining":0}`; !slices.Equal(service.settled, []string{want}) {
		t.Errorf("settled %v, want %s", service.settled, want)
	}
	if _, err := Resolve(t.Context(), Pharmacy, service, Finding{Call: callAt(1), Why: "second thoughts"}); err == nil {
		t.Error("a performed call was taken back")
	}
	if _, err := Resolve(t.Context(), Pharmacy, service, Finding{Call: callAt(2), Why: "a slip"}); !errors.Is(err, onceclient.ErrNotInDoubt) {
		t.Errorf("a call that is not in doubt gave %v", err)
	}
	if _, err := Resolve(t.Context(), Pharmacy, inDoubt(1), Finding{Call: callAt(1), Why: "did not count", Performed: true}); err == nil {
		t.Error("the remaining stock was guessed")
	}
}

func FuzzFindInLog(f *testing.F) {
	f.Add(cabinetLog)
	f.Fuzz(func(t *testing.T, log string) {
		wanted := callsOf(inDoubt(3).doubts)
		r := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log), VoidAbsent: inDoubt(3).doubts}
		found, _ := r.readLog(wanted, r.countLanes(inDoubt(3).doubts).follow)
		for call, evidence := range found.wanted {
			madeUp := func(reply json.RawMessage) bool { return !strings.Contains(log, string(reply)) }
			if !wanted[call] || slices.ContainsFunc(evidence.Replies, madeUp) {
				t.Errorf("made up %s for %s", evidence.Replies, call)
			}
		}
	})
}

// movedAway is a fakeService whose hospital h2 has gone to a cell that is down.
type movedAway struct{ *fakeService }

func (movedAway) SubmitEvidence(context.Context, string, string, onceclient.Evidence) error {
	return context.DeadlineExceeded
}

func TestEvidenceThatIsNotTakenHoldsBackOnlyItsOwnHospitalsVoids(t *testing.T) {
	service := inDoubt(2)
	service.doubts[1].Call = "a:2:h2:o2:cabinet:1"
	log := `{"call":"a:1:h1:o1:cabinet:1","void":true}
{"call":"a:2:h2:o2:cabinet:1","void":true}
{"call":"a:3:h2:moved:cabinet:1","reply":{"ref":"r","released":false}}
`
	tally, err := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log), Cells: []string{"a"}}.Run(t.Context(), movedAway{service})
	if !errors.Is(err, context.DeadlineExceeded) || !slices.Equal(service.calls, []string{callAt(1)}) || tally != (Tally{Void: 1, Left: 1}) {
		t.Errorf("it settled %q (%v), with error %v", service.calls, tally, err)
	}
}

func TestALogVoidsOnlyItsOwnInstancesCalls(t *testing.T) {
	for instance, want := range map[string]string{"": "1", "east": "2", "west": "3"} {
		service := inDoubt(3)
		service.doubts[1].Instance, service.doubts[2].Instance = "east", "west"
		service.attempts = []onceclient.CallAttempt{{Call: callAt(9), Instance: "north", Stage: onceclient.Answered}}
		r := Reconciliation{App: Pharmacy, System: "cabinet", Instance: instance, Cells: []string{"a"}, VoidAbsent: inDoubt(3).doubts}
		r.Log = strings.NewReader(`{"call":"` + callAt(9) + `","reply":{"ref":"r"}}` + "\n")
		if _, err := r.Run(t.Context(), service); err == nil || !strings.Contains(err.Error(), "cabinet/north, so this is the wrong log") || service.settled != nil {
			t.Errorf("north's log for %q settled %v, and gave %v", instance, service.settled, err)
		}
		r.Log = strings.NewReader("")
		if _, err := r.Run(t.Context(), service); err != nil || strings.Join(service.settled, " ") != want {
			t.Errorf("the log of %q settled %v (%v), want %s", instance, service.settled, err, want)
		}
	}
}

// redelivering sends the call at position 4 again just as it is resolved.
type redelivering struct{ *fakeService }

func (s redelivering) Resolve(ctx context.Context, tenant, id string, r onceclient.Resolution) error {
	if r.Call != callAt(4) {
		return s.fakeService.Resolve(ctx, tenant, id, r)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubts[slices.IndexFunc(s.doubts, func(d onceclient.Doubt) bool { return d.Call == r.Call })].Redeliveries++
	return errors.New("it was sent again")
}

func TestACallThatIsRedeliveredAsItIsVoidedIsLeftInDoubt(t *testing.T) {
	r := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(cabinetLog), VoidAbsent: inDoubt(4).doubts}
	if tally, err := r.Run(t.Context(), redelivering{inDoubt(5)}); err != nil || tally != (Tally{Performed: 1, Void: 2, Left: 2}) {
		t.Errorf("it ended with %v (%v)", tally, err)
	}
}
