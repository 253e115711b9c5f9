package hl7

import (
	"bytes"
	"context"
	"regexp"
	"slices"
)

// A frame that holds several messages is refused, since an ACK answers only one. The stops in all of them are still made.

var errJoined = final(segmentError, "malformed", "a frame must hold one message")

// nextHeader matches where a line begins with an MSH, perhaps after a byte order mark or the bytes of a frame.
var nextHeader = regexp.MustCompile(`[\r\n][\x{FEFF}\v\x1c]*(MSH[^\w\s])`)

// joinedAt returns where the second message of a frame begins, or 0. It is given the error of the frame's parsing.
func joinedAt(frame []byte, err error) int {
	if err == nil || !bytes.HasPrefix(bytes.TrimLeft(frame, "\ufeff\r\n"), []byte("MSH")) {
		return 0
	}
	first := bytes.Index(frame, []byte("MSH"))
	if at := nextHeader.FindIndex(frame[first:]); at != nil {
		return first + at[0]
	}
	return 0
}

// laterMessages returns those that follow a frame's first.
func laterMessages(frame []byte) (messages []content) {
	frame = frame[bytes.Index(frame, []byte("MSH")):]
	starts := nextHeader.FindAllSubmatchIndex(frame, maxOrders+1)
	for i, at := range starts[:min(len(starts), maxOrders)] {
		end := len(frame)
		if i+1 < len(starts) {
			end = starts[i+1][0]
		}
		later := parse(frame[at[2]:end], false)
		later.damage, later.isJoined = errJoined, true
		messages = append(messages, later)
	}
	return messages
}

// readLaterStops reads only the messages that have the first one's token.
func (d *Door) readLaterStops(ctx context.Context, x *exchange, p content) error {
	if !p.isJoined {
		return nil
	}
	if x.refusal != nil && len(x.orders) == 0 {
		x.orders = []*order{{problem: x.refusal}}
	}
	for _, later := range laterMessages(p.frame) {
		if valueOf(later.header, 8).String() != valueOf(p.header, 8).String() {
			continue
		}
		read := &exchange{service: x.service, grant: x.grant}
		if err := d.read(ctx, read, later); err != nil {
			return err
		}
		x.orders = append(x.orders, slices.DeleteFunc(read.orders, func(o *order) bool { return !o.isStop() })...)
		if len(x.orders) > maxCancellations {
			break
		}
	}
	return nil
}

// isStop reports whether it is a cancellation, hold, stop or discharge.
func (o *order) isStop() bool {
	return o.cancels || o.notice != nil && o.notice.Discharge != nil
}
