package once

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// recentReplies has the latest replies that were decoded, for each call. A task keeps only a reply's bytes. But the
// engine asks whether a reply is understood just before it runs the rules on it, so that pass finds it here.
type recentReplies []replyRing

// keptReplies is as many as the engine takes before it runs their tasks, and as many again for those passes.
const keptReplies = 128

type replyRing struct {
	replies []decodedReply
	decodes int
	// places has, by a reply's hash, where it may be.
	places [8 * keptReplies]uint8
}

type decodedReply struct {
	// encoded is empty unless value holds that reply.
	encoded []byte
	value   any
}

// decodeReply returns a result that is valid until the next.
func (t *Task) decodeReply(call int, encoded []byte, understood bool) (*decodedReply, error) {
	ring := &t.workspace().replies[call]
	place := &ring.places[xxhash.Sum64(encoded)%uint64(len(ring.places))]
	if int(*place) < len(ring.replies) {
		if reply := &ring.replies[*place]; reply.holds(encoded) {
			return reply, nil
		}
	}
	if len(ring.replies) < keptReplies {
		ring.replies = append(ring.replies, decodedReply{})
	}
	*place = uint8(ring.decodes % keptReplies)
	ring.decodes++
	reply := &ring.replies[*place]
	reply.forget()
	if err := t.calls[call].decode(encoded, &reply.value, understood); err != nil {
		return nil, err
	}
	reply.encoded = append(reply.encoded, encoded...)
	return reply, nil
}

func (r *decodedReply) holds(encoded []byte) bool {
	return len(encoded) > 0 && bytes.Equal(r.encoded, encoded)
}

func (r *decodedReply) forget() { r.encoded = r.encoded[:0] }
