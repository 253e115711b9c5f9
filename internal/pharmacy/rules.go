// Package pharmacy says what an order means. The rules themselves are Run, below.
package pharmacy

import (
	"slices"

	"unidose/internal/engine"
)

// The states in which an order is acknowledged.
const (
	Dispensed = "dispensed"
	Rejected  = "rejected"
)

// Run takes an order as far as it can go. The engine calls it again, from the
// top, whenever something that it waited for has happened. A call that was
// already made is not made again: it gives the reply that was agreed.
func (o *order) Run(task *engine.Task) engine.Outcome {
	// 1. Is the drug on the formulary?
	drug, answered := o.askFormulary(task)
	if !answered {
		return engine.Waiting
	}
	if !drug.listed {
		return rejected("not_on_formulary")
	}
	task.Need(billing, drug.priceCents > 0)
	task.Need(register, drug.controlled)

	if task.Memo == 0 { // The daily total, once it has been found safe.
		// This patient's earlier orders count too, so hear how they end. Those for
		// unrelated drugs can't matter, and run side by side with this one.
		if task.Behind(o.Drug) || task.Behind(drug.interacts...) {
			return engine.Waiting
		}
		dailyTotal := o.Quantity
		for dose := range recentDoses(task.Store(), o.Patient, task.Position, task.AdmittedMs) {
			// 2. Does it interact with a recent dose?
			if slices.Contains(drug.interacts, dose.drug) {
				return rejected("interaction")
			}
			if dose.drug == o.Drug {
				dailyTotal += dose.quantity
			}
		}
		// 3. Is it within the daily limit?
		if dailyTotal > drug.maxDaily {
			return rejected("dose_limit")
		}
		task.Memo = dailyTotal
	}

	// 4. Release the dose. From here on the order can wait, but never fail.
	bin, answered := o.askCabinet(task, task.Memo)
	if !answered {
		return engine.Waiting
	}
	if !bin.released {
		return rejected("out_of_stock")
	}
	if task.HoldsSubject {
		o.chartDose(task.Store(), &task.Task, task.Position)
		task.LeaveSubject()
	}

	// 5. Bill it and register it, side by side.
	billed := drug.priceCents <= 0 || o.tellBilling(task, drug.priceCents*o.Quantity)
	registered := !drug.controlled || o.tellRegister(task, bin.remaining)
	if !billed || !registered {
		return engine.Waiting
	}

	// 6.
	return engine.Outcome{Result: Dispensed}
}

// Plan queues the order with its patient, and with its bin at the cabinet and
// at the register. Its other calls commute with everyone's.
func (o *order) Plan() engine.Plan {
	return engine.Plan{
		DatedNS:  o.datedNS(),
		Validity: engine.Validity{NotBeforeNS: o.NotBeforeNs, NotAfterNS: o.NotAfterNs},
		Subject:  o.Patient,
		Tag:      o.Drug,
		Place:    o.Cabinet + "/" + o.Drug,
	}
}

func rejected(reason string) engine.Outcome {
	return engine.Outcome{Result: Rejected, Reason: reason}
}
