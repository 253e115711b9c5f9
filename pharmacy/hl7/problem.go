package hl7

import (
	"errors"
	"fmt"
	"log/slog"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
)

// A problem is why an order has not dispensed, as an ERR segment tells it.
type problem struct {
	condition condition
	// reason is for a program, and text for a person.
	reason, text string
	// again says that a resend may get another answer.
	again bool
	// admitted says that the order is stored on a majority.
	admitted bool
}

// A condition is an entry of HL7's table 0357.
type condition struct{ code, name string }

var (
	segmentError    = condition{"100", "Segment sequence error"}
	missingField    = condition{"101", "Required field missing"}
	badField        = condition{"102", "Data type error"}
	unknownValue    = condition{"103", "Table value not found"}
	unknownType     = condition{"200", "Unsupported message type"}
	wrongProcessing = condition{"202", "Unsupported processing id"}
	unknownVersion  = condition{"203", "Unsupported version id"}
	duplicateKey    = condition{"205", "Duplicate key identifier"}
	otherError      = condition{"207", "Application error"}
)

var (
	errTooLong     = final(otherError, "too_long", fmt.Sprintf("a message may be %d KiB long", maxMessageBytes>>10))
	errNoToken     = passing("unauthorized", "MSH-8 must be a valid token, or be empty on a connection with a valid client certificate"+earlierSending)
	errType        = final(unknownType, "unsupported", "MSH-9 must be RDE with O11 or O01, or OMP with O09")
	errVersion     = final(unknownVersion, "unsupported", "MSH-12 must be 2.3 to 2.8")
	errTestMessage = final(wrongProcessing, "unsupported", "MSH-11 must be P: a test message never releases or stops a dose, so try it with `unidose check`")
	errTestSite    = final(wrongProcessing, "unsupported", "MSH-11 and the site's processing_id must be P: a test feed never releases or stops a dose, so try it with `unidose check`")
	errUnheard     = final(unknownValue, "unsupported", "MSH-16 must be AL or ER, or nobody would learn that an order was rejected, unless the site sets reads_outcomes")
	errCount       = final(segmentError, "malformed", fmt.Sprintf("a message must have 1 to %d ORC segments", maxOrders))
	errStray       = final(segmentError, "malformed", "an RXE or RXO must follow its ORC")
	errBrokenName  = final(segmentError, "malformed", "the order's id or its hospital is broken off, so nothing was cancelled")
	errTwice       = final(duplicateKey, "malformed", "order_id is that of another order in this message")
	errBeside      = final(otherError, "not_placed", "this message placed nothing, because of another of its orders")
	errBehind      = passing("not_placed", "waits for an order before it; send the message again")
)

// earlierSending is added to each refusal of a sender, who can't be told whether the order has a record.
const earlierSending = "; an earlier sending may have dispensed, so send this again with the right token, and do not order it anew"

// wrongCell is the reason of an order whose hospital is in another cell.
const wrongCell = "wrong_cell"

// cannotTell is the reason of a message that may be about an earlier order.
const cannotTell = "cannot_tell"

func final(c condition, reason, text string) *problem {
	return &problem{condition: c, reason: reason, text: text}
}

func passing(reason, text string) *problem {
	return &problem{condition: otherError, reason: reason, text: text, again: true}
}

// despite returns the problem, with what its message has done all the same.
func (p *problem) despite(done string) *problem {
	longer := *p
	longer.text += "; " + done
	return &longer
}

var serviceProblems = map[error]problem{
	once.ErrUnsure:          {condition: otherError, reason: "unavailable", again: true},
	once.ErrForbidden:       {condition: otherError, reason: "forbidden"},
	once.ErrTaken:           {condition: duplicateKey, reason: "taken"},
	resend.ErrUndatedHold:   {condition: missingField, reason: "malformed"},
	pharmacy.ErrNothingHeld: {condition: unknownValue, reason: "unsupported"},
	pharmacy.ErrForgotten:   {condition: otherError, reason: "too_old"},
	resend.ErrKeyChanged:    {condition: otherError, reason: cannotTell},
	resend.ErrStillHeld:     {condition: otherError, reason: "conflict"},
	once.ErrTooOld:          {condition: otherError, reason: "too_old"},
	once.ErrTooNew:          {condition: otherError, reason: "too_new"},
	once.ErrUnserved:        {condition: otherError, reason: "unserved"},
	once.ErrNotDue:          {condition: otherError, reason: "not_due"},
	once.ErrExpired:         {condition: otherError, reason: "expired"},
	once.ErrTooLate:         {condition: otherError, reason: "too_late"},
	once.ErrOtherTask:       {condition: otherError, reason: "other_order"},
	once.ErrCannotTell:      {condition: otherError, reason: cannotTell, again: true},
	once.ErrOverloaded:      {condition: otherError, reason: "overloaded", again: true},
	once.ErrUnavailable:     {condition: otherError, reason: "unavailable", again: true},
}

func explainError(err error) *problem {
	if errors.Is(err, once.ErrUnauthorized) {
		return errNoToken
	}
	if errors.Is(err, once.ErrRenamed) { // It is an ErrTaken too, though the order may be this very one.
		return final(otherError, cannotTell, err.Error())
	}
	for known, p := range serviceProblems {
		if errors.Is(err, known) {
			switch p.text = err.Error(); known {
			case once.ErrUnavailable:
				p.text = known.Error() // A sender can do nothing with the cause.
			case once.ErrForbidden:
				p.text += earlierSending
			}
			return &p
		}
	}
	if bad, ok := errors.AsType[*once.FieldError](err); ok {
		return final(badField, "malformed", bad.Error())
	}
	if conflict, ok := errors.AsType[*once.ConflictError](err); ok {
		return final(otherError, "conflict", conflict.Error())
	}
	if elsewhere, ok := errors.AsType[*once.ElsewhereError](err); ok {
		return passing(wrongCell, elsewhere.Error()+"; send it to one of that cell's replicas")
	}
	slog.Error("could not answer an HL7 sender", "error", err)
	return explainError(once.ErrUnavailable)
}

func explainProblem(p intake.Problem) *problem {
	if p.Malformed {
		return final(badField, "malformed", p.Where+" "+p.Why)
	}
	return final(unknownValue, "unsupported", p.Where+" "+p.Why)
}

// explainRefusal is explainError, with the name of the field that set the order's time.
func explainRefusal(err error, period intake.Period) *problem {
	p := explainError(err)
	switch {
	case errors.Is(err, once.ErrNotDue):
		p.text = period.NotBeforeWhere + ": " + p.text
	case errors.Is(err, once.ErrExpired):
		p.text = period.NotAfterWhere + ": " + p.text
	}
	return p
}

// explainRecord returns nil only for an order that has dispensed.
func explainRecord(record *pharmacy.Record) (p *problem) {
	switch record.State {
	case pharmacy.Dispensed:
		return nil
	case pharmacy.Rejected, pharmacy.Failed:
		p = final(otherError, record.Reason, fmt.Sprintf("%s (%s): %s", record.State, record.Why(), record.Doses()))
	default:
		p = passing(record.State, "admitted and not finished; send the message again, and do not order it anew")
		if record.Released() {
			p.text = "its dose has been released, and the order waits for billing or the register; send the message again later, and do not order it anew"
		}
	}
	p.admitted = true
	return p
}
