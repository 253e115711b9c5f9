package engine

import (
	"encoding/binary"
	"iter"
)

// A read is what the rules were given when they first asked for a stored value, with the markOfRead of what they asked.
// A task keeps its reads end to end, each after its mark and its length.
type read struct {
	mark  uint32
	value []byte
}

const readHeadBytes = 8

func firstRead(reads []byte) read {
	end := readHeadBytes + binary.LittleEndian.Uint32(reads[4:])
	return read{binary.LittleEndian.Uint32(reads), reads[readHeadBytes:end:end]}
}

func (r read) size() int { return readHeadBytes + len(r.value) }

func (t liveTask) reads() iter.Seq[read] {
	return func(yield func(read) bool) {
		for rest := t.bytes(t.readsText); len(rest) > 0 && yield(firstRead(rest)); {
			rest = rest[firstRead(rest).size():]
		}
	}
}

func (t liveTask) hasRead() bool { return len(t.bytes(t.readsText)) > 0 }

func (t liveTask) keepRead(r read) {
	var head [readHeadBytes]byte
	binary.LittleEndian.PutUint32(head[:], r.mark)
	binary.LittleEndian.PutUint32(head[4:], uint32(len(r.value)))
	t.extend(&t.readsText, head[:])
	t.extend(&t.readsText, r.value)
	t.gain(r.size())
}

func (t liveTask) dropReads() { t.keep(&t.readsText, nil) }
