// Package zcall is the HL7 v2 form of a call to an outside system, and of its
// answer. HL7 has no message for "perform this once" or "settle that", so the
// type and one segment are local, and each JSON field travels as an OBX.
//
//	MSH|^~\&|payments||card||20270104083000+0000||ZCL^Z01|CONTROL|P|2.5.1
//	ZCL|CALL
//	OBX|1|NM|cents||250
//
//	MSH|^~\&|card||payments||20270104083000+0000||ACK^Z01^ACK|OTHER|P|2.5.1
//	MSA|AA|CONTROL|
//	ZCL|CALL|PERFORMED
//	OBX|1|ID|approved||Y
package zcall

import (
	"errors"
	"fmt"

	"larchfield.example/unidose/once/er7"
)

const (
	name                        = "ZCL"
	performEvent, settleEvent   = "Z01", "Z02"
	performedResult, voidResult = "PERFORMED", "VOID"
)

// The errors of DecodeAnswer that say something about the call.
var (
	ErrNoAnswer   = errors.New("the ACK is no answer")
	ErrUnreadable = errors.New("the call was performed")
)

// Question asks that a call be performed or, with no Request, settled.
type Question struct {
	Call    string
	Request []byte
}

// Encode returns the question's message from the named application to the named system.
func (q Question) Encode(application, system, controlID string) ([]byte, error) {
	header := er7.Header{Application: er7.Text(application), ToApplication: er7.Text(system), Type: er7.Text(name, performEvent), ControlID: controlID}
	if len(q.Request) == 0 {
		header.Type = er7.Text(name, settleEvent)
		return er7.Append(header.Start(), name, er7.Text(q.Call)), nil
	}
	message, err := appendObservations(er7.Append(header.Start(), name, er7.Text(q.Call)), q.Request)
	return er7.Declared(message), err
}

// DecodeQuestion is the reverse of Encode.
func DecodeQuestion(message er7.Message) (q Question, err error) {
	calls, event := message.All(name), message.Header().Component(9, 2)
	if len(calls) != 1 || message.Header().Field(9) != name || event != performEvent && event != settleEvent {
		return q, errors.New("a message must be ZCL^Z01 or ZCL^Z02, with one ZCL segment")
	}
	q.Call = Code(calls[0], 1)
	if event == performEvent {
		q.Request, err = readObservations(message)
	}
	return q, err
}

// EncodeAnswer returns the ACK of the question that had the given header. With
// no reply, it says that the call is void.
func EncodeAnswer(header er7.Segment, call string, reply []byte) ([]byte, error) {
	ack := er7.Acknowledge(header, er7.AA, "")
	if len(reply) == 0 {
		return er7.Append(ack, name, er7.Text(call), voidResult), nil
	}
	return appendObservations(er7.Append(ack, name, er7.Text(call), performedResult), reply)
}

// CallOf returns the call that a message names, or "".
func CallOf(message er7.Message) string {
	if calls := message.All(name); len(calls) > 0 {
		return Code(calls[0], 1)
	}
	return ""
}

// ProofIn returns the call that any ACK says was performed, and as much of its reply as can be read.
// The reply is nil if it says no such thing.
func ProofIn(ack er7.Message) (call string, reply []byte) {
	if calls := ack.All(name); len(calls) == 1 && Code(calls[0], 2) == performedResult {
		call = Code(calls[0], 1)
		reply, _ = readObservations(ack) // The cell decides what it proves.
	}
	return call, reply
}

// DecodeAnswer reads the ACK of this question: its reply, or nil if the call is
// void. Whatever is not plainly one or the other is an error. A bare AA is none
// of them either, since an interface engine gives that for a message merely queued.
// With ErrUnreadable comes as much of the reply as could be read.
func (q Question) DecodeAnswer(ack er7.Message) (reply []byte, err error) {
	statuses, calls := ack.All("MSA"), ack.All(name)
	switch {
	case len(statuses) != 1 || Code(statuses[0], 1) != er7.AA:
		return nil, fmt.Errorf("%w: MSA-1 is not AA", ErrNoAnswer)
	case len(calls) == 0:
		return nil, fmt.Errorf("%w: it has no ZCL", ErrNoAnswer)
	case len(calls) != 1 || Code(calls[0], 1) != q.Call:
		return nil, errors.New("ZCL-1 does not name the call")
	case Code(calls[0], 2) == performedResult:
		if reply, err = readObservations(ack); err != nil {
			return reply, fmt.Errorf("%w, but %w", ErrUnreadable, err)
		}
		return reply, nil
	case Code(calls[0], 2) == voidResult && len(q.Request) == 0 && len(ack.All("OBX"))+len(errorsIn(ack)) == 0:
		return nil, nil
	}
	return nil, errors.New("ZCL-2 is neither PERFORMED nor a settle's VOID")
}
