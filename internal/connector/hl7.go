package connector

import (
	"errors"
	"log/slog"
	"net"
	"sync"

	"unidose/internal/er7"
	"unidose/internal/mllp"
	"unidose/internal/spool"
	"unidose/internal/wire"
	"unidose/internal/zcall"
)

// maxUnanswered bounds the calls that a Connection holds. The cells' windows are
// far smaller, so only a system that has left that many unanswered meets it.
const maxUnanswered = 1 << 17

// hl7 sends HL7 v2 messages down one MLLP socket, without waiting for their ACKs.
// Each has a control id of its own, and only MSA-2 says whose an ACK is.
type hl7 struct {
	*spool.Spool
	reader *mllp.Reader
	system string

	mu         sync.Mutex
	unanswered map[string]zcall.Question // by control id
}

func newHL7(socket net.Conn, system string) *hl7 {
	return &hl7{
		Spool: spool.New(socket), reader: mllp.NewReader(socket, maxReplyBytes),
		system: system, unanswered: map[string]zcall.Question{},
	}
}

func (h *hl7) Send(votes []*wire.Vote) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var frames []byte
	for _, vote := range votes {
		question, controlID := zcall.Question{Call: vote.Call, Request: vote.Request}, er7.NewControlID()
		message, err := question.Encode(h.system, controlID)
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

func (h *hl7) Receive() (*wire.Reply, error) {
	for {
		frame, err := h.reader.Next()
		if err != nil {
			return nil, err
		}
		reply, err := h.match(frame)
		if err == nil {
			return reply, nil
		}
		// Its call will time out. Hanging up would put all the others in doubt too.
		slog.Warn("ignored an ACK that is neither a reply nor a void", "because", err)
	}
}

func (h *hl7) match(frame []byte) (*wire.Reply, error) {
	ack, err := er7.Parse(frame)
	if err != nil {
		return nil, err
	}
	statuses := ack.All("MSA")
	if len(statuses) == 0 {
		return nil, errors.New("it has no MSA")
	}
	controlID := statuses[0].Field(2)
	h.mu.Lock()
	defer h.mu.Unlock()
	question, asked := h.unanswered[controlID]
	if !asked {
		return nil, errors.New("MSA-2 is not that of an unanswered call")
	}
	// After an error the call stays, because its reply may still follow.
	body, err := question.DecodeAnswer(ack)
	if err != nil {
		return nil, err
	}
	delete(h.unanswered, controlID)
	return &wire.Reply{Call: question.Call, Body: body}, nil
}
