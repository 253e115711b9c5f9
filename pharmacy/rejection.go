package pharmacy

import (
	"fmt"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/once"
)

// A pharmacist may override an order that was rejected for one of these reasons.
const (
	doseLimit   = "dose_limit"
	interaction = "interaction"
)

// The note "rejection" has one of these.
type (
	excess struct {
		Total    int64 `json:"total"`
		MaxDaily int64 `json:"max_daily"`
	}
	clash struct {
		OrderID string `json:"order_id"`
		Drug    string `json:"drug"`
	}
)

func rejectAbove(t *once.Task, maxDaily, total int64) error {
	t.Note("rejection", excess{total, maxDaily})
	return once.Reject(doseLimit)
}

func rejectBeside(t *once.Task, earlier once.Entry[dose]) error {
	t.Note("rejection", clash{earlier.ID, earlier.Tag})
	return once.Reject(interaction)
}

// Why returns the reason, and the facts behind it if there are any.
func (r *Record) Why() string {
	if r.Grounds == "" {
		return r.Reason
	}
	return r.Reason + ", since " + r.Grounds
}

// explainRejection puts the note in words, or returns "" if there is none.
func explainRejection(r *once.Record[order]) string {
	var facts struct {
		excess
		clash
	}
	switch {
	case r.State != Rejected || json.Unmarshal(r.Note("rejection"), &facts) != nil:
		return ""
	case r.Reason == interaction:
		return fmt.Sprintf("it interacts with %s, which order %s released for this patient", facts.Drug, facts.OrderID)
	}
	return fmt.Sprintf("it would bring the patient's daily total to %d, and the limit is %d", facts.Total, facts.MaxDaily)
}
