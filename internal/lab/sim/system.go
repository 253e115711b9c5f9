package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/ops/standin"
	"larchfield.example/unidose/internal/setup/config"
)

// A system is the shell around a stand-in's model. Its pause is a hang.
type system struct {
	*process
	spec  *config.System
	shims []*shimNode
	model *standin.Model
	log   standin.MemoryLog

	// instances begins with the unnamed one. calledAt has the one that each attempt went to.
	instances []*instance
	calledAt  map[string]*instance

	connections []*connection
	// settlers wait for the reply to a call that is under way.
	settlers map[string][]*connection
	// These are shares of all replies.
	lostReplies, lateReplies, badReplies float64
	// While it is mute, all that it says is lost, its answers to settle too.
	mute bool
	// Unless settleTime is zero, it takes questions in turn, and its last is done at settledAt.
	settleTime, settledAt time.Duration
	// single says that it serves one connection until that is closed.
	single  bool
	spoiled map[string]*spoiled
	// repliedTo has the calls to which it has sent a reply, good or bad.
	repliedTo map[string]bool
	// unquizzed has the calls that it was asked to settle with no quiz.
	unquizzed map[string]bool
	// hasHungUp says that it has ended or refused a connection.
	hasHungUp bool
	// spares counts those that have taken its place.
	spares int
	// predecessorsLines counts the first lines of the log, which the controllers before the present one wrote.
	predecessorsLines int
	// Unless nil, drops is what a request must contain to be lost on its way, and refuses to be turned away by a vendor.
	drops, refuses []byte
	// vendor is nil unless it is a vendor's own API.
	vendor *vendor
}

func newSystem(w *world, described systemSetup) *system {
	s := &system{spec: &config.System{
		Name: described.name, Ordered: described.ordered, Settle: described.settle, Store: new(described.settle && described.store), Sockets: described.sockets,
		Standin: &config.Standin{
			Seed:       w.random.Uint64(),
			MinLatency: config.Duration{Duration: described.minLatency}, MaxLatency: config.Duration{Duration: described.maxLatency},
		},
	}}
	s.spoiled, s.repliedTo, s.unquizzed = map[string]*spoiled{}, map[string]bool{}, map[string]bool{}
	s.instances, s.calledAt = newInstances(described), map[string]*instance{}
	s.vendor = newVendor(described.vendor)
	s.process = w.newProcess(described.name, s)
	for i := range described.shims {
		shim := &shimNode{build: w.firstBuild(), system: s, journals: [][]byte{nil}}
		shim.process = w.newProcess(fmt.Sprintf("%s-shim%d", s.name, i+1), shim)
		s.shims = append(s.shims, shim)
	}
	return s
}

func (s *system) boot() {
	var err error
	model := standin.NewModel(s.spec, s.w.load.Model(s.name, s.w.setup.supply), joinedLog{&s.log, s}, func() string { return strconv.FormatUint(s.w.random.Uint64(), 36) })
	for i := 0; err == nil && i < len(s.log); i++ {
		err = model.Restore(s.recall(i), int64(i))
	}
	if err != nil {
		s.w.fail("%s can't start: %v", s, err)
	}
	if s.spec.HasStore() {
		model.Store = fmt.Sprint(s.name, " ", s.spares)
	}
	s.model, s.settlers = model, map[string][]*connection{}
}

// A model keeps no time and asks for nothing.
func (*system) advance() {}
func (*system) flush()   {}

// crash loses the calls under way, and all that is still in a connection.
func (s *system) crash() {
	if !s.up {
		return
	}
	s.kill()
	s.hasHungUp = true
	for _, c := range s.connections {
		c.dead, c.unread = true, nil
		c.reset()
	}
	s.connections = nil
}

func (s *system) accept(shim *shimNode, in *instance, number uint64) *connection {
	s.connections = slices.DeleteFunc(s.connections, func(c *connection) bool { return c.closed && len(c.unread) == 0 })
	c := &connection{system: s, instance: in, stalledUntil: in.hungUntil, shim: shim, shimIncarnation: shim.incarnation, number: number}
	s.connections = append(s.connections, c)
	return c
}

func (s *system) receive(from *connection, line *batch.Vote) {
	if len(line.Request) == 0 {
		s.settleInTurn(from, line.Call)
		return
	}
	w := s.w
	if bytes.HasSuffix(line.Request, []byte(falsehood)) {
		w.fail("%s got the call %s as a lying replica had voted for it", s, line.Call)
		return
	}
	if s.drops != nil && bytes.Contains(line.Request, s.drops) {
		w.logf("%s drops %s", s, line.Call)
		return
	}
	call, err := s.model.ParseCall(line.Call, line.Request)
	if err != nil {
		w.fail("%s got a bad call: %v", s, err)
		return
	}
	plan, accepted := s.model.Arrive(call)
	if !accepted {
		w.logf("%s ignores %s", s, line.Call)
		w.reached["voided call arrived and was ignored"]++
		return
	}
	if plan.PerformAfter == 0 {
		s.perform(from, call, plan)
	} else {
		s.after(plan.PerformAfter, func() { s.perform(from, call, plan) })
	}
}

func (s *system) perform(from *connection, call standin.Call, plan standin.Plan) {
	w := s.w
	reply := s.model.Perform(call, plan, w.clock().UnixMicro()).Reply
	w.logf("%s performs %s: %s", s, call.ID, reply)
	s.maybeSpoil(call.ID)
	for _, settler := range s.settlers[call.ID] {
		settler.reply(call.ID, reply)
	}
	delete(s.settlers, call.ID)

	s.maybeRetry(from, call, plan)

	wait := plan.Latency - plan.PerformAfter
	if w.chance(s.lateReplies) {
		wait += w.between(0, w.setup.call+time.Second)
	}
	if w.setup.guessing && !w.healed && s == w.decisiveSystem() && w.chance(0.05) {
		w.withheld = append(w.withheld, func() { from.reply(call.ID, reply) })
	} else if !w.chance(s.lostReplies) {
		s.after(wait, func() { from.reply(call.ID, reply) })
	}
}

func (s *system) settleInTurn(from *connection, call string) {
	if s.settleTime == 0 {
		s.settle(from, call)
		return
	}
	s.settledAt = max(s.settledAt, s.w.now) + s.settleTime
	s.after(s.settledAt-s.w.now, func() { s.settle(from, call) })
}

// serves reports whether it reads that connection now.
func (s *system) serves(c *connection) bool {
	isOpen := func(other *connection) bool { return other == c || !other.closed || len(other.unread) > 0 }
	return !s.single || len(c.unread) == 0 || s.connections[slices.IndexFunc(s.connections, isOpen)] == c
}

func (s *system) settle(from *connection, call string) {
	w := s.w
	answer, underway, err := s.model.Settle(call)
	w.logf("%s settles %s: void %v, under way %v", s, call, answer.Void, underway)
	switch {
	case err != nil:
		w.fail("%s was asked to settle %s: %v", s, call, err)
	case underway:
		w.reached["settled while under way"]++
		s.settlers[call] = append(s.settlers[call], from)
	case answer.Void:
		w.reached["settled as void"]++
		from.reply(call, nil)
		// This is the worst moment for a dead sender's bytes to turn up.
		for _, c := range s.connections {
			if c.closed && w.chance(0.3) {
				c.readAll()
			}
		}
	case callid.IsStore(call):
		from.reply(call, answer.Reply)
	default:
		w.reached["settled as performed"]++
		from.reply(call, answer.Reply)
	}
}
