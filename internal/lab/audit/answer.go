package audit

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/lab/history"
)

const (
	opOrder    = "order"
	opCancel   = "cancel"
	opOverride = "override"
	opGet      = "get"
	opDoses    = "doses"

	opPrescription = "prescription"
	opEvents       = "events"
	opMovement     = "movement"
	opLink         = "link"
	opUnlink       = "unlink"
	opDischarge    = "discharge"

	pending   = "pending"
	inDoubt   = "in_doubt"
	dispensed = "dispensed"
	rejected  = "rejected"
	failed    = "failed"
)

// answer is an attempt with its body understood.
type answer struct {
	*history.Attempt
	record *record // nil if the status promises none, or it is malformed
	flaw   error   // how the body breaks the contract
	// overrides says that the attempt was at an override. It is put as one at an order with that id.
	overrides bool
}

// record is an order's record, or the answer to a doses read.
type record struct {
	history.Request
	Cell       string     `json:"cell"`
	Admission  int64      `json:"admission"`
	Position   int64      `json:"position"` // 0 if absent
	Moves      int64      `json:"moves"`    // 0 if absent
	AdmittedAt time.Time  `json:"admitted_at"`
	State      string     `json:"state"`
	Reason     string     `json:"reason"`
	DailyTotal int        `json:"daily_total"` // 0 if absent
	Overrides  string     `json:"overrides"`
	Rejection  *rejection `json:"rejection"`
	Replies    struct {
		Formulary json.RawMessage `json:"formulary"`
		Cabinet   json.RawMessage `json:"cabinet"`
		Billing   json.RawMessage `json:"billing"`
		Register  json.RawMessage `json:"register"`
	} `json:"replies"`
	Doses []listedDose `json:"doses"`
	// These are a movement's.
	Movement json.RawMessage `json:"movement"`
	At       string          `json:"at"`
	Effect   string          `json:"effect"`
	// Dose is the one that it has come off, if it named only that one's prescription.
	CountedUnder string `json:"counted_under"`
	Dose         string `json:"dose"`
}

type rejection struct {
	Total    int    `json:"total"`
	MaxDaily int    `json:"max_daily"`
	OrderID  string `json:"order_id"`
	Drug     string `json:"drug"`
}

type listedDose struct {
	history.Request
	AdmittedAt time.Time `json:"admitted_at"`
}

func (r *record) final() bool { return r.acknowledged() || r.State == failed }

func (r *record) acknowledged() bool {
	return r.State == dispensed || r.State == rejected || r.State == recorded
}

func (r *record) reply(s system) json.RawMessage {
	return [systems]json.RawMessage{r.Replies.Formulary, r.Replies.Cabinet, r.Replies.Billing, r.Replies.Register}[s]
}

// refused reports whether the status says that this attempt admitted nothing.
func (a *answer) refused() bool {
	switch a.HTTP {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden,
		http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType, http.StatusUnprocessableEntity:
		return true
	}
	return a.overrides && (a.HTTP == http.StatusNotFound || a.HTTP == http.StatusConflict)
}

func (a *answer) notFound() bool { return a.Op == opGet && a.HTTP == http.StatusNotFound }

func parseAnswers(attempts []history.Attempt) []answer {
	answers := make([]answer, len(attempts))
	inParallel(len(attempts), len(attempts), func(i int) {
		a := &answers[i]
		a.Attempt = &attempts[i]
		if a.overrides = a.Op == opOverride; a.overrides {
			a.Attempt = new(*a.Attempt)
			a.Op, a.Request.OrderID = opOrder, a.Request.OrderID+overrideSuffix
		}
		if a.Op == opMovement {
			a.Attempt = new(*a.Attempt)
			a.Op, a.Request.OrderID = opOrder, a.Request.OrderID+movementSuffix
		}
		a.record, a.flaw = parseBody(a.Attempt)
	})
	return answers
}

func parseBody(a *history.Attempt) (*record, error) {
	if a.Op == opCancel || a.Op == opPrescription || a.Op == opEvents || isOfPatient(a.Op) {
		return nil, nil // The first has only its status, and the others have files of their own.
	}
	if a.Op != opOrder && a.Op != opGet && a.Op != opDoses {
		return nil, fmt.Errorf("unknown op %q", a.Op)
	}
	var problem struct {
		Order *record `json:"order"`
	}
	var err error
	switch {
	case a.HTTP == http.StatusOK, a.Op == opOrder && a.HTTP == http.StatusAccepted:
		err = decode(a.Body, &problem.Order)
	case a.Op == opOrder && a.HTTP == http.StatusFailedDependency:
		err = decode(a.Body, &problem)
	default:
		return nil, nil
	}
	r := problem.Order
	switch {
	case err != nil:
		return nil, err
	case r == nil || r.Cell == "":
		return nil, errors.New("no record, or one without a cell")
	case a.EndUS < a.StartUS:
		return nil, errors.New("the attempt ended before it started")
	case a.Op == opDoses:
		return r, nil
	}
	if r.Movement != nil {
		err = r.asOrder()
	}
	return r, errors.Join(err, checkShape(a, r))
}

func isOfPatient(op string) bool { return op == opLink || op == opUnlink || op == opDischarge }

// decode lets the result point into text, which saves copying a day's orders.
func decode(text []byte, into any) error {
	rest, err := json.Parse(text, into, json.ZeroCopy)
	if err == nil && len(rest) > 0 {
		return errors.New("text after the JSON value")
	}
	return err
}

var statusOfState = map[string]int{
	pending: http.StatusAccepted, inDoubt: http.StatusAccepted,
	recorded: http.StatusOK, dispensed: http.StatusOK, rejected: http.StatusOK, failed: http.StatusFailedDependency,
}

var failureReasons = []string{"blocked", "cancelled", "deadline", "fenced",
	"formulary_unavailable", "cabinet_unavailable", "billing_unavailable", "register_unavailable"}

func checkShape(a *history.Attempt, r *record) error {
	status, known := statusOfState[r.State]
	switch {
	case !known, a.Op == opOrder && a.HTTP != status:
		return fmt.Errorf("state %q", r.State)
	case r.Hospital != a.Request.Hospital, r.OrderID != a.Request.OrderID:
		return fmt.Errorf("the record of %s/%s", r.Hospital, r.OrderID)
	case r.AdmittedAt.IsZero():
		return errors.New("a record without admitted_at")
	case r.State == failed && !slices.Contains(failureReasons, r.Reason):
		return fmt.Errorf("failed for reason %q", r.Reason)
	}
	return nil
}

// sameOrder compares two orders, whichever way their times are spelled.
func sameOrder(a, b history.Request) bool {
	if a.OrderedAt != b.OrderedAt && parseTime(a.OrderedAt).Equal(parseTime(b.OrderedAt)) {
		a.OrderedAt = b.OrderedAt
	}
	return a == b
}

// parseTime gives the zero time for text that is not RFC 3339.
func parseTime(text string) time.Time {
	t, _ := time.Parse(time.RFC3339, strings.ToUpper(text)) // That allows t and z, and package time does not.
	return t
}
