package once

import (
	"encoding"
	"encoding/json"
	"errors"
)

// maxValueBytes bounds a stored value and a call's request, which are kept in memory
// and in every checkpoint while their task is in flight.
const maxValueBytes = 32 << 10

type binaryCodec interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// encode takes a pointer.
func encode(value any) (encoded []byte, err error) {
	if own, ok := value.(binaryCodec); ok {
		encoded, err = own.AppendBinary(nil)
	} else {
		encoded, err = json.Marshal(value)
	}
	if err == nil && len(encoded) > maxValueBytes {
		err = errors.New("it takes over 32 KiB")
	}
	return encoded, err
}

// decode may leave the value pointing into the bytes, which the library never changes.
func decode(encoded []byte, value any) error {
	if own, ok := value.(binaryCodec); ok {
		return own.UnmarshalBinary(encoded)
	}
	return json.Unmarshal(encoded, value)
}

func encodeStored(t *Task, name string, value any) []byte {
	encoded, err := encode(value)
	if err != nil {
		t.task.Misused("a value of " + name + " can't be encoded, or takes over 32 KiB")
	}
	return encoded
}

func decodeStored(t *Task, name string, encoded []byte, value any) (ok bool) {
	if decode(encoded, value) != nil {
		t.task.Misused("the rules can't read a stored value of " + name)
	}
	return !t.task.Stopped()
}
