package once

import (
	"bytes"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/prefetch"
)

// A task has only the bytes of its replies. So that each pass need not decode them again, the value that was made
// to check a reply is kept by its task's slot. The engine says whether that is still the task's reply.

// keptReplies are those of one call.
type keptReplies[A any] []keptReply[A]

type keptReply[A any] struct {
	value A
	// spent says that the rules may have changed it: see sharing.go.
	spent bool
}

// anyKeptReplies is a *keptReplies of any type.
type anyKeptReplies interface {
	prefetch(burst *prefetch.Burst, slot int)
}

func (kept *keptReplies[A]) prefetch(burst *prefetch.Burst, slot int) {
	if slot < len(*kept) {
		prefetch.Add(burst, &(*kept)[slot])
	}
}

func (p *program[R]) Prefetch(burst *prefetch.Burst, slot int) {
	if slot < len(p.requests) {
		prefetch.Add(burst, &p.requests[slot])
	}
	for _, kept := range p.task.workspace().replies[:len(p.task.calls)] {
		if kept != nil {
			kept.prefetch(burst, slot)
		}
	}
}

func (c *Call[Q, A]) takeReply(t *Task, index, slot int, encoded []byte) bool {
	reply, space := blank[A](t), t.workspace()
	if c.reply.decode(encoded, reply, false) != nil {
		return false
	}
	if space.replies[index] == nil {
		space.replies[index] = new(keptReplies[A])
	}
	kept := space.replies[index].(*keptReplies[A])
	*placeIn(kept, slot) = keptReply[A]{value: *reply}
	return true
}

// keptReply returns nil if the running task's reply must be decoded.
func (c *Call[Q, A]) keptReply(t *Task, index int) *A {
	if !t.task.Taken(index) {
		return nil
	}
	kept := &(*t.space.replies[index].(*keptReplies[A]))[t.task.Slot()]
	if kept.spent {
		return nil
	}
	kept.spent = c.reply.references.anySet(&kept.value)
	return &kept.value
}

// A keptRequest does the same for a request in JSON. It serves any task that has those bytes.
type keptRequest[R any] struct {
	encoded []byte
	value   R
}

// requestOf returns a task's request, for one pass.
func (p *program[R]) requestOf(task *engine.Task) (*R, error) {
	request := blank[R](&p.task)
	if task.MayDiffer() || isA[binaryCodec](request) {
		return request, decodeWhole(p.task.copies.bytes(task.Request), request)
	}
	kept := placeIn(&p.requests, task.Slot())
	if kept.encoded != nil && bytes.Equal(kept.encoded, task.Request) {
		return &kept.value, nil
	}
	encoded := bytes.Clone(task.Request) // In the arena it would hold on to a whole chunk.
	err := decode(encoded, request)
	if err == nil && !p.rules.references.anySet(request) {
		*kept = keptRequest[R]{encoded, *request}
	}
	return request, err
}

// placeIn lengthens the list if it must.
func placeIn[List ~[]T, T any](list *List, slot int) *T {
	if slot >= len(*list) {
		*list = append(*list, make(List, slot+1-len(*list))...)
	}
	return &(*list)[slot]
}
