package record

import (
	"strconv"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// Incident is proof that an outside system did other than a task's record says.
type Incident struct {
	ID     string    `json:"id"`
	Kind   string    `json:"kind"`
	Call   string    `json:"call"`
	System string    `json:"system"`
	Cell   string    `json:"cell"`
	At     time.Time `json:"at"`
	// Instance is the one of that system which the call went to, unless that has no name.
	Instance string `json:"instance,omitempty"`
	// Believed is the reply that the task went by, and Truth the one that the system
	// gave. Each is left out if it is that the call never happened.
	Believed json.RawMessage `json:"believed,omitempty"`
	Truth    json.RawMessage `json:"truth,omitempty"`
	// Sent and Logged are the call's request as the record shows it and as an action log does, if they differ.
	Sent   json.RawMessage `json:"sent,omitempty"`
	Logged json.RawMessage `json:"logged,omitempty"`
	// Fault is what the rules did wrong, in an incident of that kind.
	Fault string `json:"fault,omitempty"`
	// Raised says that the rules raised it, under a kind of their own. No call went wrong.
	Raised bool `json:"raised,omitempty"`
	// Taken says that the proof came in time, and the task went by the true reply.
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

// ShowIncident returns, as JSON, an Incident that the cell's engine keeps, with its task's
// request. The member Words.Amended says whether it added to a history what the task's
// record does not show.
func ShowIncident(definition *app.Definition, cell string, kept *wire.Incident) (json.RawMessage, error) {
	return showIncident(definition, cell, kept, false)
}

func showIncident(definition *app.Definition, cell string, kept *wire.Incident, withheld bool) (json.RawMessage, error) {
	tenant, id, system := callid.Parse(kept.Call)
	shown, err := WithRequest(definition, Incident{
		ID: kept.Id, Kind: kept.Kind, Call: kept.Call, System: system, Instance: kept.Instance, Cell: cell, At: time.UnixMilli(kept.AtMs).UTC(),
		Believed: asJSON(kept.Believed), Truth: asJSON(kept.Truth), Fault: kept.Fault, Raised: kept.Raised, Taken: kept.Taken,
		Sent: asJSON(kept.SentRequest), Logged: asJSON(kept.LoggedRequest),
		Resolved: SignatureOf(kept.Resolved), Shim: kept.Shim, Reporter: kept.Reporter, Closed: SignatureOf(kept.Closed),
	}, tenant, id, kept.Request)
	if err != nil {
		return nil, err
	}
	_, amendments := engine.Amendments(definition.Rules, kept)
	shown[len(shown)-1] = ','
	return append(strconv.AppendBool(appendName(shown, definition.Words.Amended), len(amendments) > 0 && !withheld), '}'), nil
}

// asJSON quotes a reply that is not JSON, or it would keep the whole list from being shown.
func asJSON(reply []byte) json.RawMessage {
	if len(reply) > 0 && !json.Valid(reply) {
		reply, _ = json.Marshal(string(reply))
	}
	return reply
}

// SignatureOf returns nil for nil.
func SignatureOf(kept *wire.Signature) *Signature {
	if kept == nil {
		return nil
	}
	return &Signature{kept.By, kept.Why, time.UnixMilli(kept.AtMs).UTC()}
}
