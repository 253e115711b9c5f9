package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Message is one that is being encoded by hand, from something that is not laid out as its generated type. Each method
// adds a field, by its number. If they come in the order of those, the bytes are the ones that Marshal gives.
type Message []byte

const varintKind, fixed64Kind, bytesKind = 0, 1, 2

func (m Message) varint(value uint64) Message { return binary.AppendUvarint(m, value) }

func (m Message) head(field, kind, value uint64) Message {
	return m.varint(field<<3 | kind).varint(value)
}

// Uint adds an unsigned number or an enum, unless it is zero.
func (m Message) Uint(field, value uint64) Message {
	if value == 0 {
		return m
	}
	return m.head(field, varintKind, value)
}

// Int adds an int64, unless it is zero.
func (m Message) Int(field uint64, value int64) Message {
	if value == 0 {
		return m
	}
	return m.head(field, varintKind, uint64(value))
}

// Sint adds a sint64, unless it is zero.
func (m Message) Sint(field uint64, value int64) Message { return m.Int(field, value<<1^value>>63) }

// Bool adds a flag, unless it is false.
func (m Message) Bool(field uint64, value bool) Message {
	if !value {
		return m
	}
	return m.head(field, varintKind, 1)
}

// Fixed64 adds one, unless it is zero.
func (m Message) Fixed64(field, value uint64) Message {
	if value == 0 {
		return m
	}
	return binary.LittleEndian.AppendUint64(m.varint(field<<3|fixed64Kind), value)
}

// Text adds a string, unless it is empty.
func (m Message) Text(field uint64, value string) Message {
	if value == "" {
		return m
	}
	return m.text(field, value)
}

func (m Message) text(field uint64, value string) Message {
	return append(m.varint(field<<3|bytesKind).varint(uint64(len(value))), value...)
}

// Texts adds a list of strings.
func (m Message) Texts(field uint64, values []string) Message {
	for _, value := range values {
		m = m.text(field, value)
	}
	return m
}

// Bytes adds some, unless there are none.
func (m Message) Bytes(field uint64, value []byte) Message {
	if len(value) == 0 {
		return m
	}
	return m.Element(field, value)
}

// Element adds one of a list of bytes.
func (m Message) Element(field uint64, value []byte) Message {
	return append(m.varint(field<<3|bytesKind).varint(uint64(len(value))), value...)
}

// Open begins a field that holds whatever is added until Close, which must be given the start.
func (m Message) Open(field uint64) (_ Message, start int) {
	m = append(m.varint(field<<3|bytesKind), 0)
	return m, len(m)
}

// Close ends that field.
func (m Message) Close(start int) Message {
	size := len(m) - start
	if size < 0x80 {
		m[start-1] = byte(size)
		return m
	}
	var length [binary.MaxVarintLen64]byte
	more := binary.PutUvarint(length[:], uint64(size)) - 1
	m = append(m, length[:more]...)
	copy(m[start+more:], m[start:])
	copy(m[start-1:], length[:more+1])
	return m
}

// WithEach adds a field for each of the messages, but for those that are nil.
func WithEach[T any, P interface {
	*T
	encodable
}](m Message, field protowire.Number, messages ...P) Message {
	for _, message := range messages {
		if message != nil {
			m = AppendField(m, field, message)
		}
	}
	return m
}
