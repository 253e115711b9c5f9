package pharmacy

import (
	"fmt"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/once"
)

// A pharmacist may override an order that was rejected for one of these reasons.
const (
	doseLimit   = "dose_limit"
	interaction = "interaction"
	tooSoon     = "too_soon"
)

// Nobody may override these.
const (
	notPrescribed  = "not_prescribed"
	courseComplete = "course_complete"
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
	// A misfit has the one member that its reason needs.
	misfit struct {
		PrescriptionIs string `json:"prescription_is,omitempty"`
		MaxDoses       int64  `json:"max_doses,omitempty"`
		NotBefore      string `json:"not_before,omitempty"`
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

func rejectUnprescribed(t *once.Task, lack string) error {
	t.Note("rejection", misfit{PrescriptionIs: lack})
	return once.Reject(notPrescribed)
}

func rejectComplete(t *once.Task, maxDoses int64) error {
	t.Note("rejection", misfit{MaxDoses: maxDoses})
	return once.Reject(courseComplete)
}

func rejectUntil(t *once.Task, due time.Time) error {
	t.Note("rejection", misfit{NotBefore: due.UTC().Format(time.RFC3339Nano)})
	return once.Reject(tooSoon)
}

// overriddenClash is zero unless the order overrides a rejection for an interaction.
func overriddenClash(t *once.Task) clash {
	note := t.WaivedNote(interaction, "rejection")
	if note == nil {
		return clash{}
	}
	var shown clash
	_ = json.Unmarshal(note, &shown) // What is damaged names no drug.
	return shown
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
		misfit
	}
	switch {
	case r.State != Rejected || json.Unmarshal(r.Note("rejection"), &facts) != nil:
		return ""
	case r.Reason == notPrescribed:
		return "its prescription is " + facts.PrescriptionIs
	case r.Reason == courseComplete:
		return fmt.Sprintf("all %d doses of its prescription have been released", facts.MaxDoses)
	case r.Reason == tooSoon:
		return "its prescription allows no further dose before " + facts.NotBefore
	case r.Reason == interaction:
		return fmt.Sprintf("it interacts with %s, which order %s released for this patient", facts.Drug, facts.OrderID)
	}
	return fmt.Sprintf("it would bring the patient's daily total to %d, and the limit is %d", facts.Total, facts.MaxDaily)
}
