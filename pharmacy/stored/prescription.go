package stored

// These let a docket hold the messages as they are. What is read points into the bytes, which the library never changes.

// AppendBinary implements encoding.BinaryAppender.
func (p *Prescription) AppendBinary(to []byte) ([]byte, error) { return appendTo(to, p) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *Prescription) UnmarshalBinary(encoded []byte) error { return p.UnmarshalVTUnsafe(encoded) }

// AppendBinary implements encoding.BinaryAppender.
func (c *Course) AppendBinary(to []byte) ([]byte, error) { return appendTo(to, c) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (c *Course) UnmarshalBinary(encoded []byte) error { return c.UnmarshalVTUnsafe(encoded) }

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func appendTo(to []byte, m message) ([]byte, error) {
	to = append(to, make([]byte, m.SizeVT())...)
	_, err := m.MarshalToSizedBufferVT(to)
	return to, err
}
