// Package pharmacy says what an order means. The rules themselves are dispense, below.
package pharmacy

import (
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/drugcode"
	"larchfield.example/unidose/pharmacy/settings"
)

// The states of an order. It is acknowledged in the first two.
const (
	Dispensed = "dispensed"
	Rejected  = once.Rejected
	Failed    = once.Failed
	Pending   = once.Pending
	InDoubt   = once.InDoubt
)

// App is the pharmacy, but for what package doors adds. A hospital is a tenant, and an
// order a task.
var App = &once.App[order]{
	Name:  "unidose",
	Words: once.Words{Tenant: "hospital", Task: "order", Subject: "patient", Submitter: "ordering", Resolver: "pharmacist", Amended: "extra_dose", Fact: "movement"},
	Calls: []once.AnyCall{formulary, cabinet, billing, register},
	Plan:  plan,
	Run:   dispense,
	Done:  Dispensed,
	Check: order.check,
	Same:  order.IsResentBy,
	Amend: chartExtraDose,
	Parse: parse,
	Show:  show,
	Event: eventOf,
	Phrases: map[error]string{
		once.ErrTooOld:     "ordered_at is too long ago for a new order",
		once.ErrTooNew:     "ordered_at is too far ahead",
		once.ErrNotDue:     "the dose is not due yet; send the order when it is",
		once.ErrExpired:    "the time for this dose has passed",
		once.ErrOverloaded: "the cell, or this hospital's or this bin's share of it, is full; send it again",
		once.ErrTooLate:    "it is too late to cancel: the dose was released, or an incident shows that it was; a cancellation still stops the later doses of a course with that id",
		once.ErrFailed:     "the order failed, and released nothing",

		once.ErrOtherTask:      "the order with that id has another patient or namespace, or another drug, or is another sender's, so nothing was cancelled",
		once.ErrCannotTell:     "its id is that of an order which a restore rebuilt, and which may have dispensed; this one is dated later, so it may be the next dose: read that record, and give a next dose an id of its own",
		once.ErrRenamed:        "it shares a number with an order that has another id and may have dispensed: read or cancel that one by its own id, and if it came through the other door, have fhir_order_id choose the same number as HL7's order_id",
		once.ErrNotOverridable: "only an order that was rejected for dose_limit, interaction or too_soon, and released nothing, can be overridden",
	},

	Subjects:    once.Subjects[order]{Histories: []once.AnyTable{chart}, As: order.forPatient},
	Receive:     receive,
	Dockets:     []once.AnyDocket{prescriptions},
	Overridable: []string{doseLimit, interaction, tooSoon},
	CheckResend: refuseNextDose,
	Match:       matchCancellation,
	Parents:     order.courses,
	Numbers:     order.numbers,
	Twins:       areTwins,
	Contradict:  areOfTwoOrders,
	Particulars: order.particulars,

	Deferred: "released, not yet billed",
	Recovery: recovery,
	Screen:   screen,
	Config:   settings.Config,
}

// Definition plugs App into the library.
var Definition = App.Definition()

// plan queues the order with its patient, with its prescription, and with its bin at the cabinet and at the
// register. Its other calls commute with everyone's.
func plan(p *once.Plan, o order) {
	if o.isMovement() {
		o.asMovement().plan(p)
		return
	}
	p.About(o.patient)
	p.ReadBy(o.naming)
	o.planDates(p)
	chart.Claim(p, o.patient, o.chartedDrug())
	if o.prescription != "" {
		prescriptions.Claim(p, o.prescription)
	}
	if o.prescription != "" || o.rebuilt {
		strays.Claim(p, o.straysKey())
	}
	bin := binLane(o.cabinet, o.drug)
	cabinet.InOrder(p, bin)
	register.InOrder(p, bin)
}

// binLane is the same for every spelling of a drug, since the cabinet has one bin for it.
func binLane(cabinet, drug string) string { return cabinet + "/" + drugcode.Canonical(drug) }

// dispense takes an order as far as it can go. It is run again, from the top, whenever
// something that it waited for has happened. The steps are those of the contract.
func dispense(t *once.Task, o order) error {
	if o.isMovement() {
		return o.asMovement().record(t)
	}

	// 1. Is the drug on the formulary?
	drug, err := formulary.Do(t, lookup{orderName: about(t), drug: o.drug})
	if err != nil {
		return err
	}
	// After a restore, the cabinet's log may show that the order passed the checks below. They
	// must not reject it now, though the chart is not quite what it was.
	loggedTotal, passed := o.loggedTotal(t)
	if !drug.Listed && !passed {
		return once.Reject("not_on_formulary")
	}
	billing.Expect(t, drug.PriceCents > 0)
	register.Expect(t, drug.Controlled)

	// If it names a prescription, does that allow it now?
	course, err := o.checkPrescription(t, passed)
	if err != nil {
		return err
	}

	// 2. Does it interact with a recent dose? Reading the chart waits for this patient's
	// earlier orders of those drugs. Orders for unrelated drugs run side by side.
	interacting, err := chart.RecentLike(t, o.patient, drug.Interacts, drug.aliases())
	if err != nil {
		return err
	}
	interacting = course.unaccepted(whatIsLeft(interacting))
	if len(interacting) > 0 && !passed && !t.WaivesUpTo(interaction, int64(len(interacting))) {
		return rejectBeside(t, interacting[len(interacting)-1])
	}

	// 3. Is it within the daily limit?
	recent, err := chart.RecentLess(t, o.patient, o.chartedDrug(), course.early())
	if err != nil {
		return err
	}
	dailyTotal := o.quantity
	for _, dose := range whatIsLeft(recent) {
		dailyTotal += dose.Value.quantity
	}
	if loggedTotal > 0 {
		dailyTotal = loggedTotal
	} else if !passed && dailyTotal > drug.MaxDaily && !t.WaivesUpTo(doseLimit, dailyTotal) {
		return rejectAbove(t, drug.MaxDaily, dailyTotal)
	}
	t.Note("daily_total", dailyTotal)

	// 4. Release the dose. From here on the order can wait, but never fail.
	bin, err := cabinet.Do(t, withdrawal{o.item(t), dailyTotal, o.prescription, o.by})
	if err != nil {
		return err
	}
	if !bin.Released {
		return once.Reject("out_of_stock")
	}
	if err := o.fileIfStray(t); err != nil {
		return err
	}
	chart.Add(t, o.patient, o.chartedDrug(), o.dose())
	course.count(t, &o)
	t.Commit()

	// 5. Bill it and register it, side by side.
	if drug.PriceCents > 0 {
		billing.Start(t, charge{about(t), o.patient, o.drug, drug.PriceCents * o.quantity, ""})
	}
	if drug.Controlled {
		register.Start(t, registration{item: o.item(t), remaining: bin.Remaining})
	}

	// 6. The order is dispensed once those have been answered.
	return nil
}
