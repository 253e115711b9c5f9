package pharmacy

import (
	"context"
	"time"

	"larchfield.example/unidose/once"
)

// A Notice is a message that tells of a patient or of a cabinet, as HL7's and FHIR's doors read it. It has
// at most one of its parts. With none it changes nothing, as a transfer does.
type Notice struct {
	Link      *Link      `json:"link,omitempty"`
	Discharge *Discharge `json:"discharge,omitempty"`
	Movement  *Movement  `json:"movement,omitempty"`
}

// Check foresees each refusal that doesn't depend on the cell's state.
func (n Notice) Check() (err error) {
	switch {
	case n.Link != nil:
		_, err = n.Link.Change()
	case n.Discharge != nil:
		_, err = n.Discharge.Change()
	case n.Movement != nil:
		_, err = n.Movement.Request()
	}
	return err
}

// Noticed is what has come of a Notice.
type Noticed struct {
	// Unsettled is as in a Linkage. Unlinked says that a pharmacist has undone the link since its date.
	Unsettled, Unlinked bool
	UnlinkedAsOf        time.Time
	Movement            *MovementRecord
}

// Notify does what the notice says, for that hospital.
func (s Service) Notify(ctx context.Context, grant once.Grant, hospital string, n Notice, wait time.Duration) (Noticed, error) {
	switch {
	case n.Link != nil:
		shown, err := s.Link(ctx, grant, *n.Link, wait)
		if err != nil {
			return Noticed{}, err
		}
		asOf, _ := ParseDate(shown.AsOf)
		return Noticed{Unsettled: shown.Unsettled, Unlinked: !shown.Linked, UnlinkedAsOf: asOf}, nil
	case n.Discharge != nil:
		shown, err := s.Discharge(ctx, grant, *n.Discharge, wait)
		return Noticed{Unsettled: err == nil && shown.Unsettled}, err
	case n.Movement != nil:
		record, err := s.Report(ctx, grant, *n.Movement, wait)
		return Noticed{Movement: record}, err
	}
	return Noticed{}, s.MayTellOfPatients(grant, hospital)
}

// Undated is the as_of of a stop or a link that has none. To refuse either would let doses leave, and at this date it undoes nothing.
const Undated = "1970-01-01T00:00:00Z"

// Nobody is the By of a movement whose message names no one.
const Nobody = "unknown"
