package callee

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/once/strictjson"
)

var (
	errDisproved   = errors.New("its task has an incident that goes against its record: see that service's incidents")
	errUnexplained = errors.New("its task took effect in a way that the service's restore could not explain: see that service's incidents")
	errOverridden  = errors.New("its task was rejected, but has an override that may have taken effect")
)

// replyOf takes a final record.
func (c *Callee) replyOf(ctx context.Context, tenant, id string, record onceclient.Record) (_ []byte, err error) {
	var known []onceclient.Incident
	if record.Incidents > 0 {
		if known, err = c.route().IncidentsOf(ctx, tenant, id); err != nil {
			return nil, fmt.Errorf("reading its task's incidents: %w", err)
		}
	}
	return answerIn(record, known)
}

// answerIn believes a record only if the service itself still does. Any other leaves the call in doubt.
func answerIn(record onceclient.Record, known []onceclient.Incident) ([]byte, error) {
	contradicts := func(incident onceclient.Incident) bool { return goesAgainst(incident, record.State) }
	switch {
	case record.State == engine.Unexplained:
		return nil, errUnexplained
	case record.OverriddenBy != "":
		return nil, errOverridden
	case slices.ContainsFunc(known, contradicts), record.State == onceclient.Failed && record.Incidents > 0:
		return nil, errDisproved
	case record.State == onceclient.Failed:
		return nil, fmt.Errorf("its task failed as %s, so %w", record.Reason, app.ErrNotPerformed)
	}
	return fitted(record.JSON)
}

// goesAgainst reports whether the task may have ended otherwise had it known what the incident proves. That more was done leaves a success true.
func goesAgainst(incident onceclient.Incident, state onceclient.State) bool {
	switch {
	case incident.Taken, incident.Kind == incidents.RulesFault, gjson.GetBytes(incident.JSON, "raised").Bool():
		return false
	case state == onceclient.Rejected:
		return true
	}
	return slices.Contains([]string{incidents.PerformedButVoid, incidents.DifferentReply, incidents.DifferentRequest}, incident.Kind)
}

// leftOutName names the member that lists those which a reply had no room for.
const leftOutName = "left_out"

// fitted returns the record within a reply's limits, which each of its own replies may come up to.
// Those go first, and then its longest other members.
func fitted(record []byte) ([]byte, error) {
	if len(record) <= wire.MaxReplyBytes && strictjson.Check(record) == nil {
		return record, nil
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal(record, &members); err != nil {
		return nil, fmt.Errorf("reading its task's record: %w", err)
	}
	burden := func(name string) int {
		if name == "replies" || strictjson.Check(fmt.Appendf(nil, "[%s]", members[name])) != nil {
			return len(record)
		}
		return len(members[name])
	}
	names := slices.SortedFunc(maps.Keys(members), func(a, b string) int { return cmp.Or(cmp.Compare(burden(b), burden(a)), cmp.Compare(a, b)) })
	names = slices.DeleteFunc(names, func(name string) bool { return name == "state" })
	for i, name := range names {
		delete(members, name)
		members[leftOutName], _ = json.Marshal(names[:i+1]) // Text can't fail.
		if reply, err := json.Marshal(members); err == nil && len(reply) <= wire.MaxReplyBytes && strictjson.Check(reply) == nil {
			return reply, nil
		}
	}
	return record, nil // It is a bad reply.
}
