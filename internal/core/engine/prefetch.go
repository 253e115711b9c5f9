package engine

import (
	"unsafe"

	"larchfield.example/unidose/internal/core/engine/index"
	"larchfield.example/unidose/internal/core/engine/lanes"
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/prefetch"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A task lies idle for a whole call, and leaves the processor's cache meanwhile. To follow a reply to its task,
// and that to its lanes, is then to wait for memory at every step. So the engine takes each step for many
// commands at once, and only asks for what the next step will read. Nothing in this file changes the engine.

// tasksAtOnce is about as many as stay in the cache together.
const tasksAtOnce = 64

// A usual task is in so many lanes, has that much text at its admission, and adds that much with a reply.
const usualLanes, requestRoom, replyRoom = 3, 192, 96

// prefetchReplies is for the next replies, up to that many.
func (e *Engine) prefetchReplies(system string, replies batch.Replies, count int) {
	type target struct {
		in   *instance
		name batch.CallName
	}
	targets, slots := make([]target, 0, tasksAtOnce), make([]taskSlot, 0, tasksAtOnce)
	var in *instance
	for range count {
		reply, status := replies.Next()
		if status != batch.Sound {
			break
		}
		if in = e.instanceAfter(in, system, reply.Call.Instance); in != nil {
			in.out.Prefetch(&e.burst, reply.Call.Number)
			targets = append(targets, target{in, reply.Call})
		}
	}
	e.burst.Flush()
	for _, to := range targets {
		if ref, out := to.in.findOut(to.name); out {
			slots = append(slots, taskSlot(ref.Slot()))
			e.program.Prefetch(&e.burst, int(ref.Slot()))
		}
	}
	e.prefetchTasks(&e.burst, slots, replyRoom)
	for _, slot := range slots {
		if t := e.taskAt(slot); t.hasEnding {
			e.tasks.byKey.Prefetch(&e.burst, t.keyHash)
		} else if !t.hasRead() {
			e.prefetchRead(t.ticket)
		}
	}
	e.prefetchLanes(slots)
}

// prefetchTasks fetches all that they have, and room for that many more bytes of text.
func (e *Engine) prefetchTasks(burst *prefetch.Burst, slots []taskSlot, room int) {
	for _, slot := range slots { // One line of each comes first, so that the walks to their pages overlap.
		prefetch.Add(burst, &e.tasks.states.At(slot).texts)
	}
	burst.Flush()
	for _, slot := range slots {
		prefetch.AddWhole(burst, &e.tasks.states.At(slot).taskFields)
	}
	burst.Flush()
	for _, slot := range slots {
		t := e.taskAt(slot)
		t.texts.Prefetch(burst, room)
		prefetch.AddWhole(burst, t.tenant())
	}
	burst.Flush()
	for _, slot := range slots {
		prefetch.Add(burst, unsafe.StringData(e.taskAt(slot).tenantName()))
	}
	burst.Flush()
}

func (e *Engine) prefetchLanes(slots []taskSlot) {
	claims := make([]lanes.Claim, 0, usualCalls*tasksAtOnce)
	for _, slot := range slots {
		t := e.taskAt(slot)
		for _, c := range t.claims() {
			if c.claim != 0 {
				claims = append(claims, c.claim)
			}
		}
		for i := range t.callCount() {
			if c := t.call(i).claim; c != 0 {
				claims = append(claims, c)
			}
		}
	}
	for _, ahead := range e.lanes.Prefetch(&e.burst, claims, make([]lanes.Holder, 0, usualCalls*tasksAtOnce)) {
		ref := outbound.Ref(ahead.Ref)
		task := e.tasks.states.At(taskSlot(ref.Slot()))
		prefetch.AddFront(&e.burst, task, unsafe.Offsetof(task.slot))
		prefetch.Add(&e.burst, &task.callSpace[ref.Index()%usualCalls])
	}
	e.burst.Flush()
}

// prefetchAdmissions fetches what shows that the next ones are new, their tenants, and the memory that they will take.
func (e *Engine) prefetchAdmissions(admissions batch.Admissions) {
	tenants := make([]index.Hash, 0, tasksAtOnce)
	for i := range tasksAtOnce {
		a, status := admissions.Next()
		if status != batch.Sound {
			break
		}
		tenants = append(tenants, e.tenants.hashOf(a.Tenant))
		e.tenants.byName.Prefetch(&e.burst, tenants[i])
		e.tasks.byKey.Prefetch(&e.burst, e.tasks.hashOf(taskKey{a.Tenant, a.ID}))
		e.table.records.Prefetch(&e.burst, a.Tenant, a.ID)
	}
	e.lanes.PrefetchRoom(&e.burst, usualLanes*len(tenants))
	for _, slot := range e.tasks.states.Upcoming(len(tenants)) {
		prefetch.AddFront(&e.burst, e.tasks.states.At(slot), unsafe.Sizeof(taskFields{})+requestRoom)
	}
	e.burst.Flush()
	for _, hash := range tenants {
		for slot := range e.tenants.byName.With(hash) {
			prefetch.AddWhole(&e.burst, e.tenants.loads.At(slot))
		}
	}
	e.burst.Flush()
}

// prefetchHeads fetches the fields that come before the tasks' claims and calls.
func (e *Engine) prefetchHeads(slots []taskSlot) {
	for _, slot := range slots {
		prefetch.AddFront(&e.burst, e.tasks.states.At(slot), unsafe.Offsetof(taskFields{}.claimSpace))
	}
	e.burst.Flush()
}
