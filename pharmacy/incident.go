package pharmacy

import (
	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/once"
)

// chartExtraDose counts a dose that left the cabinet, and that no record shows.
func chartExtraDose(incident *once.Incident, o order) {
	if incident.Call == cabinet && saysReleased(incident.Truth) && !saysReleased(incident.Believed) {
		chart.Amend(incident, o.patient, o.chartedDrug(), o.dose())
		if o.prescription != "" {
			prescriptions.Amend(incident, o.prescription)
		}
	}
}

// saysReleased asks less of a reply than the rules do: the dose counts even if the
// rest of the reply is of no use.
func saysReleased(reply []byte) bool {
	var fields struct {
		Released bool `json:"released"`
	}
	return json.Unmarshal(reply, &fields) == nil && fields.Released
}
