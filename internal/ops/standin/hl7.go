package standin

import (
	"context"
	"log/slog"

	"larchfield.example/unidose/internal/node/zcall"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
)

// maxFrameBytes has room for any call: a request has up to 32 KiB, and an escape makes five bytes of one.
const maxFrameBytes = 192 << 10

// hl7Asker is the sender of one HL7 message.
type hl7Asker struct {
	*connection
	header er7.Segment
}

func (c hl7Asker) encode(text []byte, a Answer) []byte {
	ack, err := zcall.EncodeAnswer(c.header, a.Call, a.Reply)
	if err != nil {
		slog.Error("HL7 can only carry a reply that is a JSON object", "call", a.Call, "error", err)
		return text
	}
	return mllp.Append(text, ack)
}

func (s *server) readHL7(ctx context.Context, from *connection) error {
	reader := mllp.NewReader(from.socket, maxFrameBytes)
	for {
		frame, err := reader.Next()
		if err != nil {
			return err
		}
		header, message, err := parseHL7(frame)
		if err == nil {
			err = s.receiveOne(ctx, hl7Asker{from, header}, message)
		}
		if err != nil {
			s.schedule.begin()
			from.deliver(mllp.Append(nil, er7.Acknowledge(header, er7.AE, err.Error())))
			s.schedule.end()
		}
	}
}

func parseHL7(frame []byte) (header er7.Segment, m Message, err error) {
	segments, err := er7.Parse(frame)
	if err != nil {
		return segments.Header(), m, err
	}
	question, err := zcall.DecodeQuestion(segments)
	switch {
	case err != nil:
	case question.Call == "":
		err = errNoCall
	case question.Request == nil:
		m.Settle = question.Call
	default:
		m.Call, m.Request = question.Call, question.Request
	}
	return segments.Header(), m, err
}
