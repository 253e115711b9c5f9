package forecast

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/tenants"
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
func (f *Forecaster) Places() int { return f.placesAt(f.flightBytes()) }

// placesFor is places as it is for one tenant.
func (f *Forecaster) placesFor(tenant *tenants.Load) int {
	if *f.stranded == 0 || !f.isServed(tenant) {
		return f.Places()
	}
	return f.placesAt(min(f.flightBytes(), int64(*f.servedBytes)+f.mostBytes()/2))
}

func (f *Forecaster) flightBytes() int64 { return f.tenants.Weight() + int64(*f.expectedReplyBytes) }

func (f *Forecaster) mostBytes() int64 {
	return max(leastFlightBytes, int64(f.now.Settings().GetMaxInFlight())*placeBytes)
}

// placesAt is told what the tasks in flight count for.
func (f *Forecaster) placesAt(weight int64) int {
	most := int64(f.now.Settings().GetMaxInFlight())
	if f.tenants.Tasks() == 0 {
		return int(most)
	}
	return int(min(most, f.mostBytes()*int64(f.tenants.Tasks())/weight))
}

// WeighReply learns from a good reply, which is no longer one that is expected.
func (f *Forecaster) WeighReply(in *instances.Instance, reply []byte) {
	h := in.Health
	*f.expectedReplyBytes -= min(*f.expectedReplyBytes, uint64(h.ReplyBytes))
	switch {
	case h.ReplyBytes == 0:
		h.ReplyBytes = uint32(len(reply))
	default:
		h.ReplyBytes = uint32(int(h.ReplyBytes) + (len(reply)-int(h.ReplyBytes))/replySamples)
	}
}

// countExpectedReplies is for each tick.
func (f *Forecaster) countExpectedReplies() {
	*f.expectedReplyBytes = 0
	for in := range f.pool.Awake() {
		*f.expectedReplyBytes += uint64(in.Unfinished) * uint64(in.Health.ReplyBytes)
	}
}

// ExpectReplies counts a new task's, until the next tick.
func (f *Forecaster) ExpectReplies(tenant *tenants.Load, weight int64) {
	replies := replyBytes(tenant)
	*f.expectedReplyBytes += uint64(replies)
	if *f.stranded > 0 {
		f.countServed(tenant, weight+replies)
	}
}

// replyBytes is what all the replies to one of the tenant's tasks are likely to take.
func replyBytes(t *tenants.Load) (bytes int64) {
	for _, in := range t.Route {
		bytes += int64(in.Health.ReplyBytes)
	}
	return bytes
}

// likelyWeight is about what its tasks will weigh once they have their replies.
func likelyWeight(t *tenants.Load) int64 { return max(t.Weight, int64(t.Tasks)*replyBytes(t)) }

func (f *Forecaster) isServed(tenant *tenants.Load) bool {
	return !slices.ContainsFunc(tenant.Route, f.pool.Strands)
}

func (f *Forecaster) countServed(tenant *tenants.Load, bytes int64) {
	if f.isServed(tenant) {
		*f.servedBytes += uint64(bytes)
	}
}
