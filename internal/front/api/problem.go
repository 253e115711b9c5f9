package api

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// A problem is an error in the form of RFC 9457.
type problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
	Field  string `json:"field,omitempty"`
	Cause  string `json:"cause,omitempty"`
	// task is shown under the application's word for one.
	task *record.Record
}

func (p *problem) Error() string { return p.Detail }

var (
	errUnauthorized = &problem{Status: http.StatusUnauthorized, Detail: "Authorization must be Bearer and a valid token"}
	errMethod       = &problem{Status: http.StatusMethodNotAllowed, Detail: "this route does not take that method"}
	errNotJSON      = &problem{Status: http.StatusUnsupportedMediaType, Detail: "Content-Type must be application/json"}
	errNotLines     = &problem{Status: http.StatusUnsupportedMediaType, Detail: "Content-Type must be " + linesType}
)

var statuses = map[error]int{
	httpdoor.ErrCutShort:     http.StatusBadRequest,
	httpdoor.ErrEncoding:     http.StatusUnsupportedMediaType,
	httpdoor.ErrTooLarge:     http.StatusRequestEntityTooLarge,
	access.ErrUnsure:         http.StatusServiceUnavailable,
	service.ErrForbidden:     http.StatusForbidden,
	httpdoor.ErrNoRoute:      http.StatusNotFound,
	service.ErrNotDue:        http.StatusUnprocessableEntity,
	service.ErrExpired:       http.StatusUnprocessableEntity,
	service.ErrNotFound:      http.StatusNotFound,
	service.ErrNoIncident:    http.StatusConflict,
	service.ErrNotInDoubt:    http.StatusConflict,
	service.ErrRedelivered:   http.StatusUnprocessableEntity,
	service.ErrOtherInstance: http.StatusUnprocessableEntity,
	service.ErrReplied:       http.StatusUnprocessableEntity,
	service.ErrOutOfStep:     http.StatusConflict,
	service.ErrTaken:         http.StatusUnprocessableEntity,
	service.ErrTooLate:       http.StatusConflict,
	service.ErrTooOld:        http.StatusUnprocessableEntity,
	service.ErrUnserved:      http.StatusUnprocessableEntity,
	service.ErrTooNew:        http.StatusUnprocessableEntity,
	service.ErrUnavailable:   http.StatusServiceUnavailable,

	service.ErrCannotTell:     http.StatusServiceUnavailable,
	service.ErrOtherTask:      http.StatusUnprocessableEntity,
	service.ErrNotOverridable: http.StatusConflict,
	service.ErrWasCancelled:   http.StatusConflict,
}

// causes marks the refusals that time or an operator may end, since a sending that is still on its way may then be admitted.
var causes = map[error]string{
	service.ErrTooNew:   "too_early",
	service.ErrNotDue:   "too_early",
	service.ErrTooOld:   "too_old",
	service.ErrUnserved: "unserved",
}

func (a *api) explain(err error) problem {
	if cause, ok := errors.AsType[service.OverloadedError](err); ok { // It is first, because it must be cheap.
		return problem{Status: http.StatusTooManyRequests, Detail: a.service.Worded(service.ErrOverloaded).Error(), Cause: string(cause)}
	}
	if errors.Is(err, access.ErrUnauthorized) {
		return *errUnauthorized
	}
	if p, ok := errors.AsType[*problem](err); ok {
		return *p
	}
	if halted, ok := errors.AsType[*service.HaltedError](err); ok {
		return problem{Status: http.StatusServiceUnavailable, Detail: halted.Error()}
	}
	if gone, ok := errors.AsType[*service.GoneError](err); ok {
		return problem{Status: http.StatusGone, Detail: gone.Error()}
	}
	if declined, ok := errors.AsType[*service.DeclinedError](err); ok {
		return problem{Status: http.StatusConflict, Detail: declined.Error()}
	}
	if conflict, ok := errors.AsType[*service.ConflictError](err); ok {
		return problem{Status: http.StatusUnprocessableEntity, Detail: conflict.Why}
	}
	if missing, ok := errors.AsType[host.NotFoundError](err); ok {
		return problem{Status: http.StatusNotFound, Detail: missing.Error()}
	}
	if errors.Is(err, service.ErrAlreadyClosed) {
		return problem{Status: http.StatusConflict, Detail: err.Error(), Cause: "already_closed"}
	}
	if known := service.ErrTooOld; errors.Is(err, known) { // It has other words after a restore.
		return problem{Status: statuses[known], Detail: err.Error(), Cause: causes[known]}
	}
	for known, status := range statuses {
		if errors.Is(err, known) {
			return problem{Status: status, Detail: a.service.Worded(known).Error(), Cause: causes[known]}
		}
	}
	if bad, ok := errors.AsType[*app.FieldError](err); ok {
		return problem{Status: http.StatusBadRequest, Detail: bad.Error(), Field: bad.Field}
	}
	slog.Error("could not answer a client", "error", err)
	return problem{Status: http.StatusServiceUnavailable, Detail: service.ErrUnavailable.Error()}
}

func (a *api) writeError(w http.ResponseWriter, err error) {
	status, body := a.encodeError(err)
	httpdoor.Write(w, status, "application/problem+json", body)
}

func (a *api) encodeError(err error) (status int, body []byte) {
	p := a.explain(err)
	p.Type, p.Title = "about:blank", http.StatusText(p.Status)
	body, _ = json.Marshal(p) // It holds only text and a number.
	if p.task != nil {
		shown, err := p.task.MarshalJSON()
		if err != nil {
			return a.encodeError(err)
		}
		body = fmt.Appendf(body[:len(body)-1], `,"%s":%s}`, a.words.Task, shown)
	}
	return p.Status, body
}
