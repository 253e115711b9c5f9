package api

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// maxDeferredWait is the longest that the client of a deferred task is told to stay away.
const maxDeferredWait = 10 * time.Minute

func (a *api) submit(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tenant, id := a.service.PathOf(r)
	if err := a.service.Allow(grant, access.Submitting, tenant); err != nil {
		return err
	}
	body, err := readJSON(w, r, httpdoor.MaxBodyBytes)
	if err != nil {
		return err
	}
	request, refusal := a.service.Parse(tenant, id, body)
	if err := a.service.UnlessResent(r.Context(), grant, tenant, id, request, refusal); err != nil {
		return err
	}
	task, err := a.service.Submit(r.Context(), grant, tenant, id, request, httpdoor.PreferredWait(r))
	if err != nil {
		return err
	}
	return a.writeOutcome(w, task)
}

// writeOutcome answers the submission of a task that was admitted.
func (a *api) writeOutcome(w http.ResponseWriter, task *record.Record) error {
	flagSequel(w, task)
	status, retryAfter, err := a.statusOf(task)
	if err != nil {
		return err
	}
	if retryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(retryAfter))
	}
	return writeRecord(w, status, task)
}

// statusOf says how to answer the submission of a task that was admitted. retryAfter is in seconds, or 0.
func (a *api) statusOf(task *record.Record) (status, retryAfter int, err error) {
	switch task.State() {
	case engine.Failed:
		detail := a.service.Worded(service.ErrFailed).Error() + ": " + task.Reason
		if task.Incidents > 0 {
			detail = a.service.App.Disproved(engine.Failed, task.Reason)
		}
		return 0, 0, &problem{Status: http.StatusFailedDependency, Detail: detail, task: task}
	case record.Pending, record.InDoubt:
		if task.Parked {
			// The longer that a system has been away, the longer it is likely to stay so.
			retryAfter = int(min(max(time.Since(task.AdmittedAt())/2, time.Second), maxDeferredWait).Seconds())
		}
		return http.StatusAccepted, retryAfter, nil
	}
	return http.StatusOK, 0, nil
}

func (a *api) getTask(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tenant, id := a.service.PathOf(r)
	task, err := a.service.Get(r.Context(), grant, tenant, id)
	if err != nil {
		return err
	}
	flagSequel(w, task)
	return writeRecord(w, http.StatusOK, task)
}

// flagSequel tells what has happened since a task ended. It uses headers, because a final record never changes.
func flagSequel(w http.ResponseWriter, task *record.Record) {
	if task.Incidents > 0 {
		w.Header().Set("Unidose-Incidents", strconv.Itoa(task.Incidents))
	}
	if task.Override != nil {
		w.Header().Set("Unidose-Overridden-By", task.Override.Id)
	}
}

func (a *api) listOfTask(list func(ctx context.Context, grant access.Grant, tenant, id string) ([]json.RawMessage, error)) httpdoor.Handler {
	return func(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
		tenant, id := a.service.PathOf(r)
		items, err := list(r.Context(), grant, tenant, id)
		if err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, items)
	}
}

// recordSpace saves each answer its largest allocation.
var recordSpace = sync.Pool{New: func() any { return new([2 * record.UsualBytes]byte) }}

func writeRecord(w http.ResponseWriter, status int, task *record.Record) error {
	space := recordSpace.Get().(*[2 * record.UsualBytes]byte)
	defer recordSpace.Put(space)
	body, err := task.AppendJSON(space[:0])
	if err == nil {
		httpdoor.Write(w, status, "application/json", body)
	}
	return err
}
