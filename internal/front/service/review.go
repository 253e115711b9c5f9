package service

import (
	"cmp"
	"context"
	"encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// A Review is a record and what has come after it. A final record never changes, so a person
// who saw only that could take an overridden task, or one with an incident, for undone.
type Review struct {
	// Record has its Incidents counted. It is nil for a task that only its incidents tell of.
	Record *record.Record
	// Override is the last of the task's overrides, or nil.
	Override *record.Record
	// TooOld says that the task was rejected, and it is too late to override that.
	TooOld bool
}

// Review is for a page that keeps asking, so the trail notes it once a minute. Whoever may resolve
// needs no other role to see a task that they can act on, or what came of an act.
func (s Service) Review(ctx context.Context, grant access.Grant, tenant, id string) (_ Review, incidents []json.RawMessage, _ error) {
	role := access.Reading
	if !grant.Has(role) {
		role = access.Resolving
	}
	task, err := s.find(ctx, grant, role, tenant, id)
	if err != nil {
		return Review{}, nil, err
	}
	reviews := []Review{{}}
	if task != nil {
		if reviews, err = s.withSequels(ctx, grant, tenant, task); err != nil {
			return Review{}, nil, err
		}
	}
	if role == access.Resolving && !s.concernsResolvers(reviews[0]) {
		return Review{}, nil, ErrForbidden
	}
	incidents, err = s.incidentsOf(ctx, grant, tenant, id)
	if task != nil {
		err = cmp.Or(err, s.noteList(ctx, []*wire.Event{eventOf(grant, s.App.Words.Task, tenant, task.Subject(), id)}))
	} else if len(incidents) == 0 {
		err = cmp.Or(err, s.Worded(ErrNotFound))
	}
	return reviews[0], incidents, err
}

// concernsResolvers takes in anybody's act, since one's own is not kept if it came just after that.
func (s Service) concernsResolvers(r Review) bool {
	switch task := r.Record; {
	case task == nil:
		return false
	case task.EndedMs == 0, len(task.Resolutions) > 0, task.Overriding != nil, task.Cancellation != nil:
		return true
	default:
		return s.isOverridable(task)
	}
}

// Reviews is List, with what has come after each record.
func (s Service) Reviews(ctx context.Context, grant access.Grant, q ListQuery) (_ []Review, next string, _ error) {
	list, err := s.List(ctx, grant, q)
	if err != nil {
		return nil, "", err
	}
	reviews, err := s.withSequels(ctx, grant, q.Tenant, list.Records...)
	return reviews, list.Next, err
}

// withSequels must follow the read that found the tasks.
func (s Service) withSequels(ctx context.Context, grant access.Grant, tenant string, tasks ...*record.Record) ([]Review, error) {
	reviews, overrides := make([]Review, len(tasks)), make([][]engine.Lookup, len(tasks))
	incidents := map[string]int{}
	look := func(e *engine.Engine) {
		for i, task := range tasks {
			id := task.Id
			incidents[id], overrides[i] = len(e.IncidentsOf(tenant, id)), nil
			reviews[i].TooOld = s.isOverridable(task) && e.IsTooOldToOverride(&task.Task)
			for n := 0; task.Result == engine.Rejected && n < len(s.App.Overridable); n++ {
				id += engine.OverrideSuffix
				incidents[id], overrides[i] = len(e.IncidentsOf(tenant, id)), append(overrides[i], e.BeginLookup(tenant, id))
			}
		}
	}
	return reviews, s.fetch(ctx, grant, tenant, look, func(view *engine.View) (bytes int, err error) {
		for i, task := range tasks {
			task.Incidents, reviews[i].Record = incidents[task.Id], task
			for _, lookup := range overrides[i] {
				encoded := lookup.Record(view)
				if encoded == nil {
					break
				}
				if reviews[i].Override, err = record.Decode(s.App, encoded); err != nil {
					return 0, err
				}
				bytes += len(encoded)
				reviews[i].Override.Incidents = incidents[reviews[i].Override.Id]
			}
		}
		return bytes, nil
	})
}
