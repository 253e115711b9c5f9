package engine

// Every replica has the tasks in flight in memory, and copies them several times for each checkpoint. So a cell has
// fewer places for heavy tasks than for light ones. Tenants and instances share the places that there are.
//
// A task is mostly its replies, which come after its admission, and after an outage all at once. So
// each unfinished call counts too, for as much as its instance's replies have taken of late.

const (
	// The tasks in flight may weigh leastFlightBytes, or placeBytes for each of the settings' places if that is more.
	leastFlightBytes, placeBytes = 24 << 20, 192
	replySamples                 = 64
)

// Places is how many tasks may be in flight, if they are like those that are.
func (e *Engine) Places() int {
	most := int64(e.state.Settings.GetMaxInFlight())
	weight := e.tasks.weight + int64(e.state.ExpectedReplyBytes)
	if !e.hasLibrary(2) || e.InFlight() == 0 {
		return int(most)
	}
	return int(min(most, max(leastFlightBytes, most*placeBytes)*int64(e.InFlight())/weight))
}

// weigh counts the parts of a task that may be long. They are all saved, so a restored task weighs the same.
func (t liveTask) weigh() int64 {
	bytes := len(t.id()) + len(t.request()) + len(t.notes()) + len(t.bytes(t.readsText)) + len(t.bytes(t.placedByText))
	for i := range t.callCount() {
		bytes += len(t.call(i).reply())
	}
	return int64(max(bytes, 1))
}

// reweigh follows each change to those. A task that is not in flight has no weight.
func (t liveTask) reweigh() {
	if t.weight != 0 {
		t.setWeight(t.weigh())
	}
}

func (t liveTask) setWeight(weight int64) {
	t.engine.tasks.weight += weight - t.weight
	t.weight = weight
}

// weighReply learns from a good reply, which is no longer one that is expected.
func (c call) weighReply(reply []byte) {
	e, h := c.task.engine, c.instance().Health
	e.state.ExpectedReplyBytes -= min(e.state.ExpectedReplyBytes, uint64(h.ReplyBytes))
	switch {
	case !e.hasLibrary(2):
	case h.ReplyBytes == 0:
		h.ReplyBytes = uint32(len(reply))
	default:
		h.ReplyBytes = uint32(int(h.ReplyBytes) + (len(reply)-int(h.ReplyBytes))/replySamples)
	}
}

// countExpectedReplies is for each tick.
func (e *Engine) countExpectedReplies() {
	e.state.ExpectedReplyBytes = 0
	for in := range e.awakeInstances() {
		e.state.ExpectedReplyBytes += uint64(in.Unfinished) * uint64(in.Health.ReplyBytes)
	}
}

// expectReplies counts a new task's, until the next tick.
func (e *Engine) expectReplies(tenant *tenantLoad) {
	for _, in := range tenant.route {
		e.state.ExpectedReplyBytes += uint64(in.Health.ReplyBytes)
	}
}
