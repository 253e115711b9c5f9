package connector

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"regexp"
	"strings"
	"sync"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/zcall"
	"larchfield.example/unidose/internal/sys/spool"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
)

// maxUnanswered bounds the calls that a Connection holds. The cells' windows are
// far smaller, so only a system that has left that many unanswered meets it.
const maxUnanswered = 1 << 17

// hl7 sends HL7 v2 messages down one MLLP socket, without waiting for their ACKs.
// Each has a control id of its own, and only MSA-2 says which one an ACK answers.
type hl7 struct {
	*spool.Spool
	reader *mllp.Reader
	// limited lets an endless frame be given up on, which sets ended.
	limited *io.LimitedReader
	ended   bool

	application, system string

	mu         sync.Mutex
	unanswered map[string]zcall.Question // by control id
}

func newHL7(socket net.Conn, application, system string) *hl7 {
	limited := &io.LimitedReader{R: socket}
	return &hl7{
		Spool: spool.New(socket), reader: mllp.NewReader(limited, maxMessageBytes), limited: limited,
		application: application, system: system, unanswered: map[string]zcall.Question{},
	}
}

func (h *hl7) Send(votes []*batch.Vote) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var frames []byte
	for _, vote := range votes {
		question, controlID := zcall.Question{Call: strings.Clone(vote.Call), Request: bytes.Clone(vote.Request)}, er7.NewControlID()
		message, err := question.Encode(h.application, h.system, controlID)
		if err != nil || len(h.unanswered) == maxUnanswered {
			// To skip it would let later calls pass it.
			slog.Error("hanging up on a call that cannot be sent", "unanswered", len(h.unanswered), "error", err)
			h.Close()
			return
		}
		h.unanswered[controlID] = question
		frames = mllp.Append(frames, message)
	}
	h.Add(func(buffer []byte) []byte { return append(buffer, frames...) })
}

// Retire does nothing, since the ACKs come on the one socket.
func (h *hl7) Retire() {}

func (h *hl7) Receive() (*wire.Reply, error) {
	if h.ended {
		return nil, errEndless
	}
	h.limited.N = maxSkippedBytes
	frame, err := h.reader.Next()
	if h.ended = h.limited.N <= 0; h.ended || errors.Is(err, mllp.ErrTooLong) {
		return nil, &BadReply{Calls: h.callsNamedIn(frame), Endless: true, Why: errEndless}
	}
	if err != nil {
		return nil, err
	}
	ack, err := zcall.Parse(frame)
	if err != nil || len(ack.All("MSA")) == 0 {
		return nil, &BadReply{Calls: h.callsNamedIn(frame), Why: errors.New("it is not an HL7 message with an MSA")}
	}
	reply, err := h.match(ack)
	if bad, isBad := errors.AsType[*BadReply](err); isBad && bad.NoAnswer {
		bad.provenCall, bad.Body = zcall.ProofIn(ack)
	}
	return reply, err
}

func (h *hl7) match(ack er7.Message) (*wire.Reply, error) {
	controlID := zcall.Code(ack.All("MSA")[0], 2)
	h.mu.Lock()
	defer h.mu.Unlock()
	question, asked := h.unanswered[controlID]
	if !asked {
		return decodeUnasked(ack)
	}
	// After an error the call stays, because its reply may still follow.
	body, err := question.DecodeAnswer(ack)
	if err != nil {
		return nil, badACK(question.Call, body, err)
	}
	delete(h.unanswered, controlID)
	return newReply(question.Call, body)
}

// decodeUnasked takes an ACK that answers no question, such as the second one for a message
// that an interface engine delivered twice. If it says that a call was performed, that is
// proof for the cell to weigh, however long ago and on whatever connection the call left.
func decodeUnasked(ack er7.Message) (*wire.Reply, error) {
	call := zcall.CallOf(ack)
	body, err := zcall.Question{Call: call}.DecodeAnswer(ack)
	switch {
	case call == "" || len(body) == 0:
		return nil, &BadReply{NoAnswer: true, Why: errors.New("MSA-2 is not that of an unanswered call")}
	case err != nil:
		return nil, badACK(call, body, err)
	}
	reply, err := newReply(call, body)
	if err == nil {
		reply.Unasked = true
	}
	return reply, err
}

func badACK(call string, body []byte, why error) *BadReply {
	return &BadReply{
		Calls: []string{call}, Body: body, Why: why,
		Performed: errors.Is(why, zcall.ErrUnreadable), NoAnswer: errors.Is(why, zcall.ErrNoAnswer),
	}
}

var acknowledgedID = regexp.MustCompile(`MSA\|\w*\|([^|\r\n]+)`)

// callsNamedIn finds the call that a frame which can't be parsed seems to be about.
func (h *hl7) callsNamedIn(frame []byte) []string {
	match := acknowledgedID.FindSubmatch(frame)
	if match == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if question, asked := h.unanswered[string(match[1])]; asked {
		return []string{question.Call}
	}
	return nil
}
