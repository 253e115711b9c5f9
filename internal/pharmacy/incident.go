package pharmacy

import (
	"fmt"
	"time"

	"github.com/segmentio/encoding/json"

	"unidose/internal/engine"
	"unidose/internal/wire"
)

// statements has, for each system, the fields of a reply that say what happened. The
// others, such as ref, differ between a person's account and the system's own.
var statements = [][]string{
	formulary: {"listed", "max_daily", "interacts", "controlled", "price_cents"},
	cabinet:   {"released", "remaining"},
	billing:   {},
	register:  {"entry"},
}

// Agree implements engine.Program. A field that one reply leaves out contradicts nothing.
func (*order) Agree(system int, believed, truth []byte) bool {
	var a, b map[string]any
	if json.Unmarshal(believed, &a) != nil || json.Unmarshal(truth, &b) != nil {
		return true
	}
	for _, field := range statements[system] {
		if a[field] != nil && b[field] != nil && fmt.Sprint(a[field]) != fmt.Sprint(b[field]) {
			return false
		}
	}
	return true
}

// provesExtraDose reports whether a dose left the cabinet that no record shows.
func provesExtraDose(system string, incident *wire.Incident) bool {
	if system != systems[cabinet].Name || incident.Taken || !saysReleased(incident.Truth) {
		return false
	}
	return incident.Kind == engine.PerformedTwice || !saysReleased(incident.Believed)
}

// saysReleased asks less of a reply than Understands does: the dose counts even if the
// rest of the reply is of no use.
func saysReleased(reply []byte) bool {
	var fields struct {
		Released bool `json:"released"`
	}
	return json.Unmarshal(reply, &fields) == nil && fields.Released
}

// Amend implements engine.Program. It charts an extra dose, and never takes away one
// that a record shows: counting a dose that was not given is the safer mistake.
func (o *order) Amend(incident *wire.Incident, store engine.Store) bool {
	_, orderID, system := engine.ParseCall(incident.Call)
	var chart []byte
	eachDose(store, store.Get(o.Patient), func(dose dose, alone []byte) bool {
		if dose.incident != incident.Id {
			chart = append(chart, alone...)
		}
		return true
	})
	extra := provesExtraDose(system, incident) && !outlived(store, incident.AdmittedMs)
	if extra {
		// With no position, it counts for every order and every read from now on.
		chart = wire.AppendField(chart, wire.ChartDoses, &wire.Dose{
			OrderId: orderID, Drug: o.Drug, Quantity: o.Quantity,
			OrderedAt: o.OrderedAt, AdmittedMs: incident.AdmittedMs, Incident: incident.Id,
		})
	}
	store.Set(o.Patient, chart)
	return extra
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
	hospital, orderID, system := engine.ParseCall(kept.Call)
	return Incident{
		ID: kept.Id, Kind: kept.Kind, Call: kept.Call, System: system, Cell: cell, At: time.UnixMilli(kept.AtMs).UTC(),
		Order: Order{
			Hospital: hospital, OrderID: orderID, Patient: o.Patient, Cabinet: o.Cabinet, Drug: o.Drug,
			Quantity: o.Quantity, OrderedAt: o.OrderedAt,
		},
		Believed: asJSON(kept.Believed), Truth: asJSON(kept.Truth), ExtraDose: provesExtraDose(system, kept), Taken: kept.Taken,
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
