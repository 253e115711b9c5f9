package sim

import (
	"bytes"
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/connector"
)

// A vendorSetup makes a system a vendor's own API behind a proxy, which has those abilities.
type vendorSetup struct {
	// errors is the share of requests that get one, until the world is healed. It is zero for any other system.
	errors                           float64
	notPerformed, lookup, repeatable bool
	keyKept                          time.Duration
}

// drawVendors has its own source of chance, so other runs are not changed by it. With this
// source none of the seeds in testdata/failed-seeds.txt that are older than it is among its runs.
func (s *setup) drawVendors(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 290722))
	if random.IntN(4) != 0 || s.guessing || s.retrying {
		return
	}
	for i := range s.systems {
		if random.IntN(4) == 0 {
			continue
		}
		system := &s.systems[i]
		system.ordered, system.settle, system.sockets = false, false, oneOf(random, 4, 64)
		system.vendor = vendorSetup{
			errors: oneOf(random, 0.03, 0.2, 0.6), notPerformed: random.IntN(2) == 0, lookup: random.IntN(2) == 0,
			repeatable: random.IntN(2) == 0 && s.load.AuditsRepeats, keyKept: oneOf(random, 0, time.Minute, day),
		}
	}
}

// A vendor is what the simulator keeps of such a system.
type vendor struct {
	vendorSetup
	// keys are by the calls' ids.
	keys map[string]key
	// requests has the bytes that a shim first forwarded under each id, and redeliveries counts those that it forwarded.
	requests     map[string][]byte
	redeliveries map[string]uint32
}

// A key whose call has not been performed is lost with the incarnation that took it.
type key struct {
	at          time.Time
	incarnation int
}

func newVendor(described vendorSetup) *vendor {
	if described.errors == 0 {
		return nil
	}
	return &vendor{described, map[string]key{}, map[string][]byte{}, map[string]uint32{}}
}

func (s *system) abilities() *wire.Abilities {
	if s.vendor == nil && s.spec.HasStore() {
		return &wire.Abilities{Store: true}
	}
	if s.vendor == nil {
		return nil
	}
	abilities := &wire.Abilities{Repeatable: s.vendor.repeatable, KeyKeptMs: s.vendor.keyKept.Milliseconds()}
	for _, call := range s.w.calls() {
		if s.vendor.lookup && callid.System(call.Name) == s.spec.Name {
			abilities.Lookups = append(abilities.Lookups, call.Name)
		}
	}
	return abilities
}

// checkForward is for each vote with a request that a shim forwards.
func (s *system) checkForward(vote *batch.Vote) {
	w, v := s.w, s.vendor
	switch abilities := s.abilities(); {
	case vote.Lookup && abilities.GetLookups() == nil, vote.Redelivery && abilities.GetKeyKeptMs() == 0:
		w.fail("%s is followed up by an ability that %s lacks", vote.Call, s)
	case vote.Redelivery:
		v.redeliveries[vote.Call]++
	case vote.Lookup:
	case w.forwarded[vote.Call]:
		w.fail("a shim of %s forwards %s a second time", s, vote.Call)
	default:
		w.forwarded[vote.Call] = true
	}
	if v == nil {
		return
	}
	if first, known := v.requests[vote.Call]; known && !bytes.Equal(first, vote.Request) {
		w.fail("%s is sent both as %s and as %s", vote.Call, first, vote.Request)
	}
	v.requests[vote.Call] = bytes.Clone(vote.Request)
}

// serve takes a request through the vendor's proxy.
func (s *system) serve(from *connection, vote *batch.Vote) {
	w := s.w
	if connector.IsTooLateToRedeliver(vote, s.vendor.keyKept, w.clock()) {
		w.reached["redelivery stopped by the connector's clock"]++
		from.decline(vote, &wire.Unsent{Refused: true})
		return
	}
	if s.refuses != nil && bytes.Contains(vote.Request, s.refuses) {
		listed := s.vendor.notPerformed
		from.decline(vote, &wire.Unsent{Refused: listed, NoReply: !listed, Rejected: !listed})
		return
	}
	if w.healed || !w.chance(s.vendor.errors) {
		s.handle(from, vote)
		return
	}
	switch w.random.IntN(3) {
	case 0:
		refused := s.vendor.notPerformed && !vote.FollowsUp()
		w.reached["vendor answered 429"]++
		from.decline(vote, &wire.Unsent{Refused: refused, NoReply: !refused, Rejected: !refused, RetryAfterMs: oneOf[uint32](w.random, 0, 0, 1000, 5000)})
	case 1:
		from.decline(vote, &wire.Unsent{NoReply: true})
	default:
		w.reached["vendor's proxy gave up, and the request went on"]++
		from.decline(vote, &wire.Unsent{NoReply: true})
		s.after(w.spread(ms, 2*w.setup.call), func() { s.handle(&connection{system: s, instance: from.instance, shim: from.shim, closed: true}, vote) })
	}
}

func (s *system) handle(from *connection, vote *batch.Vote) {
	w, reply := s.w, s.loggedReply(vote.Call)
	taken, isKept := s.vendor.keys[vote.Call]
	isKept = isKept && w.clock().Sub(taken.at) < s.vendor.keyKept
	switch {
	case vote.Lookup && reply == nil:
		w.reached["lookup found nothing"]++
		from.decline(vote, &wire.Unsent{NoReply: true})
	case vote.Lookup:
		w.reached["lookup found its call"]++
		from.reply(vote.Call, reply)
	case isKept && reply != nil:
		w.reached["key gave its call's reply again"]++
		from.reply(vote.Call, reply)
	case isKept && taken.incarnation == s.incarnation:
		w.reached["key's call was still under way"]++
		from.decline(vote, &wire.Unsent{NoReply: true})
	default:
		if vote.Redelivery {
			w.reached["redelivery performed its call"]++
		}
		s.vendor.keys[vote.Call] = key{w.clock(), s.incarnation}
		s.receive(from, vote)
	}
}

// endRequestsUnderKeys comes before true time is skipped. A request that is a moment from its vendor
// would otherwise be days on its way, and outlive its key, against which no sender can guard. A redelivery
// leaves with a quarter of the key's life to spare, so a request must be safe through a shorter skip.
func (w *world) endRequestsUnderKeys(skip time.Duration) {
	for _, s := range w.systems {
		if s.up && s.abilities().GetKeyKeptMs() > 0 && skip > s.vendor.keyKept/4 {
			s.crash()
			s.start()
		}
	}
}

func (c *connection) decline(vote *batch.Vote, report *wire.Unsent) {
	c.system.w.logf("%s declines %s: %v", c.system, vote.Call, report.Refused)
	c.tellShim(func() {
		if !c.closed {
			c.shim.core.Declined(c.number, vote, report)
		}
	})
}

// clearsByItself reports whether the operator leaves a doubt alone, so that the run can end only if an ability does its work.
func (s *system) clearsByItself(doubt engine.Doubt) bool {
	if s.vendor == nil || s.spoiled[doubt.Call] != nil || s.w.setup.restore {
		return false
	}
	return s.vendor.lookup && s.loggedReply(doubt.Call) != nil || s.vendor.repeatable && s.w.calls()[s.w.callOf(doubt.Call)].Harmless
}

// noteRedeliveries takes the task as a cancellation found it, with its call out.
func (c *canceller) noteRedeliveries(task *wire.Task) {
	for _, call := range task.Calls {
		c.redeliveries += call.GetBinding().GetFollowUp().GetRedeliveries()
	}
}

// checkRedeliveries passes over a task with two calls out, since the reply to one lets the other go on.
func (w *world) checkRedeliveries(c *canceller) {
	for _, s := range w.systems {
		if len(c.made) == 1 && s.vendor != nil && s.vendor.redeliveries[c.made[0]] > c.redeliveries {
			w.fail("%s was redelivered after its task's cancellation was stored", c.made[0])
		}
	}
}
