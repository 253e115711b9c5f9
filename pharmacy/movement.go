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

// These notes are explained in MovementRecord.
const countedUnder, foundDose = "counted_under", "dose"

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

// receive decides, once, whether a movement names the order or the removal that has its order_id. It does only if the patient
// and the drug fit. It also notes what the plan must claim for the dose.
func receive(o *order, arrival once.Arrival[order]) {
	m, ids := o.asMovement(), append([]string{o.patient}, arrival.Subject.Linked...)
	m.MayRepeat, m.LatestDoseMs = arrival.MayRepeat, max(1, m.happenedAt().UnixMilli())
	switch {
	case !m.MayRepeat: // The cabinet's clock may be behind the cell's.
		m.LatestDoseMs += arrival.Ahead.Milliseconds()
	case m.happenedAt().Nanosecond() == 0: // A time with no fraction stands for its whole second.
		m.LatestDoseMs += min(time.Second-time.Millisecond, arrival.Ahead).Milliseconds()
	}
	m.LoggedPriceCents = m.priceIn(arrival.Logged[billing.Name()])
	switch named := arrival.Named; {
	case named == nil:
	case !slices.Contains(ids, named.patient) || named.chartedDrug() != m.chartedDrug():
		m.IsAnothers = true
	default:
		m.Prescriptions, m.Patients = []string{named.prescription}, []string{named.patient}
		if removal := named.asMovement(); removal.Kind == Taken && m.Kind != Taken && !removal.IsAnothers {
			m.RemovalsOrderId, m.Prescriptions = removal.OrderId, append(m.Prescriptions, removal.Prescriptions...)
			m.Patients = append(m.Patients, removal.Patients...)
		}
	}
	if m.mayNameOnlyItsCourse() {
		m.Linked = ids
	}
	o.movement = encodeMovement(m.Movement)
}

// isResolved is false of one that format 13 admitted. That may have counted already, and must then read just what it did.
func (m movement) isResolved() bool { return m.LatestDoseMs != 0 }

// named is the id of the order or the removal that it names, or "".
func (m movement) named() string {
	if m.IsAnothers {
		return ""
	}
	return m.OrderId
}

// course is the prescription that it names. If it gives an order's id for that too, it is any that the order has.
func (m movement) course() string {
	if m.prescription != "" && m.prescription == once.SendersID(m.OrderId) && len(m.Prescriptions) > 0 {
		return cmp.Or(m.Prescriptions[0], m.prescription)
	}
	return m.prescription
}

// countedUnder is given a movement's note of that name. It returns the prescription whose doses it has changed or been one of, or "".
func (m movement) countedUnder(note []byte) string {
	if !m.isResolved() && m.Kind == Taken {
		return m.course()
	}
	return effectIn(note)
}

// plan names no lane. A movement can wait without end, and the orders behind it there would release doses that get no entry.
func (m movement) plan(p *once.Plan) {
	p.Fact(m.named(), m.Kind == Taken)
	p.About(m.patient)
	p.Dated(time.Unix(0, m.orderedAtNS))
	chart.Claim(p, m.patient, m.chartedDrug())
	courses, patients := m.Prescriptions, m.Patients
	if m.Kind == Taken {
		courses, patients = []string{m.course()}, nil
	} else if m.mayNameOnlyItsCourse() {
		courses, patients = append([]string{m.course()}, courses...), m.Linked
	}
	for _, id := range patients {
		chart.Claim(p, id, m.chartedDrug())
	}
	for _, id := range courses {
		if id != "" {
			prescriptions.Claim(p, id)
		}
	}
	for _, id := range []string{m.named(), m.RemovalsOrderId} {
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
	isRepeat, err := m.isRepeat(t, named)
	if err != nil {
		return err
	}

	// 2. What does it do to the patient's doses?
	effect, problem, course := NoEffect, m.misfitTo(t, named), ""
	if named == nil && m.mayNameOnlyItsCourse() {
		named, problem, err = m.latestDose(t)
	}
	switch {
	case isRepeat:
		problem = ""
	case m.Kind == Taken && problem == "" && m.isVeryDose(named):
		effect, course, named.account.Reported = SameDose, named.prescription, true
		m.markAccount(t, named)
		named.save(t)
		err = m.markCourseOfOrder(t)
	case m.Kind == Taken:
		effect, problem = NewDose, ""
		course, err = m.addDose(t)
	case named != nil && problem == "" && (m.Kind == Returned || m.Witness != ""):
		effect, course, err = CameOff, named.prescription, m.takeOff(t, named)
	}
	if err != nil {
		return err
	}
	if course != "" && m.isResolved() {
		t.Note(countedUnder, course)
	}
	if effect == CameOff && named.account == nil {
		t.Note(foundDose, named.id)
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
	// account is nil if the movement has named only the dose's prescription. inDoubt then says that it may have meant another dose.
	account *stored.Account
	inDoubt bool
	// course is zero until it has been read. listed is nil unless that lists the dose.
	course course
	listed *stored.Listed
}

// doseOf returns nil unless the task, which may be nil, has put a dose on a chart that can still be named.
func doseOf(t *once.Task, past *once.Past[order]) *pastDose {
	if past == nil || t.AdmittedAt().Sub(past.AdmittedAt) >= accountLasts {
		return nil
	}
	dose := &pastDose{order: past.Request, id: past.ID, at: past.AdmittedAt, admittedAt: past.AdmittedAt}
	if effectIn(past.Note("effect")) == NewDose {
		dose.at, dose.prescription = dose.happenedAt(), dose.asMovement().countedUnder(past.Note(countedUnder))
	} else if !saysReleased(past.Reply(cabinet)) {
		return nil
	}
	dose.hasPrice = dose.drug.UnmarshalJSON(past.Reply(formulary)) == nil
	if price := dose.asMovement().LoggedPriceCents; price > 0 {
		dose.drug.PriceCents, dose.hasPrice = price, true
	}
	return dose
}

// left is for one that was named by its id.
func (d *pastDose) left() int64 { return d.quantity - d.account.Off - d.listed.GetUnnamed() }

// namedDose returns nil if there is none. A removal that was an order's dose stands for that.
func (m movement) namedDose(t *once.Task) (*pastDose, error) {
	if m.named() == "" || m.Kind == Taken && once.IsFact(m.OrderId) {
		return nil, nil
	}
	past, err := once.EarlierSoFar[order](t, m.OrderId)
	if past != nil && effectIn(past.Note("effect")) == SameDose {
		past, err = once.EarlierSoFar[order](t, m.RemovalsOrderId)
	}
	named := doseOf(t, past)
	if named == nil {
		return nil, err
	}
	kept, err := accounts.Tally(t, once.SendersID(named.id))
	if named.account = kept.Tally; err == nil && named.account.AdmittedMs != past.AdmittedAt.UnixMilli() {
		named.account = &stored.Account{AdmittedMs: past.AdmittedAt.UnixMilli()}
	}
	if err == nil && m.Kind != Taken && m.isResolved() && slices.Contains(m.Prescriptions, named.prescription) {
		named.course, _, err = m.readCourse(t, named.prescription)
		named.listed = named.course.listed(named.id, named.admittedAt)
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
	case m.IsAnothers:
		return otherDose
	case named == nil:
		return unknownDose
	case named.chartedDrug() != m.chartedDrug(),
		named.patient != m.patient && !(slices.Contains(t.Subject().Linked, named.patient) && slices.Contains(m.Patients, named.patient)):
		return otherDose
	case m.Kind != Taken && m.isResolved() && named.at.UnixMilli() > m.LatestDoseMs: // That dose had not left yet.
		return unknownDose
	case m.Kind != Taken && m.quantity > named.left():
		return overdrawnDose
	}
	return ""
}

// isVeryDose takes only one removal for an order's. A cabinet that reports a second has opened twice.
func (m movement) isVeryDose(named *pastDose) bool {
	return named.cabinet == m.cabinet && named.quantity == m.quantity && !named.account.Reported
}

// addDose returns the prescription that it counts under, or "".
func (m movement) addDose(t *once.Task) (id string, _ error) {
	chart.AddAt(t, m.patient, m.chartedDrug(), m.happenedAt(), m.dose())
	c, isAnothers, err := m.readCourse(t, m.course())
	if err != nil || isAnothers || c.Tally == nil {
		return "", err
	}
	dose := &stored.Listed{Id: t.ID(), AdmittedMs: t.AdmittedAt().UnixMilli(), AtMs: m.happenedAt().UnixMilli(), Quantity: m.quantity}
	if c.Terms.Terms == nil && c.hasRoom() {
		dose.Patient, dose.Drug = m.patient, m.chartedDrug()
	} else {
		c.add(m.happenedAt())
	}
	c.list(dose, t.AdmittedAt())
	m.markCourse(t, c)
	prescriptions.SetTally(t, m.course(), c.Filed, c.Tally)
	return m.course(), nil
}

// takeOff gives its line the dose's date and patient, so the two count for just as long, and no unlink parts them.
func (m movement) takeOff(t *once.Task, named *pastDose) (err error) {
	chart.AddAt(t, named.patient, m.chartedDrug(), named.at, dose{quantity: -m.quantity, of: named.id})
	listed, isWhollyOff := named.listed, false
	if listed != nil {
		listed.Off += m.quantity
	}
	if named.account == nil {
		listed.Unnamed, listed.Movements, listed.InDoubt = listed.Unnamed+m.quantity, append(listed.Movements, t.ID()), listed.InDoubt || named.inDoubt
		isWhollyOff = listed.Off == listed.Quantity
	} else {
		named.account.Off += m.quantity
		m.markAccount(t, named)
		named.save(t)
		isWhollyOff = named.left() == 0
	}
	c := named.course
	if isWhollyOff && !m.isResolved() && slices.Contains(m.Prescriptions, named.prescription) {
		c, _, err = m.readCourse(t, named.prescription)
	}
	if err != nil || c.Tally == nil {
		return err
	}
	if isWhollyOff && (listed == nil || !isEarly(listed)) {
		c.remove(named.at, listed.GetInDoubt())
	}
	prescriptions.SetTally(t, named.prescription, c.Filed, c.Tally)
	return nil
}

// readCourse returns one with no tally if the id is empty, or if it is another patient's or drug's prescription. It does not wait for that one's orders.
func (m movement) readCourse(t *once.Task, id string) (c course, isAnothers bool, err error) {
	if id == "" {
		return c, false, nil
	}
	if c.Filed, err = prescriptions.Terms(t, id); err != nil {
		return c, false, err
	}
	if c.Terms.Terms != nil && m.isResolved() && !c.isFor(m.patient, m.chartedDrug()) {
		return c, true, nil
	}
	if c.Tallied, err = prescriptions.Tally(t, id); err == nil {
		c.judgeEarly(m.patient)
	}
	return c, false, err
}
