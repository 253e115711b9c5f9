package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// All replicas save at the same entry, so the whole cell waits while they encode the tasks in flight. That only
// reads, and mostly waits for memory, so a shell may lend the engine more processors for it.

// A Spread calls do with each number below parts, in any order or side by side. It returns once all have.
type Spread func(parts int, do func(part int))

// A part has at least tasksPerSavePart, which take far longer to encode than a thread does to wake.
const maxSaveParts, tasksPerSavePart = 6, 512

// A savePart is the memory for one part of each Save.
type savePart struct {
	encoded []byte
}

// encodeTasks appends pieces of a wire.EngineState that have its tasks. They are valid until the next call.
func (e *Engine) encodeTasks(pieces [][]byte) [][]byte {
	tasks := e.tasks.slots()
	parts := min(max(len(tasks)/tasksPerSavePart, 1), maxSaveParts)
	if e.Spread == nil || parts == 1 {
		parts = 1
		e.saveParts[0].encode(e, tasks)
	} else {
		e.Spread(parts, func(part int) { e.saveParts[part].encode(e, tasks[part*len(tasks)/parts:(part+1)*len(tasks)/parts]) })
	}
	clear(e.saveParts[parts:])
	for _, part := range e.saveParts[:parts] {
		pieces = append(pieces, part.encoded)
	}
	return pieces
}

func (p *savePart) encode(e *Engine, slots []taskSlot) {
	encoded := wire.Message(p.encoded[:0])
	for some := range slices.Chunk(slots, tasksAtOnce) {
		e.prefetchTasks(some, 0)
		for _, slot := range some {
			opened, start := encoded.Open(uint64(wire.EngineStateTasks))
			encoded = e.taskAt(slot).appendTo(opened).Close(start)
		}
	}
	p.encoded = encoded
}
