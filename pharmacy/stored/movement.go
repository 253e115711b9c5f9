package stored

// AppendBinary implements encoding.BinaryAppender.
func (a *Account) AppendBinary(to []byte) ([]byte, error) { return appendTo(to, a) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (a *Account) UnmarshalBinary(encoded []byte) error { return a.UnmarshalVTUnsafe(encoded) }
