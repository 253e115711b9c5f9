//go:build interop

package interop

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

func TestAPharmacistResolvesDoubtsInChromium(t *testing.T) {
	t.Parallel()
	var cabinet *config.System
	var token string
	s := startCell(t, func(d *config.Deployment) {
		var err error
		cabinet, err = d.System("cabinet")
		must(t, err)
		cabinet.Settle, cabinet.Standin.LostReplyShare = false, 1
		d.Tasks.Deadline.Duration = 2 * patience
		token, err = access.Issue(d.App, d.Dir, "asha", []string{"h017"}, []access.Role{access.Resolving, access.Reading})
		must(t, err)
	})

	// The cabinet releases one dose and loses the reply. It then freezes with
	// another call unread, and is restarted in good health.
	s.placeUntil(t, "o-released", "p-ada", "c-ward7", client.InDoubt)
	must(t, s.Pause(cabinet.Standin.Name))
	s.placeUntil(t, "o-unheard", "p-ben", "c-ward9", client.InDoubt)
	must(t, s.Kill(cabinet.Standin.Name))
	cabinet.Standin.LostReplyShare = 0
	must(t, s.deployment.Save())
	must(t, s.Start(cabinet.Standin.Name))
	s.placeUntil(t, "o-behind", "p-cy", "c-ward7", client.Pending)

	s.browse(t, scene{file: "console.cjs", name: "resolve"}, token)

	released := s.awaitState(t, "o-released", client.Dispensed)
	if len(released.Resolutions) != 1 || released.Resolutions[0].By != "asha" || !strings.Contains(string(released.Replies["cabinet"]), `"ref":"manual:`) {
		t.Errorf("the record does not show asha's one resolution: %+v", released)
	}
	s.awaitState(t, "o-unheard", client.Dispensed)
	s.awaitState(t, "o-behind", client.Dispensed)
	releases, err := history.Read[history.Action](cabinet.ActionLog())
	must(t, err)
	if len(releases) != 3 {
		t.Errorf("the cabinet acted %d times for 3 orders: %+v", len(releases), releases)
	}
}

func TestAPharmacistClosesAnIncidentInChromium(t *testing.T) {
	t.Parallel()
	var cabinet *config.System
	var token string
	s := startCell(t, func(d *config.Deployment) {
		var err error
		cabinet, err = d.System("cabinet")
		must(t, err)
		cabinet.Settle = false
		token, err = access.Issue(d.App, d.Dir, "asha", []string{"h017"}, []access.Role{access.Resolving, access.Reading})
		must(t, err)
	})
	asha, err := operator.Connect(s.deployment, token, 1)
	must(t, err)
	defer asha.Close()

	must(t, s.Pause(cabinet.Standin.Name))
	s.placeUntil(t, "o-late", "p-ada", "c-ward7", client.InDoubt)
	_, err = operator.Resolve(patient(t), s.deployment.App, asha, operator.Finding{Call: "a:1:h017:o-late:cabinet:1", Performed: true, Details: map[string]int{"out-of-stock": 1}, Why: "the bin looked empty"})
	must(t, err)
	must(t, s.Resume(cabinet.Standin.Name))

	s.browse(t, scene{file: "console.cjs", name: "incident"}, token)

	incidents, err := asha.Incidents(patient(t), true)
	if err != nil || len(incidents) != 1 || incidents[0].Closed == nil || incidents[0].Closed.By != "asha" {
		t.Errorf("the incidents are %+v, with error %v", incidents, err)
	}
}

func TestAPharmacistIsToldWhatAWrongVoidDoesInChromium(t *testing.T) {
	t.Parallel()
	var token string
	s := startCell(t, func(d *config.Deployment) {
		cabinet, err := d.System("cabinet")
		must(t, err)
		cabinet.Settle, cabinet.Standin.LostReplyShare = false, 1
		d.Tasks.Deadline.Duration = 15 * time.Second
		token, err = access.Issue(d.App, d.Dir, "asha", []string{"h017"}, []access.Role{access.Resolving, access.Reading})
		must(t, err)
	})
	s.placeUntil(t, "o-late", "p-ada", "c-ward7", client.InDoubt)
	s.browse(t, scene{file: "console.cjs", name: "tooLate"}, token)
}

func TestTheConsoleSaysWhenItsReplicaIsCutOffInChromium(t *testing.T) {
	t.Parallel()
	s := startCell(t)
	for _, member := range s.replicas()[2:] {
		must(t, s.Kill(member.Name))
	}
	s.browse(t, scene{file: "console.cjs", name: "cutOff"}, s.token)
}

// placeUntil orders a controlled drug, and returns once the order is in that state.
func (s *cell) placeUntil(t *testing.T, id, patient, cabinet string, state client.State) {
	t.Helper()
	go s.client.Place(t.Context(), client.Order{
		Hospital: "h017", OrderID: id, Patient: patient, Cabinet: cabinet, Drug: "d0003", Quantity: 2, OrderedAt: time.Now(),
	})
	s.awaitState(t, id, state)
}

func (s *cell) awaitState(t *testing.T, id string, state client.State) client.Record {
	t.Helper()
	for ctx := patient(t); ; time.Sleep(50 * time.Millisecond) {
		record, err := s.client.Get(ctx, "h017", id)
		if record.State == state {
			return record
		}
		if ctx.Err() != nil || record.State.Final() {
			t.Fatalf("%s never became %s: %+v, %v", id, state, record, err)
		}
	}
}
