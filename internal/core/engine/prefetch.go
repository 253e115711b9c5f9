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

// replyRoom is about what a task adds to its texts with one reply.
const replyRoom = 128

// prefetchReplies is for the next replies, up to that many.
func (e *Engine) prefetchReplies(system string, replies batch.Replies, count int) {
	type target struct {
		in   *instance
		name batch.CallName
	}
	targets, tasks := make([]target, 0, tasksAtOnce), make([]liveTask, 0, tasksAtOnce)
	var in *instance
	for range count {
		reply, status := replies.Next()
		if status != batch.Sound {
			break
		}
		if in = e.instanceAfter(in, system, reply.Call.Instance); in != nil {
			in.out.Prefetch(reply.Call.Number)
			targets = append(targets, target{in, reply.Call})
		}
	}
	for _, to := range targets {
		if ref, out := to.in.findOut(to.name); out {
			tasks = append(tasks, e.taskOf(ref))
		}
	}
	prefetchTasks(tasks, replyRoom)
	for _, t := range tasks {
		if t.hasEnding {
			e.tasks.byKey.Prefetch(t.keyHash)
		} else if !t.hasRead() {
			e.prefetchRead(t.ticket)
		}
	}
	e.prefetchLanes(tasks)
}

// prefetchTasks fetches all that they have, and room for that many more bytes of text.
func prefetchTasks(tasks []liveTask, room int) {
	for _, t := range tasks {
		prefetch.Of(&t.taskFields)
		prefetch.Front(&t.texts, 1)
	}
	for _, t := range tasks {
		t.texts.Prefetch(room)
		prefetch.Of(t.tenant())
	}
	for _, t := range tasks {
		prefetch.String(t.tenantName())
	}
}

func (e *Engine) prefetchLanes(tasks []liveTask) {
	claims := make([]lanes.Claim, 0, usualCalls*tasksAtOnce)
	for _, t := range tasks {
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
	for _, ahead := range e.lanes.Prefetch(claims, make([]lanes.Holder, 0, usualCalls*tasksAtOnce)) {
		ref := outbound.Ref(ahead.Ref)
		task := e.taskOf(ref)
		prefetch.Of(&task.placedRound)
		prefetch.Of(&task.callSpace[ref.Index()%usualCalls].Stage)
	}
}

// prefetchAdmissions fetches the tenants of the next ones, and what shows that they are new.
func (e *Engine) prefetchAdmissions(admissions batch.Admissions) {
	tenants := make([]index.Hash, 0, tasksAtOnce)
	for range tasksAtOnce {
		a, status := admissions.Next()
		if status != batch.Sound {
			break
		}
		e.tasks.byKey.Prefetch(e.tasks.hashOf(taskKey{a.Tenant, a.ID}))
		e.table.records.Prefetch(a.Tenant, a.ID)
		tenants = append(tenants, e.tenants.hashOf(a.Tenant))
		e.tenants.byName.Prefetch(tenants[len(tenants)-1])
	}
	for _, hash := range tenants {
		for slot := range e.tenants.byName.With(hash) {
			prefetch.Of(e.tenants.loads.At(slot))
		}
	}
}

// prefetchBlank fetches the memory of the next task to be admitted.
func (e *Engine) prefetchBlank() {
	next := e.tasks.states.Upcoming(0)
	prefetch.Of(&next.taskFields)
	prefetch.Front(&next.texts, 2*replyRoom)
}

// prefetchHead fetches the fields that come before a task's claims and calls.
func (e *Engine) prefetchHead(slot taskSlot) {
	prefetch.Front(e.tasks.states.At(slot), unsafe.Offsetof(taskFields{}.claimSpace))
}
