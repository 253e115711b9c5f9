//go:build interop

package interop

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

// slackTiming lets a test hold a stand-in still, or start many programs on a small
// machine, without any call being put in doubt.
func slackTiming(d *config.Deployment) {
	d.Tasks.Deadline.Duration, d.Timing.Silence.Duration, d.Timing.Call.Duration = patience, patience, patience
	d.Timing.Election.Duration = time.Second
}

func TestCurlAndFHIRKitClientResendAcrossALeaderKill(t *testing.T) {
	s := startCell(t, slackTiming)
	type sender func(config.Replica, history.Request) httpAnswer
	withKit := func(at config.Replica, order history.Request) httpAnswer {
		return s.fhirKit(t, at, "create", object{"resourceType": "MedicationRequest", "body": medicationRequest(order)})
	}
	senders := map[string]sender{
		"curl-json": func(at config.Replica, order history.Request) httpAnswer {
			return s.curl("PUT", orderURL(at, order), order)
		},
		"curl-fhir": func(at config.Replica, order history.Request) httpAnswer {
			return s.curl("POST", fhirBase(at)+"/MedicationRequest", medicationRequest(order), "If-None-Exist: "+ifNoneExist(order))
		},
		"kit":        withKit,
		"second-kit": withKit,
	}

	// With the cabinet held still, every order is in flight when the leader dies.
	must(t, s.Pause("standin-cabinet"))
	leader := s.leader(t)
	others := slices.DeleteFunc(slices.Clone(s.replicas()), func(r config.Replica) bool { return r.Name == leader.Name })
	var (
		orders   []history.Request
		mu       sync.Mutex
		attempts []history.Attempt
		clients  sync.WaitGroup
	)
	defer clients.Wait()
	for name, send := range senders {
		for i := range 3 {
			order := fhirOrder(fmt.Sprint(name, i))
			orders = append(orders, order)
			attemptAt := func(at config.Replica) httpAnswer {
				attempt := timed(order, func() httpAnswer { return send(at, order) })
				mu.Lock()
				defer mu.Unlock()
				attempts = append(attempts, attempt)
				return httpAnswer{attempt.HTTP, attempt.Body}
			}
			clients.Go(func() {
				if got := attemptAt(leader); !sendAgain(got.Status) {
					t.Errorf("%s ended before the kill: %v", order.OrderID, got)
				}
				for _, at := range others[i : i+2] { // The second is a resend of an acknowledged order.
					if got := insist(func() httpAnswer { return attemptAt(at) }); got.Status != http.StatusOK {
						t.Errorf("resending %s: %v", order.OrderID, got)
					}
				}
			})
		}
	}
	for _, order := range orders {
		for ctx := patient(t); s.curl("GET", orderURL(leader, order), nil).Status != http.StatusOK; {
			must(t, ctx.Err())
		}
	}
	must(t, s.Kill(leader.Name))
	must(t, s.Resume("standin-cabinet"))
	clients.Wait()
	s.auditDispensed(t, attempts)

	found := insist(func() httpAnswer {
		return s.fhirKit(t, others[0], "search", object{"resourceType": "MedicationDispense", "searchParams": object{"patient": "Patient/p-kit0"}})
	})
	read := insist(func() httpAnswer {
		return s.fhirKit(t, others[1], "read", object{"resourceType": "MedicationDispense", "id": "kit0"})
	})
	if entries := found.resource().Entry; len(entries) != 1 || entries[0].Resource.ID != "kit0" {
		t.Errorf("searching: %v", found)
	}
	if dispense := read.resource(); dispense.Status != "completed" || dispense.Quantity.Value != 2 {
		t.Errorf("reading: %v", read)
	}
}

func TestFiftyConcurrentConditionalFHIRCreatesDispenseOnce(t *testing.T) {
	s, order := startCell(t, slackTiming), fhirOrder("o1")
	attempts := make([][]history.Attempt, 50)
	var clients sync.WaitGroup
	for i := range attempts {
		url := fhirBase(s.replicas()[i%config.CellSize]) + "/MedicationRequest"
		clients.Go(func() {
			insist(func() httpAnswer {
				attempt := timed(order, func() httpAnswer {
					return s.curl("POST", url, medicationRequest(order), "If-None-Exist: "+ifNoneExist(order))
				})
				attempts[i] = append(attempts[i], attempt)
				return httpAnswer{Status: attempt.HTTP}
			})
		})
	}
	clients.Wait()

	all, statuses := slices.Concat(attempts...), map[int]int{}
	for _, attempt := range all {
		statuses[attempt.HTTP]++
	}
	// The one 201 can be missing only if an attempt was left without a final answer.
	if created := statuses[201]; created+statuses[200] != 50 || created > 1 || created == 0 && len(all) == 50 {
		t.Errorf("got %v, want one 201 and 200 for the rest", statuses)
	}
	if released, err := history.Read[history.Action](s.cabinetLog(t)); err != nil || len(released) != 1 {
		t.Errorf("the cabinet acted %d times: %v", len(released), err)
	}
	s.auditDispensed(t, all)
}

func (s *cell) cabinetLog(t *testing.T) string {
	cabinet, err := s.deployment.System("cabinet")
	must(t, err)
	return cabinet.ActionLog()
}
