package settings

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// An order that has one id at one way in and another at the next would leave twice. Each door and each site goes by the
// placer's number unless a key says otherwise, and a key that does shows which of them its hospital uses. So one that still
// goes by the placer's number takes nothing new for that hospital, and a hospital that uses a single one sets a single key.

// NumberIn returns intake.Placer or intake.Filler if an HL7 field has that number of an order's.
func NumberIn(path er7.Path) string {
	if path.Segment != "ORC" {
		return ""
	}
	return map[int]string{2: intake.Placer, 3: intake.Filler}[path.Field]
}

// A feed is a site, as one way in for a hospital's orders.
type feed struct {
	facility string
	key      er7.Path
	// named says that the site is the hospital's own, and not one that takes whoever a message names.
	named bool
}

// yieldsTo reports whether f must take nothing new while the other may. Two that have an equal claim both yield.
func (f feed) yieldsTo(other feed) bool {
	if f.named != other.named {
		return f.key != other.key && other.named
	}
	return f.key != other.key && (NumberIn(f.key) == intake.Placer || NumberIn(other.key) != intake.Placer)
}

// indexed fills in the feeds.
func (k *Keys) indexed() *Keys {
	k.feeds = map[string][]feed{}
	for facility, site := range k.Sites {
		key, _ := er7.ParsePath(site.OrderIDPaths[0]) // It was checked before the cell took it.
		if hospital := cmp.Or(site.Hospital, facility); hospital != AnyFacility {
			k.feeds[hospital] = append(k.feeds[hospital], feed{facility, key, facility != AnyFacility})
		}
		switch {
		case site.Hospital != "":
		case !slices.Equal(site.HospitalPaths, UsualFields()["hospital"]):
			k.feedsOfAll = append(k.feedsOfAll, feed{facility: facility, key: key})
		case facility == AnyFacility:
			k.feedOfRest = []feed{{facility: facility, key: key}}
		}
	}
	return k
}

// feedsOf returns each site that may take a hospital's orders, its own first.
func (k *Keys) feedsOf(hospital string) []feed {
	if _, hasOwnSite := k.Sites[hospital]; hasOwnSite {
		return slices.Concat(k.feeds[hospital], k.feedsOfAll)
	}
	return slices.Concat(k.feeds[hospital], k.feedsOfAll, k.feedOfRest)
}

// HL7Numbers returns NumberIn for the key of each site that may take a hospital's orders. It leaves
// out the site that every file has, which is no sign that the hospital sends HL7.
func (k *Keys) HL7Numbers(hospital string) (numbers []string) {
	for _, f := range k.feedsOf(hospital) {
		if number := NumberIn(f.key); number != intake.Placer || f.facility != AnyFacility || k.Sites[AnyFacility].Hospital != "" {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// BarsHL7 reports whether a hospital's FHIR key is another number than the one at that path.
func (k *Keys) BarsHL7(hospital string, path er7.Path) bool {
	return NumberIn(path) == intake.Placer && k.FHIROrderID(hospital) == intake.Filler
}

// BarsSite reports whether a facility's site, which has that key, yields to another of the hospital's.
func (k *Keys) BarsSite(hospital, facility string, key er7.Path) bool {
	own, all := feed{key: key}, k.feedsOf(hospital)
	if i := slices.IndexFunc(all, func(f feed) bool { return f.facility == facility }); i >= 0 {
		own = all[i]
	}
	return slices.ContainsFunc(all, own.yieldsTo)
}

// NamesItsNumber reports whether an fhir_order_id says which of an order's numbers it chooses. A system does not, nor does ONLY.
func NamesItsNumber(fhirOrderID string) bool {
	return slices.Contains([]string{"", intake.Placer, intake.Filler, Unkeyed}, fhirOrderID)
}
