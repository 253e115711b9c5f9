package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"
)

// A movement is put as an order under its id and this suffix. What it has done is judged here. Everything
// else goes by the effect that its record shows, and allows for any if it has shown none.

const (
	movementSuffix = "~m"
	recorded       = "recorded"

	taken, returned, wasted              = "taken", "returned", "wasted"
	newDose, sameDose, cameOff, noEffect = "new_dose", "same_dose", "came_off", "none"
)

func (o *order) isMovement() bool { return strings.HasSuffix(o.id, movementSuffix) }

// asOrder gives a movement's record the members of an order's. Its own route and that of orders show it differently.
func (r *record) asOrder() error {
	var id string
	if json.Unmarshal(r.Movement, &id) == nil {
		r.Of, r.OrderID, r.OrderedAt = r.OrderID, id+movementSuffix, r.At
		return nil
	}
	var parts struct {
		Kind    string `json:"kind"`
		Witness string `json:"witness"`
		OrderID string `json:"order_id"`
	}
	if json.Unmarshal(r.Movement, &parts) != nil {
		return errors.New("a movement's record without its kind")
	}
	r.Kind, r.Witness, r.Of = parts.Kind, parts.Witness, parts.OrderID
	return nil
}

// inferMovement is inferFields for a movement. That counts whether or not it makes a call, so the logs may not tell its sendings apart.
// It takes the first that they don't rule out, and keeps the quantities of all such.
func (o *order) inferMovement() {
	isRuledOut := func(a *answer) bool {
		entry := o.actions[register]
		cameBefore := func(done *action) bool { return done != nil && done.atUS != 0 && done.atUS < a.StartUS }
		return entry != nil && entry.request.Quantity != a.Request.Quantity || slices.ContainsFunc(o.actions[:], cameBefore)
	}
	sent := slices.DeleteFunc(slices.Clone(o.answers), func(a *answer) bool { return a.Op != opOrder || a.refused() })
	if possible := slices.DeleteFunc(slices.Clone(sent), isRuledOut); len(possible) > 0 {
		sent = possible
	}
	slices.SortStableFunc(sent, func(a, b *answer) int { return cmp.Compare(a.StartUS, b.StartUS) })
	for _, a := range slices.Backward(sent) {
		o.fields, o.rivals = a.Request, append(o.rivals, a.Request.Quantity)
	}
}

// quantities returns the least and the most that its quantity can be.
func (o *order) quantities() (least, most int) {
	if len(o.rivals) == 0 {
		return o.fields.Quantity, o.fields.Quantity
	}
	return slices.Min(o.rivals), slices.Max(o.rivals)
}

func (o *order) effect() string {
	if r := o.resolved(); r != nil {
		return r.Effect
	}
	return ""
}

// has says whether that is, or will be, the movement's effect.
func (o *order) has(effect string) certainty {
	switch {
	case o.effect() != "":
		return certainly(o.effect() == effect)
	case o.sentUS == never, (o.fields.Kind == taken) == (effect == cameOff):
		return no
	case o.record != nil && o.fields.Of == "" && !o.mayNameOnlyAPrescription():
		return certainly(effect == newDose)
	}
	return maybe
}

// isDose says whether it has put a dose on its patient's chart.
func (o *order) isDose() certainty {
	if o.isMovement() {
		return o.has(newDose)
	}
	return certainly(o.released())
}

// countsFrom is when its dose begins to count.
func (o *order) countsFrom() period {
	if !o.isMovement() {
		return o.admitted
	}
	us := parseTime(o.fields.OrderedAt).Truncate(time.Millisecond).UnixMicro()
	return period{us, us}
}

// named returns the order or the removal whose dose a movement names, or nil.
func (h *hospital) named(m *order) *order {
	if r := m.resolved(); r != nil && r.Dose != "" {
		return h.byID[r.Dose]
	}
	named := h.byID[m.fields.Of]
	if named != nil && named.isMovement() && m.fields.Kind == taken {
		return nil
	}
	if named != nil && named.isMovement() && named.effect() == sameDose {
		named = h.byID[named.fields.Of]
	}
	for named != nil && named.override != nil && !named.released() {
		named = named.override
	}
	return named
}

// fileMovement follows the summing up of all orders.
func (h *hospital) fileMovement(m *order) {
	for _, dose := range h.dosesOfItsCourse(m) {
		if m.resolved() == nil && dose != h.named(m) {
			dose.movements = append(dose.movements, m)
		}
	}
	if named := h.named(m); named != nil {
		named.movements = append(named.movements, m)
		if order := h.named(named); named.isMovement() && named.effect() == "" && order != nil {
			order.movements = append(order.movements, m) // The removal may have been that order's dose.
		}
	}
}

// left returns the least and the most that remains of a dose, given which movements have come and whose lines are read.
func (dose *order) left(hasCome func(*order) certainty) (least, most int) {
	least, most = dose.quantities()
	for _, m := range dose.movements {
		switch min(m.has(cameOff), hasCome(m)) {
		case yes:
			most -= m.fields.Quantity
			fallthrough
		case maybe:
			_, mostOff := m.quantities()
			least -= mostOff
		}
	}
	return max(0, least), most
}

// remains says whether any of a dose does.
func (dose *order) remains(hasCome func(*order) certainty) certainty {
	least, most := dose.left(hasCome)
	return min(dose.isDose(), max(certainly(least > 0), min(maybe, certainly(most > 0))))
}

func before(o *order) func(*order) certainty {
	return func(other *order) certainty { return min(certainly(other != o), precedes(other, o)) }
}

// checkEffect holds a movement's against the doses and the movements before it.
func (h *hospital) checkEffect(m *order) {
	effect, named := m.effect(), h.named(m)
	if m.record != nil && m.record.final() && (m.state() != recorded || effect == "") {
		h.found.add(NoGuess, "movement_not_recorded", "it ended as "+m.record.outcome(), m)
	}
	if effect == "" {
		return
	}
	if m.resolved().Dose != "" || m.mayNameOnlyAPrescription() && !h.mayNameADose(m) {
		h.checkLatestDose(m)
		return
	}
	fits := no
	if named != nil {
		kin := h.kinOfOrder(m)
		fits = min(precedes(h.byID[m.fields.Of], m), precedes(named, m), named.isDose(), kin[named.fields.Patient], certainly(sameDrug(named.fields.Drug, m.fields.Drug)))
		if fits == yes && h.mayHaveExpired(named, m.seenUS) || named.isMovement() && named.effect() == "" {
			fits = maybe
		}
		if fits = min(fits, m.fitsWhatIsLeftOf(named)); m.fields.Kind != taken {
			fits = min(fits, h.hadLeftBy(named, m))
		}
	}
	ifFits, otherwise := cameOff, noEffect
	if m.fields.Kind == taken {
		ifFits, otherwise = sameDose, newDose
	}
	if !(effect == ifFits && fits != no || effect == otherwise && fits != yes) {
		h.found.add(Serial, "wrong_effect", fmt.Sprintf("%+v had the effect %s", m.fields, effect), m, named)
	}
}

// hadLeftBy says whether a dose is early enough for a return or a waste. One that has not asked the formulary may be a repeat, and then has no leeway.
func (h *hospital) hadLeftBy(dose, m *order) certainty {
	atUS := m.countsFrom().fromUS
	hadLeft := dose.countsFrom().liesIn(period{0, atUS + h.Ahead.Microseconds()})
	if m.agreed[formulary] == nil {
		return min(hadLeft, max(maybe, dose.countsFrom().liesIn(period{0, atUS})))
	}
	return hadLeft
}

func (m *order) fitsWhatIsLeftOf(dose *order) certainty {
	switch m.fields.Kind {
	case taken:
		first := certainly(dose.fields.Cabinet == m.fields.Cabinet && dose.fields.Quantity == m.fields.Quantity)
		for _, other := range dose.movements {
			first = min(first, yes-min(other.has(sameDose), before(m)(other)))
		}
		return first
	case wasted:
		if m.fields.Witness == "" {
			return no
		}
	}
	least, most := dose.left(before(m))
	return period{int64(least), int64(most)}.liesIn(period{int64(m.fields.Quantity), never})
}

// needs says whether a movement calls for that system, and amountCents what billing is then asked.
func (h *hospital) needs(m *order, s system) (needed certainty, amountCents int) {
	drug := m.agreed[formulary]
	switch {
	case s == cabinet:
		return no, 0
	case s == formulary: // One that is dated past the retention makes no call.
		return max(maybe, certainly(m.admitted.toUS-m.countsFrom().fromUS < (h.Retention-h.ClockSlack-5*time.Minute).Microseconds())), 0
	case drug == nil:
		return no, 0
	case s == register:
		return min(certainly(drug.Listed && drug.Controlled), yes-m.has(sameDose)), 0
	case m.fields.Kind == taken:
		return min(certainly(drug.Listed && drug.PriceCents > 0), m.has(newDose)), drug.PriceCents * m.fields.Quantity
	}
	price := 0
	if dose := cmp.Or(h.named(m), m); dose.agreed[formulary] != nil && dose.agreed[formulary].Listed {
		price = dose.agreed[formulary].PriceCents
	}
	return min(certainly(m.fields.Kind == returned && price > 0), m.has(cameOff)), -price * m.fields.Quantity
}

// checkMovementsCalls is checkCalls for a movement.
func (h *hospital) checkMovementsCalls(m *order) {
	for s := range systems {
		needed, amountCents := h.needs(m, s)
		want := m.request(formulary)
		if want.Kind = m.fields.Kind; s != formulary {
			want.Patient = m.fields.Patient
		}
		if want.AmountCents = amountCents; s == register {
			want.Cabinet, want.Quantity = m.fields.Cabinet, m.fields.Quantity
		}
		switch a := m.actions[s]; {
		case a == nil && m.acknowledged() && m.agreed[s] == nil && needed == yes:
			h.found.add(ExactlyOnce, "missing_call", fmt.Sprintf("recorded, but the %s performed nothing", s), m)
		case a == nil:
		case m.sentUS == never:
			h.found.add(NoRollback, "never_sent", fmt.Sprintf("%s performed %q for a movement that was never admitted", s, a.call), m)
		case needed == no:
			h.found.add(NoRollback, "groundless_call", fmt.Sprintf("%s performed %q, which the movement does not call for", s, a.call), m)
		case a.request != want && m.record != nil:
			h.found.add(NoRollback, "wrong_request", fmt.Sprintf("%s got %+v, not %+v", s, a.request, want), m)
		case m.acknowledged() && m.record.reply(s) == nil:
			h.found.add(Durable, "reply_lost", fmt.Sprintf("recorded without the %s's reply", s), m)
		}
	}
}

// supersededUS is when a removal that names the order, or its first, was first sent.
func (h *hospital) supersededUS(o *order) int64 {
	us := int64(never)
	sendersID, _, _ := strings.Cut(o.id, overrideSuffix)
	for _, m := range h.removalsNaming[sendersID] {
		if h.maySupersede(m, o) {
			us = min(us, m.StartUS)
		}
	}
	return us
}

// checkSuperseded holds that an order which a removal has taken the place of releases no dose afterwards, even by an override.
func (h *hospital) checkSuperseded(o *order) {
	sendersID, _, _ := strings.Cut(o.id, overrideSuffix)
	late := func(a *answer) bool {
		return a.record != nil && a.Request.Of == sendersID && a.EndUS < o.sentUS && h.isSurelyOf(h.byID[a.Request.OrderID], o) &&
			o.admitted.toUS-a.StartUS < (h.Retention-h.ClockSlack).Microseconds()
	}
	if o.released() && slices.ContainsFunc(h.removalsNaming[sendersID], late) {
		h.found.add(NoGuess, "superseded_but_released", "a removal that names it had been answered before it was sent, but its dose was released", o)
	}
}
