package sim

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A shimNode is the shell around one shim's core, and its machine.
type shimNode struct {
	*process
	system      *system
	build       *build
	core        *shim.Shim
	connections map[uint64]*connection
	// asking has the connection of each question that is out apart, or nil while that is being made.
	asking map[string]*connection
	// followings are by cell, and voters by call. They are used only with spares.
	followings []following
	voters     map[string]voters
	// wakeAt is the last time for which its core has asked to be woken.
	wakeAt time.Duration
	// journals has every one that it has written, encoded. The last is its disk.
	journals [][]byte
	// memory is its other file, and oldMemory one that it held earlier.
	memory, oldMemory []*wire.Testimony
}

func (w *world) shim(name string) *shimNode {
	for _, system := range w.systems {
		for _, s := range system.shims {
			if s.name == name {
				return s
			}
		}
	}
	panic("no shim is named " + name)
}

func (w *world) shims() (shims []*shimNode) {
	for _, system := range w.systems {
		shims = append(shims, system.shims...)
	}
	return shims
}

func (w *world) shimNames() (names []string) {
	for _, s := range w.shims() {
		names = append(names, s.name)
	}
	return names
}

func (s *shimNode) boot() {
	w := s.w
	var journal wire.Journal
	if err := journal.UnmarshalVT(s.journals[len(s.journals)-1]); err != nil {
		w.fail("%s can't read its journal: %v", s, err)
	}
	if len(journal.Cells) > 0 {
		w.reached["shim started with a journal"]++
	}
	w.noteBuild(s.process, s.build)
	config := shim.Config{
		Name: s.name, System: s.system.name, Incarnation: [2]uint64{w.random.Uint64(), w.random.Uint64()}, Silence: w.setup.silence,
		Standby: s != s.system.shims[0], Versions: s.build.Versions(), Since: engine.FirstToCall(s.build, s.system.name),
	}
	for _, c := range w.cells {
		config.Cells = append(config.Cells, c.name)
	}
	s.core, s.connections = shim.New(config, journal.Cells), map[uint64]*connection{}
	s.asking = map[string]*connection{}
	s.followings, s.voters = make([]following, len(w.cells)), map[string]voters{}
	s.core.Remember(s.memory)
	spec := s.system.spec
	for _, in := range s.system.instances {
		s.core.Front(shim.Instance{
			ID: in.id(), Address: s.addressOfSystem(), Ordered: spec.Ordered, Settle: spec.Settle, Abilities: s.system.abilities(), Sockets: spec.Sockets, Silence: w.setup.silence, Call: w.setup.call,
		})
	}
}

func (s *shimNode) advance() { s.core.Advance(s.w.now - s.startedAt) }

// hear spoils the votes afterwards, as the next read of a real link does.
func (s *shimNode) hear(from *replicaNode, message *wire.ToShim) {
	id := from.countsAs(s.followings[from.cell.index].holders)
	if id == 0 {
		return
	}
	if from.host != nil {
		s.noteVoters(from, message)
	}
	s.noteUnquizzed(message)
	s.core.FromReplica(from.cell.index, id, message)
	for _, stream := range message.Streams {
		clear(stream.Votes)
	}
}

func (s *shimNode) flush() {
	w, effects := s.w, s.core.Flush()
	s.sometimes(s.core.Verify)
	for _, dial := range effects.Dial {
		s.dial(s.system.instance(dial.Instance), dial.Connection)
	}
	for _, calls := range effects.Forward {
		for _, vote := range calls.Votes {
			s.forward(vote, calls.On)
		}
	}
	for _, question := range effects.Recall {
		s.recall(question.Call)
	}
	for _, question := range effects.Ask {
		s.ask(s.system.instance(question.Instance), question.Call)
	}
	for _, number := range effects.HangUp {
		s.connections[number].hangUp()
	}
	for _, out := range effects.Replicas {
		r := w.cells[out.Cell].replicaAt(s.followings[out.Cell].holders, out.To)
		if r == nil {
			continue
		}
		for _, report := range out.Message.Reports {
			if w.trace != nil {
				w.logf("%s reports %d to %s %v", s, report.Id, r, wire.CommandsOf(report.Sections))
			}
		}
		send(s.process, r.process, out.Message, func(m *wire.FromShim) { r.core.FromShim(s.name, s.system.name, m) })
	}
	if effects.Journal != nil {
		journal := wire.Marshal(&wire.Journal{Cells: effects.Journal})
		s.whileAlive(w.setup.sync, func() { s.journals = append(s.journals, journal) })
	}
	if effects.Memory != nil {
		s.memory = effects.Memory
	}
	s.noteReportedVoids(effects.Replicas)
	for _, dissent := range effects.Dissent {
		s.checkDissent(dissent)
	}
	if s.core.LackedVersion() != nil && s.build == w.upgrade.old {
		s.after(w.spread(ms, time.Second), func() {
			s.crash()
			w.replaceOutdated(s.process, &s.build)
		})
	}
	if effects.More {
		s.after(0, func() {})
	}
	if at := w.now + effects.WakeIn; effects.WakeIn > 0 && at != s.wakeAt {
		s.wakeAt = at
		s.after(effects.WakeIn, func() {})
	}
}

func (s *shimNode) forward(vote *batch.Vote, on uint64) {
	w := s.w
	if w.trace != nil {
		w.logf("%s forwards %s %s on connection %d", s, vote.Call, vote.Request, on)
	}
	s.checkVoters(vote)
	s.system.checkInstance(s.connections[on].instance, vote.Call)
	if len(vote.Request) > 0 {
		s.system.checkForward(vote)
	}
	if c := s.connections[on]; !c.handsBack(vote) {
		c.write(vote)
	}
}

// checkDissent fails if an honest replica was outvoted.
func (s *shimNode) checkDissent(dissent shim.Dissent) {
	c := s.w.cells[dissent.Cell]
	r := c.replicas[dissent.Replica-1]
	s.w.reached["wrong vote outvoted"]++
	if !r.tampered && !r.hasLied {
		s.w.fail("%s outvoted %s on number %d of epoch %d", s, r, dissent.Number, dissent.Epoch)
	}
}

func (s *shimNode) dial(in *instance, number uint64) {
	s.whileAlive(s.w.hop(), func() {
		if !s.system.up || s.w.now < in.awayUntil {
			s.after(s.w.hop(), func() { s.core.Disconnected(number) })
			return
		}
		s.connections[number] = s.system.accept(s, in, number)
		s.after(0, func() { s.core.Connected(number) })
	})
}

// ask settles a call on a connection of its own.
func (s *shimNode) ask(in *instance, call string) {
	s.system.checkInstance(in, call)
	s.w.reached["settled on a connection of its own"]++
	s.asking[call] = nil
	s.whileAlive(s.w.hop(), func() {
		if _, wanted := s.asking[call]; !wanted || !s.system.up || s.w.now < in.awayUntil {
			delete(s.asking, call)
			s.after(s.w.hop(), func() { s.core.Unheard(shim.Question{Instance: in.id(), Call: call}) })
			return
		}
		c := s.system.accept(s, in, 0)
		c.question, s.asking[call] = call, c
		c.write(&batch.Vote{Call: call})
	})
}

// recall ends a question.
func (s *shimNode) recall(call string) {
	if c := s.asking[call]; c != nil {
		s.after(0, func() { c.endQuestion(nil, nil) })
	}
	delete(s.asking, call)
}

// crash leaves what the shim had written to arrive late, or never.
func (s *shimNode) crash() {
	if !s.up {
		return
	}
	s.kill()
	for _, c := range s.system.connections {
		if c.shim == s {
			c.sever()
		}
	}
	if s.w.chance(0.5) {
		for _, p := range s.w.processes {
			p.after(s.w.hop(), func() { hintLost(p, s.process) })
		}
	}
}

// leave is a planned stop, which waits for the shim to drain.
func (s *shimNode) leave(then func()) {
	var poll func()
	poll = func() {
		if !s.core.Drained() {
			s.whileAlive(idleFlush, poll)
			return
		}
		s.w.reached["shim drained"]++
		s.crash()
		then()
	}
	s.leaving = s.up
	s.do(func() {
		s.core.Leave()
		s.whileAlive(0, poll)
	})
}
