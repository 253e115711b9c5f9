package audit

import (
	"fmt"
	"math"
	"strings"

	"larchfield.example/unidose/internal/lab/history"
)

// never is the time of something that was not seen to happen.
const never = math.MaxInt64

// hospital is one hospital's share of the evidence, and what was found in it.
type hospital struct {
	*Evidence
	name    string
	answers []*answer
	logs    [systems][]*action

	orders []*order
	byID   map[string]*order
	reads  []*answer           // the doses reads that were answered
	doses  map[string][]*order // by patient, the orders that released a dose, and the removals that may be one
	serial []*order            // the orders with a position, in serial order
	byCell map[string][]*order // the same, for each cell
	moved  bool                // the records count its moves

	prescriptions  map[string]*prescription
	links          map[string][]*link // by either end
	discharges     []discharge
	removalsNaming map[string][]*answer // by the order's id
	pages          []*answer            // of events

	found                findings
	searched, unsearched int
}

// order is all that is known under one order id.
type order struct {
	hospital, id string
	answers      []*answer
	actions      [systems]*action // the first that each system performed
	placed       bool             // some attempt tried to place it
	// first is the order that it overrides, and override its own. Either may be nil.
	first, override *order
	// movements are those that name its dose.
	movements []*order

	// fields is the order that was admitted, or may have been.
	fields history.Request
	// admitted holds its admitted_at, and nothing else if there is a record.
	admitted period
	// record is the first final one seen, else the newest that has a position, else the newest, else nil.
	record *record
	// agreed is each reply as the cell knows it, else as the log has it.
	agreed [systems]*reply
	// rank is the index in hospital.serial, if the order is ranked.
	rank int
	// binLine is the index of the order's line in the hospital's cabinet log.
	binLine int

	sentUS   int64 // start of the first attempt that may have admitted it
	seenUS   int64 // end of the first answer with a record
	placedUS int64 // end of the first answer with a position
	endedUS  int64 // end of the first answer with a final record
	// rivals has the quantity of each sending that may be the one admitted, if it is a movement with no record.
	rivals []int
}

func (o *order) state() string {
	if o.record == nil {
		return ""
	}
	return o.record.State
}

func (o *order) acknowledged() bool { return o.record != nil && o.record.acknowledged() }

// ranked reports whether the order's position is known.
func (o *order) ranked() bool { return o.placedUS != never }

func (o *order) released() bool { return o.agreed[cabinet] != nil && o.agreed[cabinet].Released }

func splitByHospital(evidence *Evidence, answers []answer, logs [systems][]*action) []*hospital {
	var hospitals []*hospital
	byName := map[string]*hospital{}
	named := func(name string) *hospital {
		h := byName[name]
		if h == nil {
			h = &hospital{Evidence: evidence, name: name}
			byName[name] = h
			hospitals = append(hospitals, h)
		}
		return h
	}
	for i := range answers {
		h := named(answers[i].Request.Hospital)
		h.answers = append(h.answers, &answers[i])
	}
	for s, log := range logs {
		for _, a := range log {
			h := named(a.request.Hospital)
			h.logs[s] = append(h.logs[s], a)
		}
	}
	return hospitals
}

func (h *hospital) check() {
	h.byID = make(map[string]*order, len(h.answers))
	h.doses, h.prescriptions = map[string][]*order{}, map[string]*prescription{}
	h.links, h.removalsNaming = map[string][]*link{}, map[string][]*answer{}
	h.fileAnswers()
	h.fileActions()
	for _, o := range h.orders {
		if o.first != nil {
			o.repeatFirst()
		}
		o.summarize()
		h.dateAdmission(o)
		h.checkRecords(o)
	}
	for _, o := range h.orders {
		if o.isDose() != no {
			h.doses[o.fields.Patient] = append(h.doses[o.fields.Patient], o)
		}
		h.fileUnder(o)
	}
	for _, o := range h.orders {
		if o.isMovement() {
			h.fileMovement(o)
		}
	}
	for _, p := range h.prescriptions {
		h.findLives(p)
	}
	h.arrange()
	for _, o := range h.orders {
		if o.isMovement() {
			h.checkMovementsCalls(o)
			h.checkEffect(o)
			h.checkCourse(o)
			continue
		}
		h.checkCalls(o)
		h.checkDischarges(o)
		h.checkSuperseded(o)
		h.checkCancellations(o)
		h.replay(o)
		if o.first != nil {
			h.checkOverride(o)
		}
	}
	h.replayBins()
	h.checkPrescriptions()
	h.checkEvents()
	for _, read := range h.reads {
		h.checkDoses(read)
	}
}

func (h *hospital) order(id string) *order {
	o := h.byID[id]
	if o == nil {
		o = &order{hospital: h.name, id: id, sentUS: never, seenUS: never, placedUS: never, endedUS: never}
		h.byID[id] = o
		h.linkToFirst(o)
		h.orders = append(h.orders, o)
	}
	return o
}

func (h *hospital) fileAnswers() {
	for _, a := range h.answers {
		if a.Op == opPrescription {
			h.filePrescription(a)
			continue
		}
		if isOfPatient(a.Op) {
			h.filePatient(a)
			continue
		}
		if a.Request.Kind == taken && a.Request.Of != "" && !a.refused() {
			named, _, _ := strings.Cut(a.Request.Of, overrideSuffix)
			h.removalsNaming[named] = append(h.removalsNaming[named], a)
		}
		if a.Op == opEvents {
			h.pages = append(h.pages, a)
			continue
		}
		var o *order
		if a.Op != opDoses {
			o = h.order(a.Request.OrderID)
			o.answers = append(o.answers, a)
			o.placed = o.placed || a.Op == opOrder
		} else if a.record != nil {
			h.reads = append(h.reads, a)
		}
		if a.flaw != nil {
			h.found.add(NoGuess, "malformed_answer", fmt.Sprintf("%s answered %d: %v", a.Op, a.HTTP, a.flaw), o)
		}
	}
}

func (h *hospital) fileActions() {
	for s := range systems {
		for line, a := range h.logs[s] {
			o := h.order(a.request.OrderID)
			a.order = o
			if first := o.actions[s]; first != nil {
				h.found.add(ExactlyOnce, "duplicate_call", fmt.Sprintf("%s performed both %q and %q", s, first.call, a.call), o)
				continue
			}
			o.actions[s] = a
			if s == cabinet {
				o.binLine = line
			}
		}
	}
}
