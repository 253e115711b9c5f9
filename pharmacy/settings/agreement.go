package settings

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// An order that has one id in HL7 and another in FHIR would leave twice. Both doors go by the placer's number unless a key
// says otherwise, and a key that does shows which door its hospital uses. So the door that still goes by the placer's
// number takes nothing new for that hospital, and one that uses a single door sets a single key.

// NumberIn returns intake.Placer or intake.Filler if an HL7 field has that number of an order's.
func NumberIn(path er7.Path) string {
	if path.Segment != "ORC" {
		return ""
	}
	return map[int]string{2: intake.Placer, 3: intake.Filler}[path.Field]
}

// HL7Numbers returns NumberIn for the key of each site that may take a hospital's orders. It leaves
// out the site that every file has, which is no sign that the hospital sends HL7.
func (k *Keys) HL7Numbers(hospital string) (numbers []string) {
	_, hasOwnSite := k.Sites[hospital]
	for facility, site := range k.Sites {
		path, _ := er7.ParsePath(site.OrderIDPaths[0]) // It was checked before the cell took it.
		number, named := NumberIn(path), cmp.Or(site.Hospital, facility)
		switch byFacility := slices.Equal(site.HospitalPaths, UsualFields()["hospital"]); {
		case named == AnyFacility && number == intake.Placer:
		case named == hospital, site.Hospital == "" && !byFacility, named == AnyFacility && !hasOwnSite:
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
