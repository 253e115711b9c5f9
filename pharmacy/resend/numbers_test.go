package resend_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
	"larchfield.example/unidose/pharmacy/resend"
	"larchfield.example/unidose/pharmacy/wardtest"
)

// A mention is what a message says of what it means. Its patient, drug and namespace may each be empty.
type mention struct{ id, patient, drug, namespace string }

// fits is the contract's rule.
func (m mention) fits(other mention) bool {
	agree := func(a, b string) bool { return a == "" || b == "" || a == b }
	return m.id == other.id && agree(m.patient, other.patient) && agree(m.drug, other.drug) && agree(m.namespace, other.namespace)
}

// A ward sends its messages as a door does. Each is dated a second after the last, unless it is tied.
type ward struct {
	*et.Cell
	t       *testing.T
	service pharmacy.Service
	grant   once.Grant
	seconds int
}

func newWard(t *testing.T) *ward {
	w := &ward{Cell: et.New(t), t: t}
	w.service, w.grant = wardtest.Serve(t, w.Cell)
	return w
}

func (w *ward) stamp(from time.Duration) string { return w.Now.Add(from).UTC().Format(time.RFC3339) }

func (w *ward) asOf() string {
	w.seconds++
	return w.stamp(time.Duration(w.seconds)*time.Second - time.Hour)
}

func (m mention) origin() pharmacy.Origin {
	return pharmacy.Origin{Door: "hl7", Namespace: m.namespace}
}

func (w *ward) terms(m mention, quantity int64, maxDoses pharmacy.Limit) pharmacy.Change {
	return pharmacy.Change{Hospital: et.Hospital, ID: m.id, Origin: m.origin(), Terms: &pharmacy.Terms{
		Patient: m.patient, Drug: m.drug, Quantity: quantity, Start: w.stamp(-time.Hour), End: w.stamp(time.Hour), AsOf: w.asOf(), MaxDoses: maxDoses,
	}}
}

func (w *ward) prescribe(c pharmacy.Change) error {
	_, err := resend.Prescribe(w.t.Context(), w.service, w.grant, c, 0)
	return err
}

func (m mention) withdrawal() pharmacy.Withdrawal {
	return pharmacy.Withdrawal{Hospital: et.Hospital, OrderID: m.id, Patients: strings.Fields(m.patient), Drugs: strings.Fields(m.drug), Origin: m.origin(), Why: "a test"}
}

// stop sends one that does not say whether it is a dose's.
func (w *ward) stop(withdrawal pharmacy.Withdrawal) (resend.Withdrawn, error) {
	return resend.Withdraw(w.t.Context(), w.service, w.grant, withdrawal, resend.StatusOf(withdrawal, w.asOf()), 0)
}

// place leaves the order to wait for the formulary.
func (w *ward) place(m mention, prescription string) error {
	order := w.Order(m.id, m.patient, m.drug)
	order.Origin, order.Prescription = m.origin(), prescription
	_, err := w.service.Place(w.t.Context(), w.grant, order, 0)
	return err
}

const plenty = `{"ref":"f","listed":true,"max_daily":1000,"interacts":[],"price_cents":0,"controlled":false}`

// finish returns the order's state and reason.
func (w *ward) finish(id string) string {
	for _, call := range [][2]string{{"formulary", plenty}, {"cabinet", et.Released}} {
		if w.Lookup(id).State == pharmacy.Pending {
			w.Reply(call[0], id, call[1])
		}
	}
	return strings.TrimSpace(w.Lookup(id).State + " " + w.Lookup(id).Reason)
}

func (w *ward) report(m pharmacy.Movement) *pharmacy.MovementRecord {
	w.t.Helper()
	m.Hospital, m.Cabinet, m.By, m.Quantity = et.Hospital, "c1", "nurse", max(1, m.Quantity)
	if m.At == "" {
		m.At = w.stamp(0)
	}
	record, err := w.service.Report(w.t.Context(), w.grant, m, 0)
	if err != nil {
		w.t.Fatal(err)
	}
	if record.Created {
		w.Reply("formulary", once.FactID(record.ID), plenty)
	}
	return record
}

func (w *ward) prescription(id string) *pharmacy.Prescription {
	p, err := pharmacytest.ShowPrescription(et.Hospital, id, w.ReadDocket(et.Hospital, pharmacytest.PrescriptionClaim(id)))
	if err != nil {
		w.t.Fatal(err)
	}
	return p
}

var numbers = []string{"1", "2", "3", "4", "5"}

// stored returns all that the cell has under the numbers.
func (w *ward) stored() (all []string) {
	for _, id := range numbers {
		reading := w.ReadDocket(et.Hospital, pharmacytest.PrescriptionClaim(id))
		all = append(all, fmt.Sprintf("%x %x %x %t", reading.Terms, reading.Tally, w.Record(et.Hospital, id), w.IsOvertaken(et.Hospital, id, math.MaxInt64)))
	}
	return all
}

// A play remembers only the messages that were accepted, and holds the cell to the contract by those.
type play struct {
	*ward
	random               *rand.Rand
	story                []string
	orders, prescribed   map[string]mention
	under                map[string]string
	withdrawals, removed []mention
	// barring may cancel an order. mustStop are the withdrawals that the cell has taken for an order's.
	barring, mustStop []mention
}

func (p *play) oneOf(choices ...string) string { return choices[p.random.IntN(len(choices))] }

// send makes one random message, and returns its refusal.
func (p *play) send() (err error) {
	m := mention{p.oneOf(numbers...), p.oneOf("ann", "bob"), p.oneOf("d0001", "d0001", "d0002"), p.oneOf("", "A", "A", "B")}
	kind := p.oneOf("terms", "terms", "one dose", "order", "order", "order", "finish", "finish", "stop", "hold", "cancel", "resume", "removal")
	if slices.Contains([]string{"stop", "hold", "cancel", "resume"}, kind) {
		m.patient, m.drug = p.oneOf(m.patient, m.patient, ""), p.oneOf(m.drug, "")
	}
	defer func() { p.story = append(p.story, fmt.Sprintf("%s %v: %v", kind, m, err)) }()
	switch kind {
	case "terms", "one dose":
		change := p.terms(m, 1, pharmacy.Limit(len(kind)/len("one dose")))
		if err = p.prescribe(change); err == nil && p.prescribed[m.id].namespace == "" {
			p.prescribed[m.id] = m
		}
		if err == nil && kind == "one dose" {
			p.barring = append(p.barring, m)
		}
	case "order":
		under := p.oneOf("", p.oneOf(numbers...))
		if _, exists := p.orders[m.id]; !exists {
			if err = p.place(m, under); err == nil {
				p.orders[m.id], p.under[m.id] = m, under
			}
		}
	case "finish":
		if _, exists := p.orders[m.id]; exists {
			p.finish(m.id)
		}
	case "removal":
		m.namespace = ""
		record := p.report(pharmacy.Movement{ID: fmt.Sprint("m", len(p.story)), Kind: pharmacy.Taken, Patient: m.patient, Drug: m.drug, Quantity: 2, OrderID: m.id, Prescription: m.id})
		if p.barring = append(p.barring, m); record.CountedUnder != "" {
			p.removed = append(p.removed, mention{record.CountedUnder, m.patient, m.drug, ""})
		}
	case "resume":
		change := resend.StatusOf(m.withdrawal(), p.asOf())
		change.Status.Status = pharmacy.Active
		err = p.prescribe(*change)
	default:
		err = p.withdraw(kind, m)
	}
	return err
}

func (p *play) withdraw(kind string, m mention) error {
	w := m.withdrawal()
	w.Holds = kind == "hold"
	status := resend.StatusOf(w, p.asOf())
	if kind == "cancel" {
		status = resend.StatusUnlessOrdered(w, "", p.random.IntN(2) == 0)
	}
	withdrawn, err := resend.Withdraw(p.t.Context(), p.service, p.grant, w, status, 0)
	if err != nil {
		return err
	}
	p.withdrawals, p.barring = append(p.withdrawals, m), append(p.barring, m)
	if withdrawn.Prescription != nil && withdrawn.Prescription.Status == pharmacy.Active {
		p.fail("the prescription is active")
	}
	if withdrawn.Prescription == nil && (!w.Holds || !withdrawn.Unknown) {
		p.mustStop = append(p.mustStop, m)
	}
	return nil
}

func (p *play) fail(what string) { p.t.Fatalf("%s, after:\n%s", what, strings.Join(p.story, "\n")) }

func anyFits(messages []mention, m mention) bool { return slices.ContainsFunc(messages, m.fits) }

func (p *play) check() {
	doses := map[string]int64{}
	for id, order := range p.orders {
		record, under := p.Lookup(id), p.under[id]
		mayBeHeld := slices.ContainsFunc(p.withdrawals, func(m mention) bool { return m.id == under })
		switch {
		case record.Reason == once.Cancelled && !anyFits(p.barring, order) && !mayBeHeld:
			p.fail("no message has cancelled the order " + id)
		case record.State == pharmacy.Dispensed && anyFits(p.mustStop, order):
			p.fail("the order " + id + " was cancelled, and has dispensed")
		case record.State == pharmacy.Dispensed:
			doses[under]++
		}
	}
	for id, terms := range p.prescribed {
		shown := p.prescription(id)
		for _, removal := range p.removed {
			if removal.fits(terms) {
				doses[id]++
			}
		}
		if terms.namespace = ""; shown.Status != pharmacy.Active && !anyFits(p.withdrawals, terms) {
			p.fail("no message has held the prescription " + id)
		}
		if shown.Doses != doses[id] || shown.Patient != terms.patient {
			p.fail(fmt.Sprintf("the prescription %s is %s's with %d doses, not %d", id, shown.Patient, shown.Doses, doses[id]))
		}
	}
}

func TestAmongFiveNumbersNoRefusalWritesAndNoMessageReachesAnotherPatient(t *testing.T) {
	t.Parallel()
	refusals := 0
	for seed := range uint64(150) {
		p := &play{
			ward: newWard(t), random: rand.New(rand.NewPCG(seed, 0)),
			orders: map[string]mention{}, prescribed: map[string]mention{}, under: map[string]string{},
		}
		for range 30 {
			before := p.stored()
			if p.send() != nil {
				if refusals++; !slices.Equal(before, p.stored()) {
					p.fail("the last was refused, and has changed something")
				}
			}
			p.check()
		}
	}
	if refusals < 100 {
		t.Errorf("only %d messages were refused", refusals)
	}
}

func (w *ward) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *ward) want(what string, got, want any) {
	w.t.Helper()
	if got != want {
		w.t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func isConflict(err error) bool {
	_, conflicts := errors.AsType[*once.ConflictError](err)
	return conflicts
}

func TestAStopWithNoPatientMeansWhatHasItsNamespace(t *testing.T) {
	w := newWard(t)
	w.must(w.prescribe(w.terms(mention{"1", "bob", "d0001", "CPOE"}, 1, 0)))
	w.must(w.place(mention{"1", "ann", "d0001", "CABINET"}, ""))
	_, err := w.stop(mention{id: "1"}.withdrawal())
	w.want("the refusal of a stop that fits both", isConflict(err), true)
	_, err = w.stop(mention{id: "1", patient: "bob", namespace: "ONCO"}.withdrawal())
	w.want("the refusal of a third namespace", isConflict(err), true)
	w.want("the refusal of its terms", isConflict(w.prescribe(w.terms(mention{"1", "bob", "d0001", "ONCO"}, 2, 0))), true)
	_, err = w.stop(mention{id: "1", namespace: "CABINET"}.withdrawal())
	w.must(err)
	w.want("Ann's order", w.finish("1"), "failed cancelled")
	w.want("Bob's prescription", w.prescription("1").Status, pharmacy.Active)
	_, err = w.stop(mention{id: "1", namespace: "CPOE"}.withdrawal())
	w.must(err)
	w.want("Bob's prescription", w.prescription("1").Status, pharmacy.Stopped)
}

func TestAStopThatComesFirstStopsOnlyThePrescriptionThatItFits(t *testing.T) {
	for stop, want := range map[mention]string{
		{"1", "ann", "", "CPOE"}: pharmacy.Stopped, {"1", "", "", ""}: pharmacy.Stopped, {"1", "anne", "d0001", ""}: pharmacy.Stopped,
		{"1", "bob", "", "CPOE"}: pharmacy.Active, {"1", "ann", "", "ONCO"}: pharmacy.Active, {"1", "ann", "d0002", ""}: pharmacy.Active,
	} {
		w := newWard(t)
		_, err := w.service.Link(t.Context(), w.grant, pharmacy.Link{Hospital: et.Hospital, Patient: "ann", SameAs: "anne", AsOf: w.asOf(), Why: "one person"}, 0)
		w.must(err)
		for _, m := range []mention{{"1", "carl", "", ""}, stop} {
			_, err = w.stop(m.withdrawal())
			w.must(err)
		}
		w.must(w.prescribe(w.terms(mention{"1", "ann", "d0001", "CPOE"}, 1, 0)))
		w.want(fmt.Sprint("the status after ", stop), w.prescription("1").Status, want)
	}
}

func TestAStopThatIsRefusedIsNotKept(t *testing.T) {
	w := newWard(t)
	withdrawal := mention{id: "1", patient: "ann"}.withdrawal()
	withdrawal.OnlyIfKnown = true
	_, err := w.stop(withdrawal)
	w.want("the refusal", errors.Is(err, once.ErrNotFound), true)
	w.must(w.prescribe(w.terms(mention{"1", "ann", "d0001", ""}, 1, 0)))
	w.want("the status", w.prescription("1").Status, pharmacy.Active)
}

func TestAResumptionThatIsRefusedChangesNoTerms(t *testing.T) {
	w, rx := newWard(t), mention{"1", "ann", "d0001", ""}
	w.must(w.prescribe(w.terms(rx, 1, 0)))
	hold := rx.withdrawal()
	hold.Holds = true
	held, err := w.stop(hold)
	w.must(err)
	change := w.terms(rx, 4, 0)
	change.Status = &pharmacy.Status{Status: pharmacy.Active, AsOf: held.Prescription.StatusAsOf, Why: "a test"}
	w.want("the refusal", w.prescribe(change), resend.ErrStillHeld)
	w.want("the quantity", w.prescription("1").Quantity, int64(1))
}

func TestTheCancellationOfAnOrderIsRefusedForAPrescriptionThatGoesOn(t *testing.T) {
	w, rx := newWard(t), mention{"1", "ann", "d0001", ""}
	cancel := func() error {
		_, err := w.service.Server.Cancel(t.Context(), w.grant, et.Hospital, "1", "a test", 0)
		return err
	}
	w.must(w.prescribe(w.terms(rx, 1, 0)))
	w.want("the refusal", isConflict(cancel()), true)
	w.must(w.place(mention{"1", "bob", "d0001", ""}, ""))
	w.must(cancel())
	w.want("Bob's order", w.finish("1"), "failed cancelled")
	w.want("Ann's prescription", w.prescription("1").Status, pharmacy.Active)

	rx.id = "2"
	w.must(w.prescribe(w.terms(rx, 1, 0)))
	_, err := w.stop(rx.withdrawal())
	w.must(err)
	_, err = w.service.Server.Cancel(t.Context(), w.grant, et.Hospital, "2", "a test", 0)
	w.must(err)
}

func TestAPrescriptionForOneDoseAndARemovalBarOnlyTheirOwnOrders(t *testing.T) {
	for patient, want := range map[string]string{"ann": "failed cancelled", "bob": "failed cancelled", "carl": "dispensed"} {
		w := newWard(t)
		w.must(w.prescribe(w.terms(mention{"1", "ann", "d0001", ""}, 1, 1)))
		w.report(pharmacy.Movement{ID: "m1", Kind: pharmacy.Taken, Patient: "bob", Drug: "d0001", OrderID: "1"})
		w.must(w.place(mention{"1", patient, "d0001", ""}, ""))
		w.want(patient+"'s order", w.finish("1"), want)
	}
}

func TestAStopThatComesFirstStopsItsPrescriptionThoughTheLinkComesLast(t *testing.T) {
	w := newWard(t)
	_, err := w.stop(mention{id: "1", patient: "anne"}.withdrawal())
	w.must(err)
	w.must(w.prescribe(w.terms(mention{"1", "ann", "d0001", ""}, 1, 0)))
	w.want("the status before the link", w.prescription("1").Status, pharmacy.Active)
	_, err = w.service.Link(t.Context(), w.grant, pharmacy.Link{Hospital: et.Hospital, Patient: "ann", SameAs: "anne", AsOf: w.asOf(), Why: "one person"}, 0)
	w.must(err)
	w.want("the status", w.prescription("1").Status, pharmacy.Stopped)
	for _, patient := range []string{"ann", "anne"} {
		w.must(w.place(mention{patient, patient, "d0001", ""}, "1"))
		w.want(patient+"'s dose", w.finish(patient), "rejected not_prescribed")
	}
}

func TestALaterSenderAddsItsPatientsNumbersAndTakesOverNoNamespace(t *testing.T) {
	w := newWard(t)
	w.must(w.prescribe(w.terms(mention{"1", "ann", "d0001", ""}, 1, 0)))
	change := w.terms(mention{"1", "ann", "d0001", "PHARM"}, 2, 0)
	change.Names = change.Names.WithPatient([]string{"alias"})
	w.must(w.prescribe(change))
	stop := mention{"1", "e9", "", "CPOE"}.withdrawal()
	stop.PatientAliases = []string{"alias"}
	_, err := w.stop(stop)
	w.must(err)
	w.want("the status", w.prescription("1").Status, pharmacy.Stopped)
}

func TestAStopThatComesFirstIsRefusedIfNoTermsMayShowWhoseItIs(t *testing.T) {
	w, stop := newWard(t), mention{id: "1", patient: "z9"}.withdrawal()
	stop.PatientAliases = []string{"alias"}
	_, err := w.stop(stop)
	w.want("the refusal", isConflict(err), true)
	_, err = resend.Withdraw(t.Context(), w.service, w.grant, stop, resend.StatusUnlessOrdered(stop, "", false), 0) // It may be an order's.
	w.must(err)
	w.must(w.prescribe(w.terms(mention{"1", "ann", "d0001", ""}, 1, 0)))
	w.want("the status", w.prescription("1").Status, pharmacy.Active)
}
