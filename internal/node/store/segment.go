package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"larchfield.example/unidose/internal/core/wire"
)

// A segment is one file of the log. It holds frames, end to end, each of
//
//	stamp     8 bytes, the segment's
//	checksum  4 bytes, of all that follows
//	size      4 bytes, of the body
//	body
//
// A file is used again under a new name and stamp, so whatever follows its last frame is
// left over from before. The stamp is random, so no request can contain it on purpose.
type segment struct {
	number, stamp uint64
	// lastIndex is that of the highest entry in it.
	lastIndex uint64
	// hasBadPage says that it could not all be read, so nothing more is written to it.
	hasBadPage bool
}

const (
	segmentPattern   = "%016x-%016x.log"
	stampBytes       = 8
	frameHeaderBytes = stampBytes + 4 + 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s segment) name() string { return fmt.Sprintf(segmentPattern, s.number, s.stamp) }

func parseSegment(name string) (s segment, ok bool) {
	_, err := fmt.Sscanf(name, segmentPattern, &s.number, &s.stamp)
	return s, err == nil && s.name() == name
}

// encode returns a frame, in the buffer's memory if that has room.
func (s segment) encode(buffer []byte, body *wire.LogFrame) []byte {
	frame := wire.Append(append(buffer[:0], make([]byte, frameHeaderBytes)...), body, body.SizeVT())
	binary.BigEndian.PutUint64(frame, s.stamp)
	binary.BigEndian.PutUint32(frame[stampBytes+4:], uint32(len(frame)-frameHeaderBytes))
	binary.BigEndian.PutUint32(frame[stampBytes:], crc32.Checksum(frame[stampBytes+4:], castagnoli))
	return frame
}

// frames yields the body of each whole frame, with the offset of its end. It looks
// on past one that is broken, since a later one proves that it was not merely torn.
func (s segment) frames(contents []byte) iter.Seq2[[]byte, int] {
	stamp := binary.BigEndian.AppendUint64(nil, s.stamp)
	return func(yield func([]byte, int) bool) {
		for at := 0; ; {
			skip := bytes.Index(contents[at:], stamp)
			if at += skip; skip < 0 || len(contents)-at < frameHeaderBytes {
				return
			}
			checksum, checked := binary.BigEndian.Uint32(contents[at+stampBytes:]), at+stampBytes+4
			end := at + frameHeaderBytes + int(binary.BigEndian.Uint32(contents[checked:]))
			if end > len(contents) || crc32.Checksum(contents[checked:end], castagnoli) != checksum {
				at++
				continue
			}
			if !yield(contents[at+frameHeaderBytes:end], end) {
				return
			}
			at = end
		}
	}
}
