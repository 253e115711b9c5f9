package ondisk

import (
	"bytes"

	"larchfield.example/unidose/internal/core/wire"
)

// IsAnsweredBy reports whether the named call of an encoded wire.Task was answered with those very bytes, and none
// of the task's attempts ended on anybody's word. It allocates nothing, and is false of a task that is damaged.
func IsAnsweredBy(task []byte, callName string, reply []byte) bool {
	var names []byte
	var answered uint64 // It has a bit for each call with that reply.
	for index := 0; len(task) > 0; {
		field, rest, err := wire.CutField(task)
		switch task = rest; {
		case err != nil, field.Number == wire.TaskSettled:
			return false
		case field.Number == wire.TaskCallNames:
			names = field.Content
		case field.Number == wire.TaskCalls:
			var call wire.Call
			if call.UnmarshalVTUnsafe(field.Content) == nil && call.Stage == wire.Call_ANSWERED && bytes.Equal(call.Reply, reply) {
				answered |= 1 << index
			}
			index++
		}
	}
	for name := range bytes.SplitSeq(names, []byte(" ")) {
		if string(name) == callName {
			return answered&1 != 0
		}
		answered >>= 1
	}
	return false
}
