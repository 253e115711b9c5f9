package record

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"reflect"
	"strconv"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// Event is what a tenant's readers are told of a task or an incident.
type Event struct {
	ID     string    `json:"id"`
	Kind   string    `json:"kind"`
	At     time.Time `json:"at"`
	Reason string    `json:"reason,omitempty"`
	// Override is the task's own id, if it is an override. The event then names the task that its sender placed.
	Override string          `json:"override,omitempty"`
	Incident json.RawMessage `json:"incident,omitempty"`
}

// EventFields are the names of an Event's members.
var EventFields = namesOf(reflect.TypeFor[Event]())

// KindOfEvent is empty for one that the application does not show.
func KindOfEvent(definition *app.Definition, kept *wire.TenantEvent) string {
	if kept.Incident != nil {
		return "incident"
	}
	return definition.Event(kept.Request, cmp.Or(kept.Result, definition.Done))
}

// TaskOfEvent returns the id and the request of the task that it is about.
func TaskOfEvent(kept *wire.TenantEvent) (id string, request []byte) {
	if kept.Incident == nil {
		return kept.Id, kept.Request
	}
	_, id, _ = callid.Parse(kept.Incident.Call)
	return id, kept.Incident.Request
}

// ShowEvent returns, as JSON, an Event of that cell with its task's request. A fact's has its notes too.
func ShowEvent(definition *app.Definition, cell, tenant string, kept *wire.TenantEvent) (_ json.RawMessage, err error) {
	id, request := TaskOfEvent(kept)
	shown := Event{Kind: KindOfEvent(definition, kept), At: time.UnixMilli(kept.AtMs).UTC(), Reason: kept.Reason}
	about := cmp.Or(kept.Incident.GetId(), id)
	if kept.Incident.GetRaised() { // Its own id has its task's admission, and a resend after a restore has another.
		about = id + "/" + kept.Incident.Kind
	}
	if kept.Use != 0 {
		about += " " + strconv.FormatUint(kept.Use, 16)
	}
	shown.ID = eventID(tenant, about, shown.Kind)
	for first, isOverride := engine.FirstOf(id); isOverride; first, isOverride = engine.FirstOf(id) {
		shown.Override, id = cmp.Or(shown.Override, id), first
	}
	if kept.Incident != nil {
		if shown.Incident, err = showIncident(definition, cell, kept.Incident, kept.Incident.Told == wire.Incident_AMENDMENT_WITHHELD); err != nil {
			return nil, err
		}
	}
	event, err := WithRequest(definition, shown, tenant, id, request)
	if err != nil || len(kept.Notes) == 0 {
		return event, err
	}
	return fmt.Appendf(event[:len(event)-1], `,"notes":{%s}}`, kept.Notes), nil
}

// eventID is made only of what a move and a restore keep. Its 20 letters and digits fit other protocols' ids.
func eventID(tenant, about, kind string) string {
	sum := sha256.Sum256([]byte(tenant + " " + about + " " + kind))
	return base32.StdEncoding.EncodeToString(sum[:15])[:20]
}
