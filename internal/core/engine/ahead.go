package engine

import (
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A task lies idle for a whole call, and leaves the processor's cache meanwhile. To follow its
// pointers then is to wait for memory at every step. But the processor overlaps reads that don't
// depend on each other, so the engine first reads a little of each part of many tasks.

// tasksAtOnce is about as many as stay in the cache together.
const tasksAtOnce = 64

// expect brings into the cache the tasks that the next replies, up to that many, are for. It
// changes nothing.
func (e *Engine) expect(system string, replies batch.Replies, count int) {
	refs, tasks := make([]outbound.Ref, 0, tasksAtOnce), make([]*Task, 0, tasksAtOnce)
	var in *instance
	for range count {
		reply, status := replies.Next()
		if status != batch.Sound {
			break
		}
		in = e.instanceAfter(in, system, reply.Call.Instance)
		if ref, out := in.findOut(reply.Call); out {
			refs = append(refs, ref)
		}
	}
	for _, ref := range refs {
		tasks = append(tasks, e.tasks.slots[ref.Slot()])
	}
	e.warmed += warm(tasks)
	for _, t := range tasks {
		if len(t.Reads) == 0 {
			e.prefetchRead(t.ticket)
		}
		e.warmed += len(t.plan.Lanes) + t.claimSpace[0].warm()
		for i := range t.calls {
			e.warmed += t.calls[i].claim.warm()
		}
	}
}

// expectIDs does the same for what shows that the next admissions are new.
func (e *Engine) expectIDs(admissions batch.Admissions) {
	for range tasksAtOnce {
		a, status := admissions.Next()
		if status != batch.Sound {
			break
		}
		e.table.records.Prefetch(a.Tenant, a.ID)
	}
}

// warm reads fields that are about a cache line apart, and then what the tasks point to.
func warm(tasks []*Task) (sum int) {
	for _, t := range tasks {
		sum += len(t.Cell) + len(t.Request) + len(t.Reads) + len(t.Notes) + len(t.Result) + len(t.Settled) + len(t.key) + len(t.calls) +
			int(t.endingCalls) + len(t.readSpace[0]) + int(t.replySpace[0]+t.replySpace[64]+t.replySpace[128])
		for i := range t.callSpace {
			c := &t.callSpace[i]
			sum += int(c.Stage) + int(c.Epoch) + len(c.Settlers) + int(c.check) + int(c.binding.Tick) + len(c.binding.Settlers)
		}
	}
	for _, t := range tasks {
		if sum += int(t.key[0]); len(t.Request) > 0 {
			sum += int(t.Request[0])
		}
	}
	return sum
}

func (c *claim) warm() (sum int) {
	if c.lane != nil {
		sum = c.lane.claims
	}
	for _, neighbour := range [...]*claim{c.ahead, c.behind} {
		if neighbour != nil {
			sum += len(neighbour.tag)
		}
	}
	return sum
}
