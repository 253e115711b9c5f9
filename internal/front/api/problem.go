package api

import (
	"errors"
	"log/slog"
	"net/http"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// A problem is an error in the form of RFC 9457.
type problem struct {
	Type   string           `json:"type"`
	Title  string           `json:"title"`
	Status int              `json:"status"`
	Detail string           `json:"detail"`
	Field  string           `json:"field,omitempty"`
	Order  *pharmacy.Record `json:"order,omitempty"`
}

func (p *problem) Error() string { return p.Detail }

var (
	errUncleanPath  = &problem{Status: http.StatusBadRequest, Detail: "hospital, order_id and patient must not be empty or dots alone"}
	errNotObject    = &problem{Status: http.StatusBadRequest, Detail: "the body must be one JSON object"}
	errQuery        = &problem{Status: http.StatusBadRequest, Detail: "an order takes no query parameters"}
	errUnauthorized = &problem{Status: http.StatusUnauthorized, Detail: "Authorization must be Bearer and a valid token"}
	errNoRoute      = &problem{Status: http.StatusNotFound, Detail: "there is no such route"}
	errMethod       = &problem{Status: http.StatusMethodNotAllowed, Detail: "this route does not take that method"}
	errNotJSON      = &problem{Status: http.StatusUnsupportedMediaType, Detail: "Content-Type must be application/json"}
)

var statuses = map[error]int{
	httpdoor.ErrCutShort:   http.StatusBadRequest,
	httpdoor.ErrTooLarge:   http.StatusRequestEntityTooLarge,
	access.ErrUnsure:       http.StatusServiceUnavailable,
	service.ErrForbidden:   http.StatusForbidden,
	service.ErrNotFound:    http.StatusNotFound,
	service.ErrNoIncident:  http.StatusConflict,
	service.ErrNotInDoubt:  http.StatusConflict,
	service.ErrOutOfStep:   http.StatusConflict,
	service.ErrTaken:       http.StatusUnprocessableEntity,
	service.ErrTooOld:      http.StatusUnprocessableEntity,
	service.ErrTooNew:      http.StatusUnprocessableEntity,
	service.ErrOverloaded:  http.StatusTooManyRequests,
	service.ErrUnavailable: http.StatusServiceUnavailable,
}

func explain(err error) problem {
	if errors.Is(err, access.ErrUnauthorized) {
		return *errUnauthorized
	}
	if p, ok := errors.AsType[*problem](err); ok {
		return *p
	}
	if halted, ok := errors.AsType[*service.HaltedError](err); ok {
		return problem{Status: http.StatusServiceUnavailable, Detail: halted.Error()}
	}
	if declined, ok := errors.AsType[*service.DeclinedError](err); ok {
		return problem{Status: http.StatusConflict, Detail: declined.Error()}
	}
	for known, status := range statuses {
		if errors.Is(err, known) {
			return problem{Status: status, Detail: known.Error()}
		}
	}
	if bad, ok := errors.AsType[*pharmacy.FieldError](err); ok {
		return problem{Status: http.StatusBadRequest, Detail: bad.Error(), Field: bad.Field}
	}
	slog.Error("could not answer a client", "error", err)
	return problem{Status: http.StatusServiceUnavailable, Detail: service.ErrUnavailable.Error()}
}

func writeError(w http.ResponseWriter, err error) {
	p := explain(err)
	p.Type, p.Title = "about:blank", http.StatusText(p.Status)
	_ = write(w, p.Status, "application/problem+json", p) // Its record has been decoded, so it encodes.
}
