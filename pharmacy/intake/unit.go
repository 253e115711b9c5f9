package intake

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

const anyItem = "each"

var (
	// items are the ways to say "so many of what the bin holds". A cabinet counts, so
	// 4 mg, 700 units or 2 boxes must never be taken for 4, 700 or 2. The numbers are
	// codes of SNOMED CT and of the NCI Thesaurus.
	items = map[string][]string{
		anyItem:   {"", "1", "ea", "each", "{each}", "{count}"},
		"tablet":  {"tab", "tabs", "tablet", "tablets", "{tab}", "{tbl}", "{tablet}", "428673006", "732936001", "c48542"},
		"capsule": {"cap", "caps", "capsule", "capsules", "{cap}", "{capsule}", "428641000", "732937005", "c48480"},
	}
	// descriptions may stand beside one of those in a unit's name, and leave it one item.
	descriptions = strings.Fields("oral chewable sublingual dispersible film enteric coated hard soft " +
		"extended delayed modified release dosing dose form unit of presentation product usage")

	// measures are the units in which a dose may be prescribed.
	measures = map[string]measure{
		"mcg": {"ug", 1}, "ug": {"ug", 1}, "\u00b5g": {"ug", 1}, "\u03bcg": {"ug", 1}, "microgram": {"ug", 1}, "micrograms": {"ug", 1},
		"mg": {"ug", 1e3}, "milligram": {"ug", 1e3}, "milligrams": {"ug", 1e3},
		"g": {"ug", 1e6}, "gm": {"ug", 1e6}, "gram": {"ug", 1e6}, "grams": {"ug", 1e6},
		"ml": {"ml", 1}, "milliliter": {"ml", 1}, "millilitre": {"ml", 1}, "l": {"ml", 1e3}, "meq": {"meq", 1}, "mmol": {"mmol", 1},
		"u": {"u", 1}, "unt": {"u", 1}, "unit": {"u", 1}, "units": {"u", 1}, "iu": {"u", 1}, "[iu]": {"u", 1},
	}
)

// A measure is so many of the smallest unit of its kind.
type measure struct {
	base   string
	factor int64
}

// spelt has the unit of each of our own spellings, in small letters and in capitals.
var spelt = func() map[string]measure {
	all := maps.Clone(measures)
	for item, spellings := range items {
		for _, spelling := range spellings {
			all[spelling] = measure{item, 1}
		}
	}
	for spelling, m := range maps.Clone(all) {
		if capitals := strings.ToUpper(spelling); fold(capitals) == spelling {
			all[capitals] = m
		}
	}
	return all
}()

// unitOf gives a unit its one spelling. One that is not ours stands for itself.
func unitOf(wording string) measure {
	if m, known := spelt[wording]; known {
		return m
	}
	wording = singular(wording)
	if m, known := spelt[wording]; known {
		return m
	}
	rest := strings.FieldsFunc(wording, func(r rune) bool { return strings.ContainsRune(" ,()-", r) })
	rest = slices.DeleteFunc(rest, func(word string) bool { return slices.Contains(descriptions, word) })
	if len(rest) == 1 && spelt[rest[0]].isForm() {
		return spelt[rest[0]]
	}
	return measure{wording, 1}
}

// isForm reports whether the unit is a tablet or a capsule.
func (m measure) isForm() bool { return m.base != anyItem && items[m.base] != nil }

func (m measure) inBase(value ratio) ratio { return value.times(whole(m.factor)) }

// singular folds a text, and reads "tablet(s)" as "tablet".
func singular(text string) string { return strings.ReplaceAll(fold(text), "(s)", "") }

func isMeasure(unit string) bool { return measures[singular(unit)].base != "" }

// unit returns the first wording. Unit has checked that the others say the same.
func (a Amount) unit() string { return cmp.Or(a.Units...) }

// counts reports whether a unit is one item of the bin.
func (d *Draft) counts(unit string) bool {
	base := unitOf(unit).base
	return base == anyItem || len(d.perItem) == 0 && (items[base] != nil || d.vocabulary.listsUnit(unit))
}

func (v *Vocabulary) listsUnit(unit string) bool { return among(v.tables.Units, singular(unit)) }

func (d *Draft) knowsUnit(unit string) bool {
	base := unitOf(unit).base
	return items[base] != nil || isMeasure(unit) || d.perItem[base].known() || d.vocabulary.listsUnit(unit)
}

// Unit reports whether all the wordings of a unit are known to mean the same. The name is
// what the prescriber saw, so "EA" labelled "box of 10 tablets" casts doubt on the code.
// Two units that count, such as EA and tablet, are the same if they are as many items.
func (d *Draft) Unit(where string, wordings ...string) bool {
	size := func(unit string) ratio {
		if isMeasure(unit) {
			return ratio{}
		}
		return d.items(whole(1), unit, d.perItem)
	}
	first := cmp.Or(wordings...)
	meant := unitOf(first)
	return d.lookUp(GapAmount, where, "must be a known unit, and each of its names and codes must be known to mean the same: see the vocabulary's units and per_item", func(unit string) bool {
		return d.knowsUnit(unit) && unitOf(unit) == meant || size(first).equals(size(unit))
	}, wordings...)
}
