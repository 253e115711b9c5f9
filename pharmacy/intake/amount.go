package intake

import "cmp"

// An Amount is a number and its unit, as a message gives them.
type Amount struct {
	Value string
	// Units has every wording of the unit: its codes and its names. Any may be empty.
	Units []string
	// Where and UnitWhere are the message's names for the number and for the unit.
	Where, UnitWhere string
}

// maxItems is the most that one order may release.
const maxItems = 1000

// number is exact, so that 2.0000000000000000001 is not 2. It is not known after a problem.
func (d *Draft) number(a Amount) ratio {
	if !d.Unit(a.UnitWhere, a.Units...) {
		return ratio{}
	}
	if value := decimalOf(a.Value); value.isPositive() {
		return value
	}
	d.Malformed(a.Where, "must be a number above 0")
	return ratio{}
}

// items returns how many of the bin's items an amount is, if that is known.
func (d *Draft) items(value ratio, unit string, perItem map[string]ratio) ratio {
	if m := unitOf(unit); perItem[m.base].known() {
		return m.inBase(value).per(perItem[m.base])
	}
	if d.counts(unit) {
		return value
	}
	return ratio{}
}

// Quantity returns the number of items to release, or 0 after a problem. Only the site's
// table can turn a measure into items: a message's strength may not be the bin's.
func (d *Draft) Quantity(a Amount) int64 {
	return d.quantityOf(a, func(items ratio) ratio { return items })
}

// QuantityFor is Quantity for a prescription that gives only its dose. Part of an item needs a whole one.
func (d *Draft) QuantityFor(dose Amount) int64 { return d.quantityOf(dose, ratio.roundedUp) }

func (d *Draft) quantityOf(a Amount, round func(items ratio) ratio) int64 {
	value := d.number(a)
	if !value.known() {
		return 0
	}
	if d.perItem[unitOf(a.unit()).base].known() {
		d.Translated |= GapAmount
	}
	switch items := round(d.items(value, a.unit(), d.perItem)); {
	case !items.known():
		d.lack(GapAmount, a.UnitWhere, "must count what the bin holds, as TAB, CAP or EA do, or be a unit that the site's vocabulary gives for this drug")
	case items.under != 1 || items.over > maxItems:
		d.Malformed(a.Where, "must come to a whole number of items from 1 to 1000")
	default:
		d.quantity, d.stated = items.over, a
	}
	return d.quantity
}

// Beside checks an amount that is not the dose: one that the quantity replaces, or a unit
// with no number. A bare 4 beside 4 mg, or beside mL, has more likely lost its unit than
// become four items.
func (d *Draft) Beside(a Amount) {
	if d.stated.unit() != "" || d.quantity == 0 {
		return
	}
	quantity := whole(d.quantity)
	if a.Value != "" && !decimalOf(a.Value).equals(quantity) {
		return
	}
	if !d.itemsOfDose(quantity, a).equals(quantity) {
		d.RefuseIfNew(d.stated.UnitWhere, "is required, since the amount to release could be in the unit of "+a.UnitWhere)
	}
}

// Strength notes that the message says how much of the drug there is in per, which is
// one item if it is empty. A strength in so many millilitres says nothing about an item,
// unless the site's table says how many an item holds.
func (d *Draft) Strength(a, per Amount) {
	per.Value = cmp.Or(per.Value, "1")
	value, size := d.number(a), d.number(per)
	if !value.known() || !size.known() || d.counts(a.unit()) || per.unit() == "" && per.Value != "1" {
		return
	}
	items := d.items(size, per.unit(), d.perItem)
	if !items.known() {
		return
	}
	unit := unitOf(a.unit())
	held, base := unit.inBase(value.per(items)), unit.base
	if listed := d.perItem[base]; listed.known() && !listed.equals(held) {
		d.Refuse(a.Where, "is not the strength that the site's vocabulary gives for this drug")
	}
	if !d.counts(per.unit()) || !d.isPack() { // Otherwise it may be of the pack, or of one tablet in it.
		d.strength = map[string]ratio{base: held}
	}
}

// OthersStrength is Strength for a product that the drug to release replaces. No new order may rely on it.
// It is kept because an earlier build did, and that order's resend must still be read as it was.
func (d *Draft) OthersStrength(a, per Amount) {
	other := *d
	other.Problems = nil
	other.Strength(a, per)
	d.strength, d.strengthIsOthers = other.strength, true
}

// isPack reports whether the site says that an item is not one tablet or one capsule.
func (d *Draft) isPack() bool {
	for item := range items {
		if held := d.perItem[item]; held.known() && held != whole(1) {
			return true
		}
	}
	return false
}

// itemsOfDose is items by the site's table, or else by the message's strength.
func (d *Draft) itemsOfDose(value ratio, a Amount) ratio {
	if items := d.items(value, a.unit(), d.perItem); items.known() {
		return items
	}
	items := d.items(value, a.unit(), d.strength)
	if items.known() && d.strengthIsOthers {
		d.RefuseIfNew(a.UnitWhere, "needs a strength, and the message's is not that of the drug to release: the message or the site's vocabulary must say how much one item holds")
	}
	return items
}

// leastPart is the least of a tablet or a capsule that can be a dose.
var leastPart = ratioOf(1, 20)

// Dose checks what the patient is to be given at one time against the quantity. One
// tablet at a time out of 21 is a course, even if the message has no timing. Part of an
// item needs a whole one. A dose in mg needs a strength, or it is refused.
func (d *Draft) Dose(a Amount) { d.checkDose(a, d.quantity) }

// LeastDose is Dose for the low end of a prescription's range, which may need fewer items.
func (d *Draft) LeastDose(a Amount) { d.checkDose(a, 1) }

func (d *Draft) checkDose(a Amount, fewestItems int64) {
	value := d.number(a)
	if !value.known() || d.quantity == 0 {
		return
	}
	items := d.itemsOfDose(value, a)
	switch quantity := whole(d.quantity); {
	case !items.known():
		d.lack(GapAmount, a.UnitWhere, "gives a dose that cannot be turned into a number of items: the message or the site's vocabulary must say how much one item holds")
	case items.compare(quantity) > 0 || items.compare(whole(fewestItems-1)) <= 0:
		d.Refuse(a.Where, "is one dose, and "+d.stated.Where+" is not the number of items that it needs")
	case items.compare(quantity) != 0:
		d.particulars = append(d.particulars, "dose "+items.String())
		if items.compare(leastPart) < 0 && unitOf(d.stated.unit()).isForm() {
			d.RefuseIfNew(a.Where, "is less than a twentieth of the tablet or capsule, so its unit or the strength may be wrong")
		}
	}
}
