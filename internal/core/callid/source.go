package callid

import (
	"cmp"
	"strconv"
)

// A Source has the fields of a task and of its call that the ids of that call's attempts are made from.
type Source struct {
	Cell, LoggedCell                  string
	Tenant, ID                        string
	Admission, Position, LoggedNumber uint64
	Version, LoggedVersion            uint32
	Early                             bool
}

// number stands for the task in those ids.
func (o *Source) number() uint64 {
	if o.LoggedCell != "" {
		return o.LoggedNumber
	}
	if o.Early {
		return o.Admission
	}
	return o.Position
}

// Origin is that of each of those ids.
func (o *Source) Origin() (cell string, number uint64) {
	return cmp.Or(o.LoggedCell, o.Cell), o.number()
}

// Append adds the id of an attempt, counted from 1.
func (o *Source) Append(id []byte, callName string, attempt uint32) []byte {
	cell, number := o.Origin()
	id = strconv.AppendUint(append(append(id, cell...), ':'), number, 10)
	id = append(append(id, ':'), o.Tenant...)
	id = append(append(id, ':'), o.ID...)
	id = append(append(id, ':'), callName...)
	return strconv.AppendUint(append(o.appendVersion(id), ':'), uint64(attempt), 10)
}

func (o *Source) appendVersion(id []byte) []byte {
	version := o.Version
	if o.LoggedCell != "" {
		version = o.LoggedVersion // A resend may have taken over the call of a forgotten task.
	}
	if version == 0 {
		return id
	}
	return strconv.AppendUint(append(id, VersionMark...), uint64(version), 10)
}
