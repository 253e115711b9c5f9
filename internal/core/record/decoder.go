package record

import (
	"cmp"
	"errors"
	"fmt"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

var callsField = new(wire.Task).ProtoReflect().Descriptor().Fields().ByName("calls").Number()

// A Decoder uses the same memory for one record after another. The zero value is ready to use.
type Decoder struct {
	record Record
	calls  []*wire.Call
}

// Decode returns a record that points into the bytes.
func Decode(definition *app.Definition, encoded []byte) (*Record, error) {
	return new(Decoder).Decode(definition, encoded)
}

// Decode returns a record that points into the bytes, and lasts until the next call.
func (d *Decoder) Decode(definition *app.Definition, encoded []byte) (*Record, error) {
	r := &d.record
	*r = Record{app: definition}
	// unread begins at the first field that has yet to be decoded.
	unread, calls := encoded, 0
	for rest := encoded; len(rest) > 0; {
		field, after, err := wire.CutField(rest)
		if err == nil && field.Number == callsField {
			err = cmp.Or(r.UnmarshalVTUnsafe(unread[:len(unread)-len(rest)]), d.blankCall(calls).UnmarshalVTUnsafe(field.Content))
			unread, calls = after, calls+1
		}
		if err != nil {
			return nil, err
		}
		rest = after
	}
	if err := r.UnmarshalVTUnsafe(unread); err != nil {
		return nil, err
	}
	switch r.Calls = d.calls[:calls:calls]; {
	case r.Id == "":
		return nil, errors.New("a record names no task")
	case !ondisk.NamesItsCalls(&r.Task):
		return nil, fmt.Errorf("a record has %d calls", len(r.Calls))
	}
	return r, nil
}

func (d *Decoder) blankCall(index int) *wire.Call {
	if index == len(d.calls) {
		more := new([4]wire.Call)
		d.calls = append(d.calls, &more[0], &more[1], &more[2], &more[3])
	}
	*d.calls[index] = wire.Call{}
	return d.calls[index]
}
