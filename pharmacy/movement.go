package pharmacy

import (
	"cmp"
	"slices"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file says what a movement means. It is a fact: no rule rejects it, and it never calls the cabinet.

// The kinds of movement.
const (
	Taken    = "taken"
	Returned = "returned"
	Wasted   = "wasted"
)

// The note "effect" says what a movement has done to the patient's doses.
const (
	NewDose  = "new_dose"
	SameDose = "same_dose"
	CameOff  = "came_off"
	NoEffect = "none"
)

// The kinds of incident that a movement raises.
const (
	unknownDose   = "unknown_dose"
	otherDose     = "other_dose"
	overdrawnDose = "more_than_left"
	noWitness     = "unwitnessed_waste"
	unknownPrice  = "unknown_price"
	mayRepeat     = "calls_not_made"
)

// accountLasts is for how long a movement can name a dose whose record is still kept.
const accountLasts = 30 * 24 * time.Hour

// accounts has what movements have said of each dose, by its sender's id. No client revises them.
var accounts = once.NewDocket[struct{}, stored.Account]("accounts", once.DocketRules[struct{}]{
	Merge: func(once.Filed[struct{}], *struct{}) error { return nil },
	Judge: func(once.Filed[struct{}]) once.Standing { return once.Standing{Lasts: accountLasts} },
})

// A movement is a request that has the parts which an order lacks. Its date is when it happened.
type movement struct {
	order
	*stored.Movement
}

func (o *order) isMovement() bool { return o.movement != "" }

func (o *order) asMovement() movement {
	m := movement{*o, &stored.Movement{}}
	_ = m.UnmarshalVTUnsafe([]byte(o.movement)) // What is damaged has no kind, and is refused.
	return m
}

func encodeMovement(m *stored.Movement) string {
	encoded, _ := m.MarshalVT() // It has only texts and a flag.
	return string(encoded)
}

func (m movement) isResentBy(other movement) bool {
	return m.Kind == other.Kind && m.Witness == other.Witness && m.OrderId == other.OrderId
}

// receive notes what the plan must claim for the dose that a movement names.
func receive(o *order, arrival once.Arrival[order]) {
	m := o.asMovement()
	m.MayRepeat = arrival.MayRepeat
	if named := arrival.Named; named != nil {
		m.Prescriptions, m.Patients = []string{named.prescription}, []string{named.patient}
		if removal := named.asMovement(); removal.Kind == Taken && m.Kind != Taken {
			m.RemovalsOrderId, m.Prescriptions = removal.OrderId, append(m.Prescriptions, removal.Prescriptions...)
			m.Patients = append(m.Patients, removal.Patients...)
		}
	}
	o.movement = encodeMovement(m.Movement)
}

// course is the prescription that a removal counts under. If it gives an order's id for that too, it is any that the order has.
func (m movement) course() string {
	if m.prescription != "" && m.prescription == once.SendersID(m.OrderId) && len(m.Prescriptions) > 0 {
		return cmp.Or(m.Prescriptions[0], m.prescription)
	}
	return m.prescription
}

// plan names no lane. A movement can wait without end, and the orders behind it there would release doses that get no entry.
func (m movement) plan(p *once.Plan) {
	p.Fact(m.OrderId, m.Kind == Taken)
	p.About(m.patient)
	p.Dated(time.Unix(0, m.orderedAtNS))
	chart.Claim(p, m.patient, m.chartedDrug())
	courses, patients := m.Prescriptions, m.Patients
	if m.Kind == Taken {
		courses, patients = []string{m.course()}, nil
	}
	for _, id := range patients {
		chart.Claim(p, id, m.chartedDrug())
	}
	for _, id := range courses {
		if id != "" {
			prescriptions.Claim(p, id)
		}
	}
	for _, id := range []string{m.OrderId, m.RemovalsOrderId} {
		if id != "" {
			accounts.Claim(p, once.SendersID(id))
		}
	}
}

// record changes the chart before it makes any call, so no system's absence keeps a dose from counting.
func (m movement) record(t *once.Task) error {
	cabinet.Expect(t, false)

	// 1. Which dose does it name? That waits for the order, if its cabinet call is out.
	named, err := m.namedDose(t)
	if err != nil {
		return err
	}

	// 2. What does it do to the patient's doses?
	effect, problem := NoEffect, m.misfitTo(t, named)
	switch {
	case m.Kind == Taken && problem == "" && m.isVeryDose(named):
		effect, named.account.Reported = SameDose, true
		named.save(t)
	case m.Kind == Taken:
		effect, problem, err = NewDose, "", m.addDose(t)
	case problem == "" && (m.Kind == Returned || m.Witness != ""):
		effect, err = CameOff, m.takeOff(t, named)
	}
	if err != nil {
		return err
	}
	t.Note("effect", effect)
	t.Commit()
	if problem != "" {
		t.Raise(problem)
	}
	if m.MayRepeat {
		t.Raise(mayRepeat)
		return nil
	}

	// 3. Is the drug priced, or controlled?
	drug, err := formulary.Do(t, lookup{orderName: about(t), drug: m.drug, Kind: m.Kind})
	if err != nil {
		return err
	}
	if !drug.Listed && effect == CameOff { // It has left the formulary since.
		if err := named.awaitListing(t); err != nil {
			return err
		}
		drug.Controlled = named.drug.Controlled
	}
	if m.Kind == Wasted && m.Witness == "" && drug.Controlled {
		t.Raise(noWitness)
	}

	// 4. Register it, and charge or credit it, side by side.
	isEntered := drug.Controlled && effect != SameDose
	if register.Expect(t, isEntered); isEntered {
		register.Start(t, registration{item: m.item(t), Kind: m.Kind})
	}
	var cents int64
	switch {
	case effect == NewDose:
		cents = drug.PriceCents * m.quantity
	case effect == CameOff && m.Kind == Returned:
		if err := named.awaitListing(t); err != nil {
			return err
		}
		if cents = -named.drug.PriceCents * m.quantity; !named.hasPrice {
			t.Raise(unknownPrice)
		} else if cents != 0 {
			t.Note(amountCents, cents)
		}
	}
	if billing.Expect(t, cents != 0); cents != 0 {
		billing.Start(t, charge{about(t), m.patient, m.drug, cents, m.Kind})
	}
	return nil
}

// A pastDose is one that an order released, or that was taken without one.
type pastDose struct {
	order
	id string
	// at is when it began to count.
	at         time.Time
	admittedAt time.Time
	drug       listing
	hasPrice   bool
	account    *stored.Account
}

// namedDose returns nil if there is none. A removal that was an order's dose stands for that.
func (m movement) namedDose(t *once.Task) (*pastDose, error) {
	if m.OrderId == "" || m.Kind == Taken && once.IsFact(m.OrderId) {
		return nil, nil
	}
	past, err := once.EarlierSoFar[order](t, m.OrderId)
	if past != nil && effectIn(past.Note("effect")) == SameDose {
		past, err = once.EarlierSoFar[order](t, m.RemovalsOrderId)
	}
	if past == nil || t.AdmittedAt().Sub(past.AdmittedAt) >= accountLasts {
		return nil, err
	}
	named := &pastDose{order: past.Request, id: past.ID, at: past.AdmittedAt, admittedAt: past.AdmittedAt}
	if effectIn(past.Note("effect")) == NewDose {
		named.at, named.prescription = named.happenedAt(), named.asMovement().course()
	} else if !saysReleased(past.Reply(cabinet)) {
		return nil, nil
	}
	named.hasPrice = named.drug.UnmarshalJSON(past.Reply(formulary)) == nil
	kept, err := accounts.Tally(t, once.SendersID(named.id))
	if named.account = kept.Tally; err == nil && named.account.AdmittedMs != past.AdmittedAt.UnixMilli() {
		named.account = &stored.Account{AdmittedMs: past.AdmittedAt.UnixMilli()}
	}
	return named, err
}

// awaitListing is for after Commit. A removal counts before it asks the formulary, whose reply may be in doubt for hours.
// A return of that removal must not hold its patient's chart meanwhile.
func (d *pastDose) awaitListing(t *once.Task) error {
	if d.hasPrice {
		return nil
	}
	past, err := once.Earlier[order](t, d.id)
	if past != nil && past.AdmittedAt.Equal(d.admittedAt) {
		d.hasPrice = d.drug.UnmarshalJSON(past.Reply(formulary)) == nil
	}
	return err
}

func effectIn(note []byte) string {
	if len(note) < len(`""`) {
		return ""
	}
	return string(note[1 : len(note)-1])
}

func (o order) happenedAt() time.Time { return time.Unix(0, o.orderedAtNS).Truncate(time.Millisecond) }

func (d *pastDose) save(t *once.Task) {
	accounts.SetTally(t, once.SendersID(d.id), once.Filed[struct{}]{}, d.account)
}

// misfitTo returns why the movement can't be of that dose, or "".
func (m movement) misfitTo(t *once.Task, named *pastDose) string {
	switch {
	case named == nil:
		return unknownDose
	case named.chartedDrug() != m.chartedDrug(),
		named.patient != m.patient && !(slices.Contains(t.Subject().Linked, named.patient) && slices.Contains(m.Patients, named.patient)):
		return otherDose
	case m.Kind != Taken && m.quantity > named.quantity-named.account.Off:
		return overdrawnDose
	}
	return ""
}

// isVeryDose takes only one removal for an order's. A cabinet that reports a second has opened twice.
func (m movement) isVeryDose(named *pastDose) bool {
	return named.cabinet == m.cabinet && named.quantity == m.quantity && !named.account.Reported
}

func (m movement) addDose(t *once.Task) error {
	chart.AddAt(t, m.patient, m.chartedDrug(), m.happenedAt(), m.dose())
	return changeCourse(t, m.course(), func(c course) { c.add(m.happenedAt()) })
}

// takeOff gives its line the dose's date and patient, so the two count for just as long, and no unlink parts them.
func (m movement) takeOff(t *once.Task, named *pastDose) error {
	chart.AddAt(t, named.patient, m.chartedDrug(), named.at, dose{quantity: -m.quantity, of: named.id})
	named.account.Off += m.quantity
	if named.save(t); named.account.Off < named.quantity || !slices.Contains(m.Prescriptions, named.prescription) {
		return nil
	}
	return changeCourse(t, named.prescription, func(c course) { removeFromCourse(c.Tally, named.at) })
}

// changeCourse does nothing if there is no prescription.
func changeCourse(t *once.Task, id string, change func(course)) error {
	if id == "" {
		return nil
	}
	terms, termsErr := prescriptions.Terms(t, id)
	kept, err := prescriptions.Tally(t, id)
	if err = cmp.Or(termsErr, err); err == nil {
		change(course{terms, kept})
		prescriptions.SetTally(t, id, terms, kept.Tally)
	}
	return err
}
