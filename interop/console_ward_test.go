//go:build interop

package interop

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

// startWard returns a cell whose hospitals h017 and h018 each have a cabinet of their own, and the
// tokens of two pharmacists at h017. Only asha may also read.
func startWard(t *testing.T, deadline time.Duration) (s *cell, asha, bo string) {
	d := deploy(t, pharmacy.Definition,
		layout.StandinInstance{System: "cabinet", Name: "boston", Tenants: []string{"h017"}},
		layout.StandinInstance{System: "cabinet", Name: "denver", Tenants: []string{"h018"}})
	d.Tasks.Deadline.Duration = deadline
	must(t, d.Save())
	asha, err := access.Issue(d.App, d.Dir, "asha", []string{"h017"}, []access.Role{access.Resolving, access.Reading})
	must(t, err)
	bo, err = access.Issue(d.App, d.Dir, "bo", []string{"h017"}, []access.Role{access.Resolving})
	must(t, err)
	return startDeployed(t, d), asha, bo
}

func wardOrder(id, patient, drug string, quantity int) client.Order {
	return client.Order{Hospital: "h017", OrderID: id, Patient: patient, Cabinet: "c-ward7", Drug: drug, Quantity: quantity, OrderedAt: time.Now()}
}

func (s *cell) place(t *testing.T, order client.Order) error {
	_, err := s.client.Place(patient(t), order)
	return err
}

func (s *cell) wantInBoston(t *testing.T, want int) {
	t.Helper()
	boston, err := s.deployment.System("cabinet/boston")
	must(t, err)
	lines, err := history.Read[history.Action](boston.ActionLog())
	must(t, err)
	for _, line := range lines {
		if !line.Void && !line.Ignored {
			want--
		}
	}
	if want != 0 {
		t.Errorf("the cabinet released %d more doses than it should have: %+v", -want, lines)
	}
}

func TestAPharmacistFindsOrdersAndOverridesOneInChromium(t *testing.T) {
	t.Parallel()
	s, asha, bo := startWard(t, patience)
	const overAPage = 52
	var placing errgroup.Group
	for i := range overAPage {
		placing.Go(func() error {
			return s.place(t, wardOrder(fmt.Sprintf("%064d", i), "p-many", fmt.Sprintf("d%04d", 20*i), 1))
		})
	}
	must(t, placing.Wait())
	must(t, s.place(t, wardOrder("o-101", "p-ada", "d0010", 1)))
	must(t, s.place(t, wardOrder("o-102", "p-ada", "d0011", 1)))
	must(t, s.place(t, wardOrder("o-103", "p-ada", "d0005", 5)))
	must(t, s.place(t, wardOrder("o-104", "p-ben", "d0099", 1)))
	must(t, s.place(t, wardOrder("o-105", "p-ada", "d0011", 9)))
	// These are refused by another replica than the browser's.
	for _, hospital := range []string{"h017", "h018"} {
		stale := wardOrder("o-stale", "p-ada", "d0005", 1)
		stale.Hospital, stale.OrderedAt = hospital, time.Now().AddDate(0, 0, -2)
		if s.client.DoAt(patient(t), s.replicas()[3].URL(), http.MethodPut, "/v1/hospitals/"+hospital+"/orders/o-stale", stale, nil) == nil {
			t.Fatal("a stale order was taken")
		}
	}

	s.browse(t, scene{file: "ward.cjs", name: "ward"}, asha, bo)
	s.wantInBoston(t, overAPage+3)
}

func TestAPharmacistConsentsToTheTotalThatAnOverrideMakesInChromium(t *testing.T) {
	t.Parallel()
	s, _, bo := startWard(t, patience)
	must(t, s.place(t, wardOrder("o-five", "p-ada", "d0035", 5)))
	must(t, s.place(t, wardOrder("o-three", "p-ada", "d0035", 3)))
	must(t, s.place(t, wardOrder("o-shared", "p-ben", "d0035", 5)))
	s.browse(t, scene{"ward.cjs", "consent", map[string]func(){
		"release another dose": func() { must(t, s.place(t, wardOrder("o-one", "p-ada", "d0035", 1))) },
		"let a colleague override it": func() {
			_, err := s.client.Override(patient(t), "h017", "o-shared", "a loading dose")
			must(t, err)
		},
	}}, bo)
	s.wantInBoston(t, 4)
}

func TestAPharmacistWhoLeavesAnOverrideSendsNothingInChromium(t *testing.T) {
	t.Parallel()
	s, _, bo := startWard(t, patience)
	must(t, s.place(t, wardOrder("o-five", "p-ada", "d0035", 5)))
	s.browse(t, scene{"ward.cjs", "retreat", map[string]func(){
		"freeze a1": func() { must(t, s.Pause("a1")) },
		"thaw a1":   func() { must(t, s.Resume("a1")) },
	}}, bo)
	s.wantInBoston(t, 1)
}

func TestPharmacistsCancelInTimeAndTooLateInChromium(t *testing.T) {
	t.Parallel()
	s, asha, bo := startWard(t, 2*patience)
	s.browse(t, scene{"ward.cjs", "cancellation", map[string]func(){
		"hang the cabinets": func() {
			foreign := wardOrder("o-first", "p-dee", "d0003", 1)
			must(t, s.place(t, foreign)) // A shim that has yet to connect would send no call.
			foreign.Hospital = "h018"
			must(t, s.place(t, foreign))
			must(t, s.Pause("standin-cabinet"))
			foreign.OrderID = "o-foreign"
			go s.client.Place(t.Context(), foreign)
			go s.client.Place(t.Context(), wardOrder("o-late", "p-ben", "d0004", 1))
			s.placeUntil(t, "o-void", "p-ada", "c-ward7", client.InDoubt)
			s.placeUntil(t, "o-behind", "p-cy", "c-ward7", client.Pending)
			s.awaitState(t, "o-late", client.InDoubt)
		},
		"restart the cabinets": func() {
			must(t, s.Kill("standin-cabinet"))
			must(t, s.Start("standin-cabinet"))
			s.awaitState(t, "o-late", client.Dispensed)
		},
	}}, asha, bo)
	s.wantInBoston(t, 2)
}

func TestAnOverrideOfTooSoonShowsWhatHasLeftMeanwhileInChromium(t *testing.T) {
	t.Parallel()
	s, asha, _ := startWard(t, 2*patience)
	earlier := time.Now().Add(-time.Minute)
	_, err := s.client.Prescribe(patient(t), "h017", "rx-1", client.Terms{
		Patient: "p-ada", Drug: "d0004", Quantity: 2, Start: earlier, End: earlier.AddDate(0, 0, 1), AsOf: earlier, EveryS: 21600,
	})
	must(t, err)
	for _, id := range []string{"o-first", "o-soon", "o-other"} {
		order := wardOrder(id, "p-ada", "d0004", 2)
		order.Prescription = "rx-1"
		must(t, s.place(t, order))
	}
	set := func(status client.PrescriptionStatus) func() {
		return func() {
			_, err := s.client.SetStatus(patient(t), "h017", "rx-1", status, time.Now(), "a low count")
			must(t, err)
		}
	}
	s.browse(t, scene{"ward.cjs", "soon", map[string]func(){
		"override the other": func() {
			must(t, s.client.DoAt(patient(t), s.leader(t).URL(), http.MethodPut, "/v1/hospitals/h017/orders/o-other/override", object{"why": "vomited"}, nil))
		},
		"hold it":   set(client.Held),
		"resume it": set(client.Active),
	}}, asha)
	s.wantInBoston(t, 3)
}

func TestAPharmacistHoldsResumesAndStopsAPrescriptionInChromium(t *testing.T) {
	t.Parallel()
	s, asha, bo := startWard(t, 2*patience)
	earlier := time.Now().Add(-time.Minute)
	for id, drug := range map[string]string{"rx-1": "d0004", "rx-2": "d0005"} {
		_, err := s.client.Prescribe(patient(t), "h017", id, client.Terms{
			Patient: "p-ada", Drug: drug, Quantity: 1, Start: earlier, End: earlier.AddDate(0, 0, 1), AsOf: earlier, EveryS: 21600, EarlyS: 5400, MaxDoses: 4,
		})
		must(t, err)
	}
	dose := func(id, prescription, drug string) client.Order {
		order := wardOrder(id, "p-ada", drug, 1)
		order.Prescription, order.By = prescription, "N. Okafor"
		return order
	}
	must(t, s.place(t, dose("o-first", "rx-1", "d0004")))
	s.browse(t, scene{"ward.cjs", "prescription", map[string]func(){
		"ask for a dose in vain": func() { must(t, s.place(t, dose("o-held", "rx-1", "d0004"))) },
		"hold it again": func() {
			_, err := s.client.SetStatus(patient(t), "h017", "rx-1", client.Held, time.Now(), "a low count")
			must(t, err)
		},
		"take a dose too soon": func() { must(t, s.place(t, dose("o-soon", "rx-1", "d0004"))) },
		"hang a dose of another": func() {
			must(t, s.Pause("standin-cabinet"))
			go s.client.Place(t.Context(), dose("o-hung", "rx-2", "d0005"))
			s.awaitState(t, "o-hung", client.InDoubt)
		},
		"let the cabinet answer": func() { must(t, s.Resume("standin-cabinet")) },
	}}, asha, bo)
	record, err := s.client.Get(patient(t), "h017", "o-hung")
	must(t, err)
	if record.Reason == "cancelled" { // The cabinet was asked to settle the call before it had performed it.
		s.wantInBoston(t, 2)
	} else {
		s.wantInBoston(t, 3)
	}
}

func TestAPharmacistLinksPatientsAndReadsTheLedgerInChromium(t *testing.T) {
	t.Parallel()
	s, asha, _ := startWard(t, 2*patience)
	must(t, s.place(t, wardOrder("o-first", "p-ada", "d0003", 2)))
	for id, witness := range map[string]string{"seen": "M. Reyes", "unseen": ""} {
		_, err := s.client.Report(patient(t), "h017", id, client.Movement{
			Kind: client.Wasted, Patient: "p-ada", Cabinet: wardOrder("", "", "", 0).Cabinet, Drug: "d0003", Quantity: 1, At: time.Now(), By: "N. Okafor", Witness: witness, OrderID: "o-first",
		})
		must(t, err)
	}
	must(t, s.client.Discharge(patient(t), "h017", "p-new", "v-17", time.Now().Add(-time.Hour)))
	must(t, s.client.Discharge(patient(t), "h017", "p-gone", "v1", time.Now()))
	s.browse(t, scene{"ward.cjs", "patients", nil}, asha)
}

func TestAPharmacistFollowsAnOutageToAnotherReplicaInChromium(t *testing.T) {
	t.Parallel()
	s, asha, _ := startWard(t, 10*time.Second)
	s.browse(t, scene{"ward.cjs", "outage", map[string]func(){
		"lose the cabinets and a5": func() {
			must(t, s.Kill("standin-cabinet"))
			must(t, s.Kill("a5"))
			must(t, s.place(t, wardOrder("o-200", "p-ben", "d0005", 5)))
			s.placeUntil(t, "o-201", "p-ada", "c-ward7", client.Failed)
		},
		"lose a1": func() { must(t, s.Kill("a1")) },
	}}, asha)
	s.wantInBoston(t, 0)
}
