package fhir

import (
	"errors"
	"log/slog"
	"net/http"
	"slices"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/resend"
)

// maxIssues keeps an answer from outgrowing its request.
const maxIssues = 20

// An outcome is an error in the form of an OperationOutcome.
type outcome struct {
	status int
	issues []r4.OperationOutcomeIssue
}

func (o *outcome) Error() string { return *o.issues[0].Diagnostics }

func refuse(status int, code r4.IssueType, text string) *outcome {
	issue := r4.OperationOutcomeIssue{Severity: r4.IssueSeverityError, Code: code, Diagnostics: &text}
	return &outcome{status, []r4.OperationOutcomeIssue{issue}}
}

// add notes a problem with the element at a FHIRPath. It must not quote a value.
func (o *outcome) add(code r4.IssueType, path, problem string) {
	if len(o.issues) < maxIssues {
		o.issues = append(o.issues, r4.OperationOutcomeIssue{
			Severity: r4.IssueSeverityError, Code: code, Diagnostics: new(path + " " + problem), Expression: []string{path},
		})
	}
}

// err returns nil unless there is an issue.
func (o *outcome) err() error {
	if len(o.issues) == 0 {
		return nil
	}
	return o
}

var (
	errNotObject     = refuse(http.StatusBadRequest, r4.IssueTypeStructure, "the body must be one JSON object, in UTF-8")
	errCondition     = refuse(http.StatusBadRequest, r4.IssueTypeNotSupported, "If-None-Exist must be identifier=[SYSTEM|]VALUE, naming this resource's own identifier")
	errQuery         = refuse(http.StatusBadRequest, r4.IssueTypeNotSupported, "a create or a read takes no parameter but _format and _pretty")
	errDigest        = refuse(http.StatusBadRequest, r4.IssueTypeNotSupported, "that id is a digest, and its dose may have left: a cancellation must give the order's identifier, and an extra dose is found by patient")
	errPatientIDs    = refuse(http.StatusBadRequest, r4.IssueTypeNotSupported, "a search by patient or subject takes a Patient's id, which this hospital's vocabulary does not count as its own number: read the patient's doses through the JSON API")
	errUnauthorized  = refuse(http.StatusUnauthorized, r4.IssueTypeLogin, "Authorization must be Bearer and a valid token")
	errNoRoute       = refuse(http.StatusNotFound, r4.IssueTypeNotSupported, "there is no such interaction: the base is /fhir/HOSPITAL, and /fhir/metadata lists what it can do")
	errNotAcceptable = refuse(http.StatusNotAcceptable, r4.IssueTypeNotSupported, "the only format is "+mediaType)
	errNotJSON       = refuse(http.StatusUnsupportedMediaType, r4.IssueTypeNotSupported, "Content-Type must be "+mediaType)
	errUnavailable   = refuse(http.StatusServiceUnavailable, r4.IssueTypeTransient, once.ErrUnavailable.Error())
)

// outcomes words some of the library's errors in FHIR's terms.
var outcomes = map[error]*outcome{
	once.ErrUnauthorized: errUnauthorized,
	once.ErrNoRoute:      errNoRoute,
	once.ErrTaken:        unprocessable(r4.IssueTypeDuplicate, identifierPath, "is taken by a different order"),
	once.ErrTooOld:       unprocessable(r4.IssueTypeBusinessRule, authoredOnPath, "is too long ago for a new order, or is before a restore that may have lost its cancellation"),
	once.ErrTooNew:       unprocessable(r4.IssueTypeBusinessRule, authoredOnPath, "is too far ahead"),
	once.ErrUnavailable:  errUnavailable,
	resend.ErrIsAnOrder:  errIsAnOrder,
}

// codes has the errors whose own text will do.
var codes = map[error]struct {
	status int
	issue  r4.IssueType
}{
	once.ErrCutShort:      {http.StatusBadRequest, r4.IssueTypeStructure},
	once.ErrEncoding:      {http.StatusUnsupportedMediaType, r4.IssueTypeNotSupported},
	once.ErrTooLarge:      {http.StatusRequestEntityTooLarge, r4.IssueTypeTooLong},
	once.ErrUnsure:        {http.StatusServiceUnavailable, r4.IssueTypeTransient},
	once.ErrForbidden:     {http.StatusForbidden, r4.IssueTypeForbidden},
	once.ErrNotFound:      {http.StatusNotFound, r4.IssueTypeNotFound},
	once.ErrTooLate:       {http.StatusConflict, r4.IssueTypeConflict},
	once.ErrOtherTask:     {http.StatusUnprocessableEntity, r4.IssueTypeBusinessRule},
	pharmacy.ErrForgotten: {http.StatusUnprocessableEntity, r4.IssueTypeExpired},
	resend.ErrKeyChanged:  {http.StatusUnprocessableEntity, r4.IssueTypeBusinessRule},
	resend.ErrStillHeld:   {http.StatusUnprocessableEntity, r4.IssueTypeInvariant},
	once.ErrUnserved:      {http.StatusUnprocessableEntity, r4.IssueTypeBusinessRule},
	once.ErrOverloaded:    {http.StatusTooManyRequests, r4.IssueTypeThrottled},
}

func unprocessable(code r4.IssueType, path, problem string) *outcome {
	o := &outcome{status: http.StatusUnprocessableEntity}
	o.add(code, path, problem)
	return o
}

func explain(err error) *outcome {
	if o, ok := errors.AsType[*outcome](err); ok {
		return o
	}
	if errors.Is(err, once.ErrRenamed) { // It is an ErrTaken too.
		return unprocessable(r4.IssueTypeDuplicate, identifierPath, "is refused, since "+err.Error())
	}
	for known, o := range outcomes {
		if errors.Is(err, known) {
			return o
		}
	}
	for known, code := range codes {
		if errors.Is(err, known) {
			return refuse(code.status, code.issue, err.Error())
		}
	}
	if elsewhere, ok := errors.AsType[*once.ElsewhereError](err); ok && elsewhere.Located {
		return refuse(http.StatusTemporaryRedirect, r4.IssueTypeTransient, elsewhere.Error())
	} else if ok {
		return refuse(http.StatusServiceUnavailable, r4.IssueTypeTransient, elsewhere.Error()+", which this replica's configuration lacks")
	}
	if conflict, ok := errors.AsType[*once.ConflictError](err); ok {
		return refuse(http.StatusUnprocessableEntity, r4.IssueTypeInvariant, conflict.Error())
	}
	if bad, ok := errors.AsType[*once.FieldError](err); ok {
		return refuse(http.StatusBadRequest, r4.IssueTypeValue, bad.Error())
	}
	slog.Error("could not answer a FHIR client", "error", err)
	return errUnavailable
}

func writeError(w http.ResponseWriter, r *http.Request, err error) {
	if errors.Is(err, once.ErrNoRoute) && !takesJSON(r) {
		err = errNotAcceptable
	}
	o := explain(err)
	_ = write(w, o.status, r4.OperationOutcome{Issue: o.issues}) // It holds only text, so it encodes.
}

// despite returns a refusal, with what its request has done all the same.
func despite(err error, done string) error {
	refusal := *explain(err)
	refusal.issues = append(slices.Clip(refusal.issues), r4.OperationOutcomeIssue{Severity: r4.IssueSeverityInformation, Code: r4.IssueTypeInformational, Diagnostics: &done})
	return &refusal
}
