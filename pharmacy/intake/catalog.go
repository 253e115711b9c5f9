package intake

import (
	"maps"
	"math/big"
	"slices"
	"strings"
)

// A catalog has each different Drug of all the vocabularies once, however many of them list it.
type catalog struct {
	all []*listing
	// byCode has all that are known by a code. Each is known by its id, with no system.
	byCode map[Code][]*listing
}

// A listing is a Drug that has been checked, and its place in the catalog.
type listing struct {
	Drug
	number  int
	codes   []Code
	perItem map[string]ratio
}

// A drugTable is some of a catalog's drugs, of which no two share a code. The zero drugTable has none.
type drugTable struct {
	catalog *catalog
	// has has a bit for each listing's number. It never changes once the table is made.
	has  *big.Int
	size int
}

func newCatalog() *catalog { return &catalog{byCode: map[Code][]*listing{}} }

func (c *catalog) tableOf(drugs []Drug, complain complaint) drugTable {
	t := drugTable{catalog: c, has: new(big.Int)}
	for _, drug := range drugs {
		t.add(c.listingOf(drug, complain), complain)
	}
	return t
}

func (c *catalog) listingOf(drug Drug, complain complaint) *listing {
	own := Code{Value: drug.ID}.canonical()
	for _, l := range c.byCode[own] {
		if l.ID == drug.ID && slices.Equal(l.Codes, drug.Codes) && maps.Equal(l.PerItem, drug.PerItem) {
			return l
		}
	}
	drug.checkNames(complain)
	l := &listing{Drug: drug, number: len(c.all), codes: []Code{own}, perItem: drug.amounts(complain)}
	for _, text := range drug.Codes {
		system, value, _ := strings.Cut(text, "|")
		l.codes = append(l.codes, Code{system, value}.canonical())
	}
	for _, code := range l.codes {
		c.byCode[code] = append(c.byCode[code], l)
	}
	c.all = append(c.all, l)
	return l
}

// amounts returns PerItem by the smallest unit of each kind.
func (drug Drug) amounts(complain complaint) map[string]ratio {
	perItem := map[string]ratio{}
	for _, unit := range slices.Sorted(maps.Keys(drug.PerItem)) {
		held, err := amountPerItem(unit, drug.PerItem[unit])
		if err != nil {
			complain("drug %s: per_item.%s: %q %v", drug.ID, unit, drug.PerItem[unit], err)
			continue
		}
		held, base := unitOf(unit).inBase(held), unitOf(unit).base
		if other := perItem[base]; other.known() && !other.equals(held) {
			complain("drug %s: per_item.%s: contradicts another unit of its kind", drug.ID, unit)
		}
		perItem[base] = held
	}
	return perItem
}

func (t *drugTable) add(l *listing, complain complaint) {
	for i, code := range l.codes {
		switch other := t.find(code); {
		case other == nil:
		case other.ID == l.ID:
			complain("drug.id: %q is given twice", l.ID)
		case i == 0:
			complain("drug %s: codes: %q is another drug's too", l.ID, "|"+l.ID)
		default:
			complain("drug %s: codes: %q is another drug's too", l.ID, l.Codes[i-1])
		}
	}
	t.has.SetBit(t.has, l.number, 1)
	t.size++
}

// with returns the drugs of both tables. They may both have one, if they say the same of it.
func (t drugTable) with(other drugTable, complain complaint) drugTable {
	if t.size < other.size {
		t, other = other, t
	}
	more := new(big.Int).AndNot(other.has, t.has)
	if more.Sign() != 0 {
		t.has = new(big.Int).Set(t.has)
	}
	for number := range more.BitLen() {
		if more.Bit(number) == 1 {
			t.add(t.catalog.all[number], complain)
		}
	}
	return t
}

// find returns nil if the table has no drug with that code.
func (t drugTable) find(code Code) *listing {
	if t.size == 0 {
		return nil
	}
	for _, l := range t.catalog.byCode[code] {
		if t.has.Bit(l.number) == 1 {
			return l
		}
	}
	return nil
}

// perItem returns nil unless the table has a drug with that id.
func (t drugTable) perItem(id string) map[string]ratio {
	if l := t.find(Code{Value: id}.canonical()); l != nil && l.ID == id {
		return l.perItem
	}
	return nil
}
