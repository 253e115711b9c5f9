package audit

import (
	"fmt"
	"sort"

	"larchfield.example/unidose/internal/lab/history"
)

// checkDoses compares a doses read with the serial order at its position.
func (h *hospital) checkDoses(read *answer) {
	patient := read.Request.Patient
	wrong := func(what string, o *order) {
		h.found.add(Serial, "wrong_doses", fmt.Sprintf("a read of %s/%s at position %d %s", h.name, patient, read.record.Position, what), o)
	}
	ids, precedesRead := h.kinOfRead(read), h.placeRead(read)
	isRead := func(o *order) certainty { return min(precedesRead(o), ids[o.fields.Patient]) }
	listed := make(map[*order]bool, len(read.record.Doses))
	for _, dose := range read.record.Doses {
		o := h.byID[dose.OrderID]
		switch {
		case o == nil || o.isDose() == no || ids[o.fields.Patient] == no:
			wrong(fmt.Sprintf("lists %q, which released nothing for this patient", dose.OrderID), o)
		case listed[o]:
			wrong("lists a dose twice", o)
		case !sameOrder(doseOf(dose.Request), doseOf(o.fields)), !o.countsFrom().holds(dose.AdmittedAt.UnixMicro()), !o.mayHaveLeft(dose.Quantity, precedesRead):
			wrong(fmt.Sprintf("lists the dose as %+v", dose), o)
		}
		listed[o] = true
	}
	for _, o := range h.dosesOf(ids) {
		switch due := min(isRead(o), h.recent(o, h.during(read)), o.remains(precedesRead)); {
		case due == yes && !listed[o]:
			wrong("lacks a dose", o)
		case due == no && listed[o]:
			wrong("lists a dose that comes later, or is no longer recent", o)
		}
	}
}

func (dose *order) mayHaveLeft(quantity int, hasCome func(*order) certainty) bool {
	least, most := dose.left(hasCome)
	return max(1, least) <= quantity && quantity <= most
}

// doseOf keeps the fields that a doses read shows as they were sent.
func doseOf(r history.Request) history.Request {
	return history.Request{OrderID: r.OrderID, Drug: r.Drug, OrderedAt: r.OrderedAt}
}

// placeRead returns a function that says whether an order precedes the read.
func (h *hospital) placeRead(read *answer) func(*order) certainty {
	// The read falls between two of the hospital's orders in its cell. Only
	// orders of other cells, or with no position, are left for time to place.
	inCell := h.byCell[read.record.Cell]
	next := sort.Search(len(inCell), func(i int) bool { return inCell[i].record.Position > read.record.Position })
	return func(o *order) certainty {
		switch {
		case o.ranked() && next > 0 && o.rank <= inCell[next-1].rank:
			return yes
		case o.ranked() && next < len(inCell) && o.rank >= inCell[next].rank:
			return no
		case o.record != nil && h.moved && o.record.Moves < read.record.Moves:
			return yes
		case o.record != nil && h.moved && (o.ranked() || o.record.Moves > read.record.Moves):
			return no
		case min(o.endedUS, h.placedByUS(o)) < read.StartUS:
			return yes
		case read.EndUS < o.sentUS:
			return no
		}
		return maybe
	}
}
