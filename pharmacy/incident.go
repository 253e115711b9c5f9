package pharmacy

import (
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

// chartExtraDose counts a dose that left the cabinet, and that no record shows.
func chartExtraDose(incident *once.Incident, o order) {
	if incident.Call == cabinet && saysReleased(incident.Truth) && !saysReleased(incident.Believed) {
		chart.Amend(incident, o.patient, o.chartedDrug(), o.dose())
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

// Incident is proof that an outside system did other than an order's record says.
type Incident struct {
	ID     string `json:"id"`
	Kind   string `json:"kind"`
	Call   string `json:"call"`
	System string `json:"system"`
	Order
	Cell string    `json:"cell"`
	At   time.Time `json:"at"`
	// Believed is the reply that the order went by, and Truth the one that the system
	// gave. Each is left out if it is that the call never happened.
	Believed json.RawMessage `json:"believed,omitempty"`
	Truth    json.RawMessage `json:"truth,omitempty"`
	// ExtraDose says that a dose was released which the record does not show. It counts
	// toward the patient's limit.
	ExtraDose bool `json:"extra_dose"`
	// Fault is what the rules did wrong, in an incident of that kind.
	Fault string `json:"fault,omitempty"`
	// Taken says that the proof came in time, and the order went by the true reply.
	Taken bool `json:"taken"`
	// Resolved is the person whose resolution was contradicted.
	Resolved *Signature `json:"resolved,omitempty"`
	// Either a shim brought the proof, or a person with an action log.
	Shim     string     `json:"shim,omitempty"`
	Reporter string     `json:"reporter,omitempty"`
	Closed   *Signature `json:"closed,omitempty"`
}

// Signature says who did something, why and when.
type Signature struct {
	By  string    `json:"by"`
	Why string    `json:"why"`
	At  time.Time `json:"at"`
}

// DecodeIncident reads what that cell's engine keeps of an incident.
func DecodeIncident(cell string, kept *wire.Incident) (Incident, error) {
	var o wire.Order
	if err := o.UnmarshalVT(kept.Request); err != nil {
		return Incident{}, err
	}
	_, amendments := engine.Amendments(Rules, kept)
	hospital, orderID, system := engine.ParseCall(kept.Call)
	return Incident{
		ID: kept.Id, Kind: kept.Kind, Call: kept.Call, System: system, Cell: cell, At: time.UnixMilli(kept.AtMs).UTC(),
		Order: Order{
			Hospital: hospital, OrderID: orderID, Patient: o.Patient, Cabinet: o.Cabinet, Drug: o.Drug,
			Quantity: o.Quantity, OrderedAt: o.OrderedAt,
		},
		Believed: asJSON(kept.Believed), Truth: asJSON(kept.Truth), ExtraDose: len(amendments) > 0, Fault: kept.Fault, Taken: kept.Taken,
		Resolved: signature(kept.Resolved), Shim: kept.Shim, Reporter: kept.Reporter, Closed: signature(kept.Closed),
	}, nil
}

// asJSON quotes a reply that is not JSON, or it would keep the whole list from being shown.
func asJSON(reply []byte) json.RawMessage {
	if len(reply) > 0 && !json.Valid(reply) {
		reply, _ = json.Marshal(string(reply))
	}
	return reply
}

func signature(kept *wire.Signature) *Signature {
	if kept == nil {
		return nil
	}
	return &Signature{kept.By, kept.Why, time.UnixMilli(kept.AtMs).UTC()}
}
