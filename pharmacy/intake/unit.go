package intake

import (
	"cmp"
	"math/big"
	"slices"
	"strings"
)

var (
	// anyItem and solidForms are the ways to say "so many of what the bin holds". A
	// cabinet counts, so 4 mg, 700 units or 2 boxes must never be taken for 4, 700 or 2.
	anyItem    = []string{"", "1", "ea", "each", "{each}", "{count}"}
	solidForms = []string{
		"tab", "tabs", "tablet", "tablets", "{tab}", "{tbl}", "{tablet}", "cap", "caps", "capsule", "capsules", "{cap}", "{capsule}",
		"428673006", "732936001", "428641000", "732937005", // SNOMED CT's tablet and capsule
		"c48542", "c48480", // the NCI Thesaurus's
	}
	// descriptions may stand beside one of those in a unit's name, and leave it one item.
	descriptions = strings.Fields("oral chewable sublingual dispersible film enteric coated hard soft " +
		"extended delayed modified release dosing dose form unit of presentation product usage")

	// measures are the units in which a dose may be prescribed.
	measures = map[string]measure{
		"mcg": {"ug", 1}, "ug": {"ug", 1}, "microgram": {"ug", 1}, "micrograms": {"ug", 1},
		"mg": {"ug", 1e3}, "milligram": {"ug", 1e3}, "milligrams": {"ug", 1e3},
		"g": {"ug", 1e6}, "gm": {"ug", 1e6}, "gram": {"ug", 1e6}, "grams": {"ug", 1e6},
		"ml": {"ml", 1}, "l": {"ml", 1e3}, "meq": {"meq", 1}, "mmol": {"mmol", 1},
		"u": {"u", 1}, "unt": {"u", 1}, "unit": {"u", 1}, "units": {"u", 1}, "iu": {"u", 1}, "[iu]": {"u", 1},
	}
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

// singular folds a text, and reads "tablet(s)" as "tablet".
func singular(text string) string { return strings.ReplaceAll(fold(text), "(s)", "") }

func (a Amount) unit() string { return singular(cmp.Or(a.Unit, a.Label)) }

func isItem(unit string) bool {
	return slices.Contains(anyItem, unit) || slices.Contains(solidForms, unit)
}

// counts reports whether an amount's unit is one item of the bin.
func (d *Draft) counts(a Amount) bool {
	return slices.Contains(anyItem, a.unit()) ||
		len(d.perItem) == 0 && (slices.Contains(solidForms, a.unit()) || among(d.vocabulary.tables.Units, a.unit()))
}

// labelAgrees reports whether a unit's name says the same as its code. The name is what
// the prescriber saw, so "EA" labelled "box of 10 tablets" casts doubt on the code.
func (d *Draft) labelAgrees(a Amount) bool {
	unit, label := a.unit(), singular(a.Label)
	words := strings.FieldsFunc(label, func(r rune) bool { return strings.ContainsRune(" ,()-", r) })
	own, measured := measures[unit]
	switch {
	case label == "" || label == unit:
		return true
	case measured:
		return !slices.ContainsFunc(words, func(word string) bool { return cmp.Or(measures[word], own) != own || isItem(word) })
	case isItem(unit) && !among(d.vocabulary.tables.Units, unit):
		words = slices.DeleteFunc(words, func(word string) bool { return word == "1" || slices.Contains(descriptions, word) })
		return len(words) > 0 && !slices.ContainsFunc(words, func(word string) bool { return !isItem(word) })
	}
	// A site's own unit may have any name, such as "vial of 10 mL", but that of a measure.
	_, measured = measures[label]
	return !measured
}
