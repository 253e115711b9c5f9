package hl7

import (
	"bytes"

	"larchfield.example/unidose/once/er7"
)

// A frame's content is as much of its message as could be made out.
type content struct {
	frame   []byte
	message er7.Message
	// header is as it was sent, for the ACK to repeat.
	header er7.Segment
	// damage, unless nil, is why only its cancellations can be read.
	damage *problem
	// hidesOrders says that the frame may have an ORC which the message lacks.
	hidesOrders bool
	// isJoined says that the frame has another message too.
	isJoined bool
}

// parse is given only the start of a frame that is tooLong.
func parse(frame []byte, tooLong bool) (p content) {
	message, err := er7.Parse(frame)
	if next := joinedAt(frame, err); next > 0 && !tooLong { // No segment of the next may pass for one of the first.
		p = parse(frame[:next], false)
		p.frame, p.damage, p.isJoined, p.hidesOrders = frame, errJoined, true, true
		return p
	}
	switch {
	case tooLong:
		message.BreakOff()
		p.damage, p.hidesOrders = errTooLong, true
	case err != nil:
		p.damage = final(segmentError, "malformed", err.Error())
		timesIn := func(name string) int {
			return bytes.Count(bytes.ToUpper(frame), []byte(name+message.Header().Separator()))
		}
		p.hidesOrders = timesIn("MSH") > 1 || timesIn("ORC") > len(message.All("ORC"))
	}
	p.frame, p.header, p.message = frame, message.Header(), message.InUTF8()
	return p
}
