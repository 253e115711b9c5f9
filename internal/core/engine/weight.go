package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/planning"
)

// Every replica has the tasks in flight in memory, and copies them several times for each checkpoint. So a cell has
// fewer places for heavy tasks than for light ones. Tenants and instances share the places that there are.
//
// A task is mostly its replies, which come after its admission, and after an outage all at once. So
// each unfinished call counts too, for as much as its instance's replies have taken of late.
//
// Replies may be longer all the same, so the tenants whose instances are out of reach can come to weigh more
// than their share, which is a half. They bear that excess alone.

const (
	// The tasks in flight may weigh leastFlightBytes, or placeBytes for each of the settings' places if that is more.
	leastFlightBytes, placeBytes = 24 << 20, 192
	replySamples                 = 64
)

// Places is how many tasks may be in flight, if they are like those that are.
func (e *Engine) Places() int { return e.placesAt(e.flightBytes()) }

// placesFor is Places as it is for one tenant.
func (e *Engine) placesFor(tenant *tenantLoad) int {
	if e.state.Stranded == 0 || !e.isServed(tenant) {
		return e.Places()
	}
	return e.placesAt(min(e.flightBytes(), int64(e.state.ServedBytes)+e.mostBytes()/2))
}

func (e *Engine) flightBytes() int64 { return e.tasks.weight + int64(e.state.ExpectedReplyBytes) }

func (e *Engine) mostBytes() int64 {
	return max(leastFlightBytes, int64(e.state.Settings.GetMaxInFlight())*placeBytes)
}

// placesAt is told what the tasks in flight count for.
func (e *Engine) placesAt(weight int64) int {
	most := int64(e.state.Settings.GetMaxInFlight())
	if e.InFlight() == 0 {
		return int(most)
	}
	return int(min(most, e.mostBytes()*int64(e.InFlight())/weight))
}

// weigh counts the parts of a task that may be long. They are all saved, so a restored task weighs the same.
func (t liveTask) weigh() int64 {
	if t.result() == planning.Failed && !t.engine.state.Settings.GetTotal() {
		return 1 // It waits for no instance now, and ends within LagMS.
	}
	bytes := len(t.id()) + len(t.request()) + len(t.notes()) + len(t.bytes(t.readsText)) + len(t.bytes(t.placedByText))
	for i := range t.callCount() {
		bytes += len(t.call(i).reply())
	}
	return int64(max(bytes, 1))
}

// gain follows each change to those, by so many bytes.
func (t liveTask) gain(bytes int) {
	if weight := t.weight + int64(bytes); t.weight > 1 && weight > 1 {
		t.setWeight(weight)
	} else {
		t.reweigh()
	}
}

// reweigh does nothing for a task that is not in flight, which has no weight.
func (t liveTask) reweigh() {
	if t.weight != 0 {
		t.setWeight(t.weigh())
	}
}

func (t liveTask) setWeight(weight int64) {
	t.engine.tasks.weight += weight - t.weight
	t.tenant().weight += weight - t.weight
	t.weight = weight
}

// weighReply learns from a good reply, which is no longer one that is expected.
func (c call) weighReply(reply []byte) {
	e, h := c.task.engine, c.instance().Health
	e.state.ExpectedReplyBytes -= min(e.state.ExpectedReplyBytes, uint64(h.ReplyBytes))
	switch {
	case h.ReplyBytes == 0:
		h.ReplyBytes = uint32(len(reply))
	default:
		h.ReplyBytes = uint32(int(h.ReplyBytes) + (len(reply)-int(h.ReplyBytes))/replySamples)
	}
}

// countExpectedReplies is for each tick.
func (e *Engine) countExpectedReplies() {
	e.state.ExpectedReplyBytes = 0
	for in := range e.pool.Awake() {
		e.state.ExpectedReplyBytes += uint64(in.Unfinished) * uint64(in.Health.ReplyBytes)
	}
}

// expectReplies counts a new task's, until the next tick.
func (t liveTask) expectReplies() {
	e, replies := t.engine, t.tenant().replyBytes()
	e.state.ExpectedReplyBytes += uint64(replies)
	if e.state.Stranded > 0 {
		e.countServed(t.tenant(), t.weight+replies)
	}
}

// replyBytes is what all the replies to one of the tenant's tasks are likely to take.
func (t *tenantLoad) replyBytes() (bytes int64) {
	for _, in := range t.route {
		bytes += int64(in.Health.ReplyBytes)
	}
	return bytes
}

// likelyWeight is about what its tasks will weigh once they have their replies.
func (t *tenantLoad) likelyWeight() int64 { return max(t.weight, int64(t.tasks)*t.replyBytes()) }

func (e *Engine) isServed(tenant *tenantLoad) bool {
	return !slices.ContainsFunc(tenant.route, e.pool.Strands)
}

func (e *Engine) countServed(tenant *tenantLoad, bytes int64) {
	if e.isServed(tenant) {
		e.state.ServedBytes += uint64(bytes)
	}
}
