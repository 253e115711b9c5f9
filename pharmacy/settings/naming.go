package settings

import (
	"encoding/json"
	"maps"
	"reflect"
)

// A Naming is the part of a Site that says which order a message means. A resend that was named otherwise
// would be a second dose. So a cell keeps the namings in its log, and no replica goes by its own file's.
type Naming struct {
	Hospital      string   `json:"hospital,omitempty"`
	HospitalPaths []string `json:"fields.hospital"`
	OrderIDPaths  []string `json:"fields.order_id"`
}

func (s Site) naming() Naming {
	fields := UsualFields()
	maps.Copy(fields, s.Fields)
	return Naming{s.Hospital, fields["hospital"], fields["order_id"]}
}

// Namings is the text that a cell keeps. It leaves out a site that names its orders as all others do.
func (t *Tables) Namings() string {
	all := map[string]Naming{AnyFacility: Site{}.naming()}
	for _, site := range t.Sites {
		all[site.Name()] = site.naming()
	}
	maps.DeleteFunc(all, func(facility string, naming Naming) bool {
		return facility != AnyFacility && reflect.DeepEqual(naming, all[AnyFacility])
	})
	text, _ := json.Marshal(all) // It holds only text, and its keys are sorted.
	return string(text)
}

// NamingSites returns sites that have only the namings in that text.
func NamingSites(namings string) (sites []Site, err error) {
	var all map[string]Naming
	err = json.Unmarshal([]byte(namings), &all)
	for facility, n := range all {
		sites = append(sites, Site{Facility: facility, Hospital: n.Hospital, Fields: map[string][]string{"hospital": n.HospitalPaths, "order_id": n.OrderIDPaths}})
	}
	return sites, err
}
