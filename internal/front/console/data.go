package console

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/setup/access"
)

// listed is the number of tasks on a page.
const listed = 50

// A user is the holder of a token. The counts are of that token's tenants.
type user struct {
	Name       string   `json:"name"`
	Tenants    []string `json:"tenants"`
	MayCancel  bool     `json:"may_cancel"`
	MayResolve bool     `json:"may_resolve"`
	InDoubt    int      `json:"in_doubt"`
	Incidents  int      `json:"incidents"`
	// Failures says whose the cell's recent ones are: "own", "others", or "" if this replica can't tell.
	Failures string `json:"failures"`
	// FailedAt is the tenant that had the latest of its own, if this replica knows.
	FailedAt string `json:"failed_at,omitempty"`
}

type overview struct {
	*health.Report
	User        user   `json:"user"`
	VersionText string `json:"version"`
}

// cell is for any token, as /v1/status is.
func (c console) cell(_ *http.Request, grant access.Grant) (any, error) {
	report, err := c.watch.Read()
	if err != nil {
		return nil, err
	}
	u := user{Name: grant.Name, Tenants: grant.Tenants(), MayResolve: grant.Has(access.Resolving)}
	u.MayCancel = u.MayResolve || grant.Has(access.Submitting)
	u.Failures, u.FailedAt = whose(report.Failures, grant.Covers), lastToFail(report.Failures, grant.Covers)
	for tenant, waiting := range report.Attention {
		if grant.Covers(tenant) {
			u.InDoubt, u.Incidents = u.InDoubt+waiting.InDoubt, u.Incidents+waiting.Incidents
		}
	}
	return overview{report, u, report.Version.Text()}, nil
}

func lastToFail(failures engine.Failures, covers func(tenant string) bool) (last string) {
	for tenant, ms := range failures.LatestMS {
		if covers(tenant) && cmp.Or(cmp.Compare(ms, failures.LatestMS[last]), cmp.Compare(tenant, last)) > 0 {
			last = tenant
		}
	}
	return last
}

func whose(failures engine.Failures, covers func(tenant string) bool) string {
	switch {
	case lastToFail(failures, covers) != "":
		return "own"
	case failures.UnknownMS == 0:
		return "others"
	case covers(access.AllTenants):
		return "own"
	}
	return ""
}

// serving is for the pages of other replicas, which look for one to send a person to. It says no more than /readyz tells anybody.
func (c console) serving(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if report, err := c.watch.Read(); err != nil || !report.Serving {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

type review struct {
	Record *record.Record `json:"record"`
	record.Timeline
	Challenged bool `json:"challenged"`
	// Cancellation is there even if it has not ended the task.
	Cancellation *record.Signature `json:"cancellation,omitempty"`
	Override     *review           `json:"override,omitempty"`
	TooOld       bool              `json:"too_old,omitempty"`
}

func show(r service.Review) *review {
	if r.Record == nil {
		return nil
	}
	return &review{r.Record, r.Record.Timeline(), r.Record.Incidents > 0, record.SignatureOf(r.Record.Cancellation), show(service.Review{Record: r.Override}), r.TooOld}
}

func (c console) task(r *http.Request, grant access.Grant) (any, error) {
	tenant, id := c.service.PathOf(r)
	found, incidents, err := c.service.Review(r.Context(), grant, tenant, id)
	if err != nil {
		return nil, err
	}
	return map[string]any{"review": show(found), "incidents": incidents}, nil
}

func (c console) tasks(r *http.Request, grant access.Grant) (any, error) {
	query := r.URL.Query()
	tenant, _ := c.service.PathOf(r)
	found, next, err := c.service.Reviews(r.Context(), grant, service.ListQuery{
		Tenant: tenant, Subject: query.Get(c.service.App.Words.Subject), States: query["state"], Limit: listed, After: query.Get("after"),
	})
	if err != nil {
		return nil, err
	}
	reviews := make([]*review, len(found))
	for i := range found {
		reviews[i] = show(found[i])
	}
	return map[string]any{"reviews": reviews, "next": next}, nil
}

func (c console) data(read func(*http.Request, access.Grant) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := c.guard.Serve(w, r, func(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
			body, err := read(r, grant)
			if err == nil {
				write(w, http.StatusOK, body)
			}
			return err
		})
		if err != nil {
			problem := map[string]string{"detail": err.Error()}
			if elsewhere, ok := errors.AsType[*service.ElsewhereError](err); ok {
				problem["url"] = httpdoor.AnyReplica(c.guard.Node, elsewhere.Cell)
			}
			write(w, status(err), problem)
		}
	}
}

func write(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // A page that has gone will ask again.
}

func status(err error) int {
	_, malformed := errors.AsType[*app.FieldError](err)
	_, elsewhere := errors.AsType[*service.ElsewhereError](err)
	switch {
	case errors.Is(err, access.ErrUnauthorized):
		return http.StatusUnauthorized
	case errors.Is(err, service.ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, service.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, service.ErrOverloaded):
		return http.StatusTooManyRequests
	case elsewhere:
		return http.StatusMisdirectedRequest
	case malformed:
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}
