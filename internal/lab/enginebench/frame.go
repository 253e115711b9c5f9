package enginebench

import (
	"encoding/binary"
	"io"
	"slices"
)

// A frame is one message between the two processes: numbers, and bytes after their lengths. It is
// encoded by hand, so that the engine's process allocates nothing for it.
type frame []byte

// The first number of a frame to the engine's process. Each gets one frame back.
const (
	applyFrame = iota
	markFrame
	closeFrame
)

func (f frame) number(n uint64) frame { return binary.AppendUvarint(f, n) }
func (f frame) bytes(b []byte) frame  { return append(f.number(uint64(len(b))), b...) }
func (f frame) text(s string) frame   { return append(f.number(uint64(len(s))), s...) }

func (f frame) flag(set bool) frame {
	if set {
		return f.number(1)
	}
	return f.number(0)
}

func (f *frame) cutNumber() uint64 {
	n, length := binary.Uvarint(*f)
	*f = (*f)[length:]
	return n
}

func (f *frame) cutFlag() bool { return f.cutNumber() != 0 }

func (f *frame) cutBytes() []byte {
	length := f.cutNumber()
	b := (*f)[:length:length]
	*f = (*f)[length:]
	return b
}

// A link is one process's ends of the two pipes.
type link struct {
	in                  io.Reader
	out                 io.Writer
	inHeader, outHeader [4]byte
	sentBytes           uint64
}

func (l *link) send(f frame) error {
	binary.LittleEndian.PutUint32(l.outHeader[:], uint32(len(f)))
	l.sentBytes += uint64(len(l.outHeader) + len(f))
	_, err := l.out.Write(l.outHeader[:])
	if err == nil {
		_, err = l.out.Write(f)
	}
	return err
}

// receive uses the memory of the frame that it is given.
func (l *link) receive(f frame) (frame, error) {
	if _, err := io.ReadFull(l.in, l.inHeader[:]); err != nil {
		return nil, err
	}
	length := int(binary.LittleEndian.Uint32(l.inHeader[:]))
	f = slices.Grow(f[:0], length)[:length]
	_, err := io.ReadFull(l.in, f)
	return f, err
}
