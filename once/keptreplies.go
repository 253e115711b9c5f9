package once

import "larchfield.example/unidose/internal/core/prefetch"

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
	if slot >= len(*kept) {
		*kept = append(*kept, make([]keptReply[A], slot+1-len(*kept))...)
	}
	(*kept)[slot] = keptReply[A]{value: *reply}
	return true
}

// keptReply returns nil if the running task's reply must be decoded.
func (c *Call[Q, A]) keptReply(t *Task, index int) *A {
	slot, taken := t.task.Taken(index)
	if !taken {
		return nil
	}
	kept := &(*t.space.replies[index].(*keptReplies[A]))[slot]
	if kept.spent {
		return nil
	}
	kept.spent = c.reply.references.anySet(&kept.value)
	return &kept.value
}
