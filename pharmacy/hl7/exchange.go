package hl7

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
)

const (
	// outcomeWait is how long orders are waited for after their CA. It outlasts the
	// usual deadline, since this sender is not held up meanwhile.
	outcomeWait = 2 * time.Minute
	// slowCommit tells a cell that is too slow for a sending with no wait from one that has refused it.
	slowCommit = time.Second
	// never is one of the conditions of MSH-15 and MSH-16.
	never = "NE"
)

// An exchange is one message and its acknowledgments.
type exchange struct {
	service Service
	header  er7.Segment
	// facility is the hospital that the header names, for a message that is read no further.
	facility string
	grant    once.Grant
	// known says that the message had a valid token.
	known bool
	// refusal is what is wrong with the message as a whole.
	refusal *problem
	orders  []*order
	// owesOutcome says that answer has left an ACK for outcome to give.
	owesOutcome bool
}

// An order is one ORC group, and what is known of it so far.
type order struct {
	pharmacy.Order
	// sequence counts the message's ORC segments from 1.
	sequence int
	// group is its ORC and the segments after that. scope is what is read for it, of those and of the head.
	group, scope er7.Message
	period       intake.Period
	// formers has what each key that its site has had makes of it, unless that key is the same as today's.
	formers []resend.Former
	// subject is its patient, if that is known to be the hospital's own number.
	subject string
	reading resend.Reading
	// cancels says that it asks for its order to be stopped, and withdrawal is how.
	cancels    bool
	withdrawal pharmacy.Withdrawal
	// unapplied says that it was read for another hospital than this replica's file gives its site.
	unapplied bool
	// running, unless nil, will give its outcome.
	running pharmacy.Running
	// change, unless nil, is what it does to the prescription that has its id. resumes says that it only ends a hold.
	change  *pharmacy.Change
	resumes bool
	// restated is nil unless a hold has its order beside it.
	restated *restatement
	// notice, unless nil, is all that it says: it is no order. inRepeatedHour says that its time is the later of two.
	notice         *pharmacy.Notice
	inRepeatedHour bool
	// formerly has a movement as each key that its site has had reads it, if that gives it another id.
	formerly []formerMovement
	// dated is how exactly its as_of is known.
	dated pharmacy.RoughTime
	// remark is what an AA should add, such as that it has cancelled an id which has no order.
	remark string
	// problems has all that a thorough reading has found.
	problems []*problem
	// problem is why it has not dispensed, or been stopped. It is also nil until it is placed.
	problem *problem
	// refusal, unless nil, becomes its problem if it turns out not to be a resend, or to cancel an id that has no order.
	refusal *problem
	// idInUse says that it was refused though its id has a record, whose text may have been lost.
	idInUse bool
}

func (o *order) orc() er7.Segment { return o.group[0] }

// open reads and checks a whole message, and places nothing. The token is in MSH-8. If
// that is empty, authenticate goes by the connection's client certificate.
func (d *Door) open(ctx context.Context, authenticate func(token string) (once.Grant, error), p content) *exchange {
	x := &exchange{service: d.service, header: p.header}
	site := d.sites.of(p.message.Header())
	x.facility = cmp.Or(site.hospital, valueOf(x.header, 4).String())
	grant, denial := authenticate(valueOf(x.header, 8).String())
	if x.grant, x.known = grant, denial == nil; x.known {
		err := d.read(ctx, x, p)
		if err == nil {
			err = d.readLaterStops(ctx, x, p)
		}
		if err != nil {
			x.orders, x.refusal = nil, explainError(err)
		}
	} else {
		var about pharmacy.Order
		if x.refusal = p.damage; p.damage == nil {
			x.refusal, about = explainError(denial), d.firstOrder(p.message)
		}
		denial = x.noteRefusal(denial, about)
	}
	unrecorded := errors.Is(denial, once.ErrUnavailable)
	for _, o := range x.orders {
		unrecorded = unrecorded || errors.Is(x.noteRefusal(x.allows(o), o.about()), once.ErrUnavailable)
	}
	if unrecorded {
		x.orders, x.refusal = nil, explainError(once.ErrUnavailable)
	}
	return x
}

func (x *exchange) allows(o *order) error {
	if o.cancels || o.resumes || o.sequence == 0 {
		return nil // A pharmacist may send these too, and their refusal is noted when they are sent.
	}
	return x.service.MaySubmit(x.grant, o.Hospital)
}

// answer places the orders and returns the first ACK, or nil if the sender wants none.
func (x *exchange) answer(ctx context.Context) []byte {
	defer x.noteRefused()
	onAccept, onOutcome := ackConditions(x.header)
	if onAccept != "" || onOutcome != "" {
		return x.accept(ctx, cmp.Or(onAccept, never), cmp.Or(onOutcome, never))
	}
	ctx = once.Hasty(ctx)   // Until it has this ACK, the sender holds back every later dose.
	if len(x.orders) == 1 { // None waits behind it.
		x.admit(ctx, waits{now: once.DefaultWait})
	} else {
		x.admit(ctx, waits{later: once.DefaultWait})
		x.await(ctx, once.DefaultWait)
	}
	return x.acknowledge(outcomeCodes)
}

// accept is enhanced mode's first step. A sender whose order is not stored is told
// even if it asked for silence, which it would take for success.
func (x *exchange) accept(ctx context.Context, onAccept, onOutcome string) []byte {
	if onOutcome == never {
		x.admit(ctx, waits{})
	} else {
		x.admit(ctx, waits{later: outcomeWait})
	}
	switch admitted := x.admitted() || wants(onOutcome, false) && x.isPartlyStored() && !x.hasRefusedOrder(); {
	case !admitted && x.isPartlyStored():
		x.await(ctx, outcomeWait)
		return x.acknowledge(outcomeCodes)
	case !admitted && onAccept == never:
		return x.acknowledge(outcomeCodes)
	case !admitted:
		return x.acknowledge(acceptCodes)
	}
	x.owesOutcome = onOutcome != never
	if !wants(onAccept, true) {
		return nil
	}
	return er7.Acknowledge(x.header, er7.CA, "")
}

// outcome returns enhanced mode's second ACK, or nil if the sender wants none.
func (x *exchange) outcome(ctx context.Context) []byte {
	x.await(ctx, outcomeWait)
	if _, onOutcome := ackConditions(x.header); !wants(onOutcome, len(x.troubled()) == 0) {
		return nil
	}
	return x.acknowledge(outcomeCodes)
}

// ackConditions returns MSH-15 and MSH-16, whose rule takes them in any case.
func ackConditions(header er7.Segment) (onAccept, onOutcome string) {
	return strings.ToUpper(valueOf(header, 15).String()), strings.ToUpper(valueOf(header, 16).String())
}

func wants(condition string, success bool) bool {
	switch condition {
	case never:
		return false
	case "ER":
		return !success
	case "SU":
		return success
	}
	return true
}

// waits say how long an order is waited for: now, as it is placed, or else later by await.
type waits struct{ now, later time.Duration }

// admit places the orders one after another, and stops at one that may not have been admitted.
// Another cell's order holds back only its own hospital's, since no cell would ever get past it.
func (x *exchange) admit(ctx context.Context, wait waits) {
	stalled := false
	var elsewhere []string
	for _, o := range cancellationsFirst(x.orders) {
		switch {
		case o.problem != nil:
		case stalled || slices.Contains(elsewhere, o.Hospital):
			o.problem = errBehind
		default:
			if x.place(ctx, o, wait); o.problem != nil && o.problem.reason == wrongCell {
				elsewhere = append(elsewhere, o.Hospital)
			} else {
				stalled = o.problem != nil && o.problem.again && !o.problem.admitted
			}
		}
	}
}

// await hears the end of each admitted order that has not ended. One that an earlier message admitted is placed again for that.
func (x *exchange) await(ctx context.Context, wait time.Duration) {
	deadline := time.Now().Add(wait)
	for _, o := range x.troubled() {
		if o.running != nil {
			x.conclude(o, o.hear(o.running.Outcome(ctx)))
		} else if o.isUnfinished() {
			x.place(ctx, o, waits{now: max(0, time.Until(deadline))})
		}
	}
}

func (o *order) isUnfinished() bool { return o.problem != nil && o.problem.again && o.problem.admitted }

// send sets the order's problem, unless it returns an error.
func (x *exchange) send(ctx context.Context, o *order, wait waits) error {
	switch {
	case o.notice != nil:
		return x.notify(ctx, o, wait.now)
	case o.cancels:
		return x.cancel(ctx, o, wait.now)
	case o.change != nil:
		return x.prescribe(ctx, o, wait)
	case wait.later == 0:
		return o.hear(o.reading.Place(ctx, x.service, x.grant, o.Order, wait.now))
	}
	record, running, err := x.service.Begin(ctx, x.grant, o.Order, wait.later)
	switch {
	case running != nil:
		o.running, o.problem = running, errRunning
		return nil
	case err != nil:
		record, err = o.reading.Reconsider(ctx, x.service, x.grant, o.Order, 0, err)
	}
	return o.hear(record, err)
}

var errRunning = explainRecord(&pharmacy.Record{State: pharmacy.Pending})

func (o *order) hear(record *pharmacy.Record, err error) error {
	if err == nil {
		o.problem = explainRecord(record)
	}
	return err
}

func (x *exchange) place(ctx context.Context, o *order, wait waits) {
	began := time.Now()
	err := x.send(ctx, o, wait)
	if ranOutOfTime := wait.now == 0 && time.Since(began) > slowCommit; ranOutOfTime && errors.Is(err, once.ErrUnavailable) {
		err = x.send(ctx, o, waits{now: once.DefaultWait})
	}
	x.conclude(o, err)
}

// conclude turns an error of the order's placing into its problem.
func (x *exchange) conclude(o *order, err error) {
	switch unsure, isUnsure := errors.AsType[*resend.CannotTell](err); {
	case err == nil:
	case isUnsure:
		o.problem = passing(cannotTell, cmp.Or(unsure.Where, "the message")+" "+unsure.Error())
	case o.refusal != nil && pharmacy.IsNoResend(err):
		o.problem, o.idInUse = o.refusal, errors.Is(err, once.ErrTaken)
	case errors.Is(err, once.ErrUnauthorized) && o.problem != nil && o.problem.admitted:
		// The token ended while the order ran. A refusal would say that nothing was placed.
	default:
		o.problem = explainRefusal(x.noteRefusal(err, o.about()), o.period)
	}
}

// admitted reports whether every order is stored on a majority.
func (x *exchange) admitted() bool {
	for _, o := range x.troubled() {
		if !o.problem.admitted {
			return false
		}
	}
	return true
}

// isPartlyStored reports whether some of the message is stored, and the rest is refused for good.
// A CE is then false of it. So is a CA, which says that every order is stored, unless only cancellations are refused.
func (x *exchange) isPartlyStored() bool {
	stored := false
	for _, o := range x.orders {
		switch {
		case o.problem == nil, o.problem.admitted:
			stored = true
		case o.problem.again:
			return false
		}
	}
	return stored
}

func (x *exchange) hasRefusedOrder() bool {
	return slices.ContainsFunc(x.orders, func(o *order) bool { return o.problem != nil && !o.problem.admitted && !o.cancels })
}

// troubled returns the orders that have not dispensed. A refusal of the whole
// message stands in as an order with no sequence, unless some order may be a resend.
func (x *exchange) troubled() (orders []*order) {
	if x.refusal != nil && !slices.ContainsFunc(x.orders, func(o *order) bool { return o.problem != x.refusal }) {
		return []*order{{problem: x.refusal, idInUse: slices.ContainsFunc(x.orders, func(o *order) bool { return o.idInUse })}}
	}
	for _, o := range x.orders {
		if o.problem != nil {
			orders = append(orders, o)
		}
	}
	return orders
}
