package audit

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchReads has Porcupine look for a linearization of the reads of each
// patient and each order. Unlike the replay it puts no trust in positions, and
// it holds reads to one story about an order that has none.
func (h *hospital) searchReads(deadline time.Time) {
	byPatient := map[string][]*answer{}
	for _, read := range h.reads {
		byPatient[read.Request.Patient] = append(byPatient[read.Request.Patient], read)
	}
	for _, patient := range slices.Sorted(maps.Keys(byPatient)) {
		if h.refutes(dosesModel, h.dosesOperations(h.doses[patient], byPatient[patient]), deadline) {
			h.found.add(Serial, "not_linearizable", "no order of events explains the reads of "+h.name+"/"+patient, h.doses[patient]...)
		}
	}
	for _, o := range h.orders {
		wasRead := slices.ContainsFunc(o.answers, func(a *answer) bool { return a.Op == opGet })
		if wasRead && h.refutes(stageModel, h.stageOperations(o), deadline) {
			h.found.add(Serial, "not_linearizable", "no order of events explains the reads of this order", o)
		}
	}
}

// refutes reports whether a search ended in time and found no linearization.
func (h *hospital) refutes(model porcupine.Model, operations []porcupine.Operation, deadline time.Time) bool {
	result := porcupine.Unknown
	if left := time.Until(deadline); left > 0 {
		result = porcupine.CheckOperationsTimeout(model, operations, left)
	}
	if result == porcupine.Unknown {
		h.unsearched++
	} else {
		h.searched++
	}
	return result == porcupine.Illegal
}

// dosesModel counts a patient's doses. Doses are only ever added, so the state
// is a string with one byte for each, 1 once it is released. An input is the
// index of a dose to release, or what a read says of each dose.
var dosesModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		released := state.(string)
		if dose, ok := input.(int); ok {
			next := make([]byte, max(len(released), dose+1))
			copy(next, released)
			next[dose] = 1
			return true, string(next)
		}
		for dose, seen := range input.([]certainty) {
			if seen != maybe && (seen == yes) != (dose < len(released) && released[dose] == 1) {
				return false, state
			}
		}
		return true, state
	},
}

func (h *hospital) dosesOperations(doses []*order, reads []*answer) []porcupine.Operation {
	operations := make([]porcupine.Operation, 0, len(doses)+len(reads))
	for _, read := range reads {
		listed := make(map[string]bool, len(read.record.Doses))
		for _, dose := range read.record.Doses {
			listed[dose.OrderID] = true
		}
		seen := make([]certainty, len(doses))
		for i, o := range doses {
			if listed[o.id] {
				seen[i] = yes
			} else if h.recent(o, read) != yes {
				seen[i] = maybe
			}
		}
		operations = append(operations, porcupine.Operation{Input: seen, Call: read.StartUS, Return: read.EndUS})
	}
	asked := len(operations)
	for i, o := range doses {
		operations = append(operations, releaseOperation(i, o, operations[:asked]))
	}
	return operations
}

// releaseOperation starts a release no earlier than the last read that lacks
// it. Every linearization puts it after that read anyway, and without the hint
// the search tries each subset of the orders that an outage kept waiting.
func releaseOperation(dose int, o *order, reads []porcupine.Operation) porcupine.Operation {
	callUS := o.sentUS
	for _, read := range reads {
		if read.Input.([]certainty)[dose] == no {
			callUS = max(callUS, read.Call)
		}
	}
	return porcupine.Operation{Input: dose, Call: min(callUS, o.endedUS), Return: o.endedUS}
}

// stage is how far an order has come.
type stage int

const (
	unsent stage = iota
	absent
	unfinished
	finished
)

// stageModel lets an order move forward by itself once it has been sent. An
// input is the stage that an answer showed, or unsent for the act of sending.
var stageModel = porcupine.Model{
	Init: func() any { return unsent },
	Step: func(state, input, _ any) (bool, any) {
		was, seen := state.(stage), input.(stage)
		switch seen {
		case unsent:
			return true, absent
		case absent:
			return was <= absent, was
		}
		return was != unsent && was <= seen, seen
	},
}

func (h *hospital) stageOperations(o *order) []porcupine.Operation {
	operations := []porcupine.Operation{{Input: unsent, Call: o.sentUS, Return: o.sentUS}}
	for _, a := range o.answers {
		seen := absent
		switch {
		case a.record != nil && a.record.final():
			seen = finished
		case a.record != nil:
			seen = unfinished
		case !a.notFound() || h.mayHaveExpired(o, a.EndUS):
			continue
		}
		operations = append(operations, porcupine.Operation{Input: seen, Call: a.StartUS, Return: a.EndUS})
	}
	return operations
}
