package migrate

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A number is that of a protobuf field, in the format that a step reads or writes.
type number = protowire.Number

// A message is a protobuf message that is read and changed by the numbers of its fields. So a step
// needs no generated type, and stays right however those change. A field that it leaves alone is kept.
//
// An absent field reads as zero. Bytes that can't be decoded read as an empty message, and fail encode.
type message struct {
	fields []*field
	err    error
}

type field struct {
	number number
	kind   protowire.Type
	// scalar is a varint or a fixed number. child takes the place of bytes, once they are read as a message.
	scalar uint64
	bytes  []byte
	child  *message
}

func decode(encoded []byte) *message {
	m := &message{}
	for len(encoded) > 0 {
		n, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return &message{err: protowire.ParseError(size)}
		}
		_, _, tagSize := protowire.ConsumeTag(encoded)
		f, value := &field{number: n, kind: kind}, encoded[tagSize:size]
		switch kind {
		case protowire.VarintType:
			f.scalar, _ = protowire.ConsumeVarint(value)
		case protowire.Fixed64Type:
			f.scalar, _ = protowire.ConsumeFixed64(value)
		case protowire.Fixed32Type:
			short, _ := protowire.ConsumeFixed32(value)
			f.scalar = uint64(short)
		case protowire.BytesType:
			f.bytes, _ = protowire.ConsumeBytes(value)
		default:
			return &message{err: fmt.Errorf("field %d is of wire type %d", n, kind)}
		}
		m.fields, encoded = append(m.fields, f), encoded[size:]
	}
	return m
}

func (m *message) encode() (encoded []byte, err error) {
	err = m.err
	for _, f := range m.fields {
		switch encoded = protowire.AppendTag(encoded, f.number, f.kind); f.kind {
		case protowire.VarintType:
			encoded = protowire.AppendVarint(encoded, f.scalar)
		case protowire.Fixed64Type:
			encoded = protowire.AppendFixed64(encoded, f.scalar)
		case protowire.Fixed32Type:
			encoded = protowire.AppendFixed32(encoded, uint32(f.scalar))
		default:
			content, childErr := f.content()
			encoded, err = protowire.AppendBytes(encoded, content), cmp.Or(err, childErr)
		}
	}
	return encoded, err
}

func (f *field) content() ([]byte, error) {
	if f.child != nil {
		return f.child.encode()
	}
	return f.bytes, nil
}

func (f *field) message() *message {
	if f.child == nil {
		f.child = decode(f.bytes)
	}
	return f.child
}

// last returns the occurrence of a field that counts, or a zero one.
func (m *message) last(n number) *field {
	for _, f := range slices.Backward(m.fields) {
		if f.number == n {
			return f
		}
	}
	return &field{}
}

func (m *message) has(n number) bool { return m.last(n).number == n }

// uint reads an unsigned or fixed number, an enum or a bool. Convert it for an int64.
func (m *message) uint(n number) uint64 { return m.last(n).scalar }

func (m *message) text(n number) string { return string(m.last(n).bytes) }

// child returns an empty message, which is no part of m, if the field is absent. Changes to any other are kept.
func (m *message) child(n number) *message { return m.last(n).message() }

// children is child for a repeated field.
func (m *message) children(n number) (children []*message) {
	for _, f := range m.fields {
		if f.number == n {
			children = append(children, f.message())
		}
	}
	return children
}

// remove reports whether any of the fields was there.
func (m *message) remove(numbers ...number) (removed bool) {
	before := len(m.fields)
	m.fields = slices.DeleteFunc(m.fields, func(f *field) bool { return slices.Contains(numbers, f.number) })
	return len(m.fields) < before
}

func (m *message) set(f *field) {
	m.remove(f.number)
	m.fields = append(m.fields, f)
}

// setUint writes a varint: an unsigned number, an int64, an enum or a bool.
func (m *message) setUint(n number, value uint64) {
	m.set(&field{number: n, kind: protowire.VarintType, scalar: value})
}

func (m *message) setBytes(n number, value []byte) {
	m.set(&field{number: n, kind: protowire.BytesType, bytes: value})
}

// addChild adds an empty message under that number, for the caller to fill in.
func (m *message) addChild(n number) *message {
	child := &message{}
	m.fields = append(m.fields, &field{number: n, kind: protowire.BytesType, child: child})
	return child
}
