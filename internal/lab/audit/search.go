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
		lasting := slices.DeleteFunc(slices.Clone(h.doses[patient]), func(o *order) bool { return o.isDose() != yes || len(o.movements) > 0 })
		if h.refutes(dosesModel, h.dosesOperations(lasting, byPatient[patient]), deadline) {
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

// An event is a read of a patient's doses, or the release of one. Doses are only
// ever added, so a read must follow the releases that it lists, and a release the
// reads that lack it.
type event struct {
	number  int
	follows []int
}

// dosesModel's state has one byte for each event, 1 once it has happened. It
// refuses a release that comes too early at once, and not at the read that lacks
// it, or the search would try each subset of the orders in flight in between.
var dosesModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		happened, e := state.(string), input.(*event)
		for _, earlier := range e.follows {
			if earlier >= len(happened) || happened[earlier] == 0 {
				return false, state
			}
		}
		next := make([]byte, max(len(happened), e.number+1))
		copy(next, happened)
		next[e.number] = 1
		return true, string(next)
	},
}

func (h *hospital) dosesOperations(doses []*order, reads []*answer) []porcupine.Operation {
	operations := make([]porcupine.Operation, 0, len(doses)+len(reads))
	for i, o := range doses {
		operations = append(operations, porcupine.Operation{Input: &event{number: i}, Call: min(o.sentUS, o.endedUS), Return: o.endedUS})
	}
	for _, read := range reads {
		listed := make(map[string]bool, len(read.record.Doses))
		for _, dose := range read.record.Doses {
			listed[dose.OrderID] = true
		}
		reading := &event{number: len(operations)}
		for i, o := range doses {
			if listed[o.id] {
				reading.follows = append(reading.follows, i)
			} else if h.recent(o, h.during(read)) == yes {
				postpone(&operations[i], reading, read.StartUS)
			}
		}
		operations = append(operations, porcupine.Operation{Input: reading, Call: read.StartUS, Return: read.EndUS})
	}
	return operations
}

// postpone puts a release after a read that lacks it. Starting it no earlier than
// that read rules out nothing more, and shortens a search that must fail.
func postpone(release *porcupine.Operation, reading *event, startUS int64) {
	e := release.Input.(*event)
	e.follows = append(e.follows, reading.number)
	release.Call = min(max(release.Call, startUS), release.Return)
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
