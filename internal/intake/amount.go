package intake

import (
	"cmp"
	"math/big"
	"regexp"
	"slices"
	"strings"
)

// An Amount is a number and its unit, as a message gives them.
type Amount struct {
	Value string
	// Unit is the unit's code, and Label its name for people. Either may be missing.
	Unit, Label string
	// Where and UnitWhere are the message's names for the number and for the unit.
	Where, UnitWhere string
}

func (a Amount) unit() string { return fold(cmp.Or(a.Unit, a.Label)) }

// maxItems is the most that one order may release.
const maxItems = 1000

var (
	// anyItem and solidForms are the ways to say "so many of what the bin holds". A
	// cabinet counts, so 4 mg, 700 units or 2 boxes must never be taken for 4, 700 or 2.
	anyItem    = []string{"", "1", "ea", "each", "{each}", "{count}"}
	solidForms = []string{"tab", "tabs", "tablet", "tablets", "{tbl}", "{tablet}", "cap", "caps", "capsule", "capsules", "{capsule}"}

	// measures are the units in which a dose may be prescribed.
	measures = map[string]measure{
		"mcg": {"ug", 1}, "ug": {"ug", 1}, "microgram": {"ug", 1}, "micrograms": {"ug", 1},
		"mg": {"ug", 1e3}, "milligram": {"ug", 1e3}, "milligrams": {"ug", 1e3},
		"g": {"ug", 1e6}, "gm": {"ug", 1e6}, "gram": {"ug", 1e6}, "grams": {"ug", 1e6},
		"ml": {"ml", 1}, "l": {"ml", 1e3}, "meq": {"meq", 1}, "mmol": {"mmol", 1},
		"u": {"u", 1}, "unt": {"u", 1}, "unit": {"u", 1}, "units": {"u", 1}, "iu": {"u", 1}, "[iu]": {"u", 1},
	}

	decimal = regexp.MustCompile(`^\+?(\d{1,12}(\.\d{0,24})?|\.\d{1,24})$`)
)

// A measure is so many of the smallest unit of its kind.
type measure struct {
	base   string
	factor int64
}

func inBaseUnit(value *big.Rat, unit string) (converted *big.Rat, base string) {
	m := cmp.Or(measures[fold(unit)], measure{fold(unit), 1})
	return new(big.Rat).Mul(value, big.NewRat(m.factor, 1)), m.base
}

// number is exact, so that 2.0000000000000000001 is not 2. It is nil after a problem.
func (d *Draft) number(a Amount) *big.Rat {
	if decimal.MatchString(a.Value) {
		if value, ok := new(big.Rat).SetString(a.Value); ok && value.Sign() > 0 {
			return value
		}
	}
	d.Malformed(a.Where, "must be a number above 0")
	return nil
}

// counts reports whether an amount's unit is one item of the bin. A label that
// names no such unit, as in "EA" labelled "box of 10", casts doubt on the code.
func (d *Draft) counts(a Amount) bool {
	if len(d.perItem) == 0 && among(d.vocabulary.tables.Units, a.unit()) {
		return true
	}
	known := func(unit string) bool {
		return slices.Contains(anyItem, unit) || len(d.perItem) == 0 && slices.Contains(solidForms, unit)
	}
	label := strings.FieldsFunc(fold(a.Label), func(r rune) bool { return strings.ContainsRune(" ,()", r) })
	return known(a.unit()) && (len(label) == 0 || slices.ContainsFunc(label, func(word string) bool {
		return word == a.unit() || word != "1" && known(word)
	}))
}

// items returns how many of the bin's items an amount is, or nil if that is not known.
func (d *Draft) items(value *big.Rat, a Amount, perItem map[string]*big.Rat) *big.Rat {
	if converted, base := inBaseUnit(value, a.unit()); perItem[base] != nil {
		return converted.Quo(converted, perItem[base])
	}
	if d.counts(a) {
		return value
	}
	return nil
}

// Quantity returns the number of items to release, or 0 after a problem. Only the site's
// table can turn a measure into items: a message's strength may not be the bin's.
func (d *Draft) Quantity(a Amount) int64 {
	value := d.number(a)
	if value == nil {
		return 0
	}
	switch items := d.items(value, a, d.perItem); {
	case items == nil:
		d.Refuse(a.UnitWhere, "must count what the bin holds, as TAB, CAP or EA do, or be a unit that the site's vocabulary gives for this drug")
	case !items.IsInt() || items.Cmp(big.NewRat(maxItems, 1)) > 0:
		d.Malformed(a.Where, "must come to a whole number of items from 1 to 1000")
	default:
		d.quantity, d.stated = items.Num().Int64(), a
	}
	return d.quantity
}

// Strength notes how much of the drug the message says that one item holds.
func (d *Draft) Strength(a Amount) {
	if value := d.number(a); value != nil && !d.counts(a) {
		held, base := inBaseUnit(value, a.unit())
		if listed := d.perItem[base]; listed != nil && listed.Cmp(held) != 0 {
			d.Refuse(a.Where, "is not the strength that the site's vocabulary gives for this drug")
		}
		d.strength = map[string]*big.Rat{base: held}
	}
}

// Dose checks what the patient is to be given at one time against the quantity. One
// tablet at a time out of 21 is a course, even if the message has no timing. Part of an
// item needs a whole one. A dose in mg can be checked only if a strength is known.
func (d *Draft) Dose(a Amount) {
	value := d.number(a)
	if value == nil || d.quantity == 0 {
		return
	}
	items := cmp.Or(d.items(value, a, d.perItem), d.items(value, a, d.strength))
	_, measured := measures[a.unit()]
	quantity := big.NewRat(d.quantity, 1)
	switch {
	case items != nil:
		if items.Cmp(quantity) > 0 || items.Cmp(big.NewRat(d.quantity-1, 1)) <= 0 {
			d.Refuse(a.Where, "is one dose, and "+d.stated.Where+" is not the number of items that it needs")
		}
	case !measured:
		d.Refuse(a.UnitWhere, "is neither a unit that counts nor a plain measure such as mg")
	case d.stated.unit() == "" && d.quantity > 1 && value.Cmp(quantity) <= 0:
		d.Refuse(d.stated.UnitWhere, "is required, since the amount to release could be in the dose's own measure")
	}
}
