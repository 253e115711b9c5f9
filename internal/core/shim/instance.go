package shim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// Instance describes one instance of the shim's system.
type Instance struct {
	// ID is what wire.InstanceID gives.
	ID uint64
	// Address is a hash of where it is reached.
	Address uint64
	// Cells, unless empty, are the only ones that may call it.
	Cells           []string
	Ordered, Settle bool
	Abilities       *wire.Abilities
	// Sockets is how many a connection has, if each call needs one to itself. Otherwise it is zero.
	Sockets int
	// Silence is how long it may say nothing while it is busy, and Call how long one call may take.
	Silence, Call time.Duration
}

// An instance has its own connections, epochs and trouble.
type instance struct {
	Instance
	shim *Shim
	// streams has one for each cell.
	streams   []*stream
	outside   outside
	questions questions
	voids     []*heldVoid
	rival     rival
	// dropped says that the configuration no longer has it.
	dropped bool
	// These say whether it is on the roster's lists.
	stirred, watched bool
}

// A roster keeps the instances so that a step touches only those that have work. One with a
// connection and nothing out is on neither list, and costs no time.
type roster struct {
	all  []*instance
	byID map[uint64]*instance
	// stirred has those for the next Flush, and watched those for each heartbeat until they are at rest.
	stirred, watched []*instance
}

// Front adds an instance, or says that its description or its address has changed. New calls then
// go on a new connection, and the old is kept for the replies that it is owed.
func (s *Shim) Front(described Instance) {
	in := s.roster.byID[described.ID]
	if in == nil {
		in = &instance{Instance: Instance{ID: described.ID}, shim: s}
		s.roster.all, s.roster.byID[described.ID] = append(s.roster.all, in), in
		for _, c := range s.cells {
			in.addStream(c)
		}
	}
	in.startAfresh()
	in.Instance, in.dropped = described, false
}

// Drop sends an instance no more calls. The replies that it owes are still heard.
func (s *Shim) Drop(id uint64) {
	if in := s.roster.byID[id]; in != nil {
		in.startAfresh()
		in.dropped = true
	}
}

func (in *instance) addStream(c *cell) {
	c.streams[in.ID] = &stream{instance: in, cell: c}
	in.streams = append(in.streams, c.streams[in.ID])
	in.stir()
	for id := range c.links {
		c.links[id].listener.Forget() // What the replica has said of this instance was not kept.
	}
}

// stir must follow whatever may give the instance work.
func (in *instance) stir() {
	if r := &in.shim.roster; !in.stirred {
		in.stirred, r.stirred = true, append(r.stirred, in)
	}
	in.watch()
}

// watch must follow whatever may give it something to wait for.
func (in *instance) watch() {
	if r := &in.shim.roster; !in.watched {
		in.watched, r.watched = true, append(r.watched, in)
	}
}

func (s *Shim) tendInstances() {
	r := &s.roster
	unfinished := r.stirred[:0]
	for in := range s.fetching(r.stirred) {
		if in.stirred = in.tend(); in.stirred {
			unfinished, s.effects.More = append(unfinished, in), true
		}
	}
	r.stirred = unfinished
}

func (in *instance) tend() (more bool) {
	if in.wanted() {
		in.dial()
	} else {
		in.retireCurrent(true)
	}
	for _, st := range in.streams {
		st.putMark()
		st.tendEpoch()
		more = st.forward() || more
		st.repeatChallengeIfDue()
	}
	in.spreadNews()
	in.putQuizzes()
	in.ask()
	in.endBatch()
	return more
}

// wanted reports whether some cell may want calls to go to the instance.
func (in *instance) wanted() bool {
	return slices.ContainsFunc(in.streams, func(st *stream) bool { return !st.withdrawn() })
}

// watchStreams is a heartbeat's look at the epochs, and ends the watch on the instances that are at rest.
func (s *Shim) watchStreams() {
	still := s.roster.watched[:0]
	for in := range s.fetching(s.roster.watched) {
		in.watched = in.spreadNews() || in.stirred || !in.outsideAtRest() || !in.questions.atRest()
		for _, st := range in.streams {
			if st.epoch != nil {
				st.reportForwarded()
				st.askForLostVotes()
				in.watched = in.watched || !st.epoch.atRest()
			}
		}
		if in.watched {
			still = append(still, in)
		}
	}
	s.roster.watched = still
}
