package operator

import (
	"context"
	"maps"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/onceclient"
)

// A reading is what one pass over a log has found.
type reading struct {
	*actionlog.Index
	// wanted has what the log says of the calls that were asked for.
	wanted   actionlog.Findings
	torn     []byte
	contents contents
	foreign  actionlog.Foreign
	// tenants has those with a line, but for the instance's own. It ends once it has too many.
	tenants map[string]bool
}

// readLog reads the whole log, and shows each line to watch too.
func (r Reconciliation) readLog(wanted map[string]bool, watch func(*outside.Action)) (*reading, error) {
	log, seen := &reading{Index: actionlog.NewIndex(), wanted: actionlog.Findings{}, contents: contents{log: r.Log}, tenants: map[string]bool{}}, map[uint64]bool{}
	listed := slices.Sorted(slices.Values(r.Tenants))
	var err error
	log.torn, err = actionlog.Read(r.App, r.System, r.Log, func(action *outside.Action, at actionlog.Extent) error {
		log.Add(action)
		log.contents.add(action, at)
		r.noteForeign(&log.foreign, action)
		if tenant := callid.Tenant(action.Call); len(log.tenants) <= maxLoggedTenants && !log.tenants[tenant] {
			if _, own := slices.BinarySearch(listed, tenant); !own && app.CheckName("tenant", tenant) == nil {
				log.tenants[strings.Clone(tenant)] = true
			}
		}
		watch(action)
		if !wanted[action.Call] {
			return nil
		}
		return log.wanted.Add(action, seen)
	})
	log.Seal()
	log.contents.seal()
	return log, err
}

func (r Reconciliation) noteForeign(f *actionlog.Foreign, action *outside.Action) {
	if !actionlog.Performed(action) || engine.IsCallID(r.App.Rules, action.Call) {
		return
	}
	changes, isAct := false, false
	for i, spec := range r.App.Rules.Calls() {
		if callid.System(spec.Name) != r.System || spec.Harmless || r.App.Rules.ChangedNothing(i, action.Reply) {
			continue
		}
		changes = true
		isAct = isAct || r.App.Rules.Rebuild(i, action.Request, 0) != nil
	}
	if changes {
		f.Add(action.Call, isAct)
	}
}

// maxLoggedTenants keeps a query short. A log with more that its instance does not list is held against every record.
const maxLoggedTenants = 64

// listNarrowly names the tenants that the log has, since it may be another instance's.
func listNarrowly(ctx context.Context, service Service, replicaURL, label string, after uint64, parked string, logged map[string]bool) (onceclient.CallAttempts, error) {
	if len(logged) > maxLoggedTenants {
		return ListAttempts(ctx, service, replicaURL, label, after, parked)
	}
	return service.NarrowAttempts(ctx, replicaURL, label, after, parked, slices.Sorted(maps.Keys(logged)))
}

func ListAttempts(ctx context.Context, service Service, replicaURL, system string, after uint64, parked string) (onceclient.CallAttempts, error) {
	if parked != "" {
		return service.ParkedAttempts(ctx, replicaURL, system, parked)
	}
	return service.CallAttempts(ctx, replicaURL, system, after)
}
