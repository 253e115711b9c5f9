package settings

import (
	"cmp"
	"encoding/json"
	"maps"
	"reflect"
	"slices"

	"larchfield.example/unidose/pharmacy/intake"
)

// Keys are the settings that say which order a message means. A resend that was named otherwise would
// be a second dose. So a cell keeps them in its log, and no replica goes by its own file's.
type Keys struct {
	// Sites has one for AnyFacility, and one for each facility that differs from that.
	Sites map[string]Naming `json:"hl7_site"`
	// FHIR is the same for hospitals.
	FHIR map[string]string `json:"fhir_order_id"`

	// feeds has the sites that name each hospital. feedsOfAll read the hospital in the message, and feedOfRest in a facility that has no site.
	feeds                  map[string][]feed
	feedsOfAll, feedOfRest []feed
}

// A Naming is a Site's part of the Keys.
type Naming struct {
	Hospital      string   `json:"hospital,omitempty"`
	HospitalPaths []string `json:"fields.hospital"`
	OrderIDPaths  []string `json:"fields.order_id"`
}

// Unkeyed is the fhir_order_id of a cell from before that setting. It knew an order by all its identifiers.
const Unkeyed = "any"

func (s Site) naming() Naming {
	fields := UsualFields()
	maps.Copy(fields, s.Fields)
	return Naming{s.Hospital, fields["hospital"], fields["order_id"]}
}

func (t *Tables) keys() *Keys {
	keys := &Keys{Sites: map[string]Naming{AnyFacility: Site{}.naming()}, FHIR: map[string]string{intake.AnyHospital: ""}}
	for _, site := range t.Sites {
		keys.Sites[site.Name()] = site.naming()
	}
	for _, vocabulary := range t.Vocabularies {
		for _, hospital := range vocabulary.Hospitals {
			keys.FHIR[hospital] = cmp.Or(vocabulary.FHIROrderID, keys.FHIR[hospital])
		}
	}
	dropUsual(keys.Sites, AnyFacility)
	dropUsual(keys.FHIR, intake.AnyHospital)
	return keys
}

// dropUsual keeps a table that sets no key from changing the cell's text.
func dropUsual[T any](all map[string]T, usual string) {
	maps.DeleteFunc(all, func(name string, value T) bool { return name != usual && reflect.DeepEqual(value, all[usual]) })
}

// Namings is the text of the Keys that a cell keeps.
func (t *Tables) Namings() string {
	text, _ := json.Marshal(t.keys()) // It holds only text, and its keys are sorted.
	return string(text)
}

// KeysIn undoes Namings. A text of format 12 has only the sites, or nothing if its cell went by its files.
func (t *Tables) KeysIn(text string) (*Keys, error) {
	unkeyed := &Keys{FHIR: map[string]string{intake.AnyHospital: Unkeyed}}
	if text == "" {
		unkeyed.Sites = t.keys().Sites
		for facility, naming := range unkeyed.Sites { // That file may have listed either number too.
			naming.OrderIDPaths = slices.Concat(naming.OrderIDPaths, []string{"ORC-2", "ORC-3"})
			unkeyed.Sites[facility] = naming
		}
		return unkeyed.indexed(), nil
	}
	if keys := new(Keys); json.Unmarshal([]byte(text), keys) == nil && keys.Sites != nil {
		return keys.indexed(), nil
	}
	if err := json.Unmarshal([]byte(text), &unkeyed.Sites); err != nil {
		return nil, err
	}
	return unkeyed.indexed(), nil
}

// FHIROrderID returns that setting of a hospital.
func (k *Keys) FHIROrderID(hospital string) string {
	if key, listed := k.FHIR[hospital]; listed {
		return key
	}
	return k.FHIR[intake.AnyHospital]
}

// NamingSites returns sites that have only these keys.
func (k *Keys) NamingSites() (sites []Site) {
	for facility, n := range k.Sites {
		sites = append(sites, Site{Facility: facility, Hospital: n.Hospital, Fields: map[string][]string{"hospital": n.HospitalPaths, "order_id": n.OrderIDPaths}})
	}
	return sites
}
