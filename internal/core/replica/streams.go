package replica

import (
	"iter"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/prefetch"
	"larchfield.example/unidose/internal/core/wire"
)

// A shim may front thousands of instances. It is told of them all once, and then only of those that
// have news. If it misses a message it asks for all again: see wire.Teller.

// maxStreams bounds the memory that a shim can take by holding instances that the cell lacks.
const maxStreams = 1 << 17

// A stream is what a replica knows of a shim's part in one instance, and has told it.
type stream struct {
	instance uint64
	// nonce names the epoch that the shim holds, and voted is the last number of
	// that epoch which it has been sent.
	nonce, voted uint64
	told         epochNews
	due          bool
}

type epochNews struct {
	number uint64
	open   bool
}

// streams are those of one incarnation of a shim.
type streams struct {
	byInstance map[uint64]*stream
	// due has those that the shim has spoken of. stirred has the instances with news, and is empty whenever the engine is out.
	due      []*stream
	stirred  []stirred
	teller   wire.Teller
	listener wire.Listener
}

type stirred struct {
	engine.Instance
	stream *stream
}

func (s *streams) of(instance uint64) *stream {
	st := s.byInstance[instance]
	if st == nil {
		st = &stream{instance: instance}
		s.byInstance[instance] = st
	}
	return st
}

func (s *streams) markDue(st *stream) {
	if !st.due {
		st.due, s.due = true, append(s.due, st)
	}
}

// hear reports whether what is known of the shim's holds may have changed.
func (s *streams) hear(message *wire.FromShim) (changed bool) {
	if message.WantsAll {
		s.teller.Asked()
	}
	s.listener.Hear(message.News, message.All, len(message.Holds) > 0)
	if message.All {
		s.keepOnly(message.Holds)
	}
	for _, hold := range message.Holds {
		if len(s.byInstance) >= maxStreams {
			break
		}
		st := s.of(hold.Instance)
		if s.markDue(st); st.nonce != hold.Nonce {
			st.nonce, st.voted = hold.Nonce, 0
		}
		if hold.RevoteFrom != 0 {
			st.voted = min(st.voted, hold.RevoteFrom-1)
		}
	}
	return message.All || len(message.Holds) > 0 || s.listener.Lacks()
}

// keepOnly forgets the other streams. The shim may then be told of their epochs once more than it needs.
func (s *streams) keepOnly(holds []*wire.Hold) {
	kept := make(map[uint64]*stream, len(holds))
	for _, hold := range holds {
		if st := s.byInstance[hold.Instance]; st != nil {
			kept[hold.Instance] = st
		}
	}
	for _, st := range s.due {
		if kept[st.instance] == nil {
			kept[st.instance], st.nonce, st.voted = st, 0, 0
		}
	}
	s.byInstance = kept
}

// A stage is what bears on every stream at once.
type stage struct {
	edition    engine.Edition
	inRollCall bool
}

// spreadNews takes the engine's news to the links that it concerns.
func (r *Replica) spreadNews() {
	if now := (stage{r.engine.Instances().Edition(), r.engine.InRollCall()}); now != r.shimsStage {
		r.shimsStage = now
		for _, link := range r.shims {
			link.teller.Asked()
		}
	}
	// With thousands of instances most have left the cache, so each step fetches what the next one reads.
	news, burst := slices.AppendSeq(r.news[:0], r.engine.Instances().TakeNews), &r.burst
	for _, instance := range news {
		prefetch.AddWhole(burst, instance.Listing())
		prefetch.AddWhole(burst, instance.Epoch())
	}
	burst.Flush()
	for _, instance := range news {
		prefetch.AddStart(burst, instance.Listing().Shims, 1)
	}
	burst.Flush()
	for _, instance := range news {
		for link := range r.fronting(instance) {
			link.stirred = append(link.stirred, stirred{Instance: instance})
		}
	}
	for _, link := range r.shims {
		for i := range link.stirred {
			s := &link.stirred[i]
			s.stream = link.of(s.ID())
			prefetch.AddWhole(burst, s.stream)
		}
	}
	burst.Flush()
	r.news = emptied(news)
}

// fronting yields the links of the shims that may hold the instance's epochs.
func (r *Replica) fronting(instance engine.Instance) iter.Seq[*shimLink] {
	return func(yield func(*shimLink) bool) {
		for _, link := range r.shims {
			if link.fronts(instance) && !yield(link) {
				return
			}
		}
	}
}

func (l *shimLink) fronts(instance engine.Instance) bool {
	return instance.Listing().System == l.system && instance.Listing().MayFront(l.name)
}

// streamsFor returns the streams that have news for the shim, or all if it is owed them, and counts their votes as sent.
func (r *Replica) streamsFor(link *shimLink) (told []*wire.Stream) {
	room := make([]wire.Stream, 0, len(link.stirred))
	tell := func(instance engine.Instance, st *stream, evenIfOld bool) {
		epoch := instance.Epoch()
		var votes []byte
		var last uint64
		if epoch.Open && link.holds(st, epoch) && !r.engine.InRollCall() {
			st.voted = max(st.voted, epoch.Forwarded)
			votes, last = instance.VotesAfter(st.voted)
		}
		news := epochNews{epoch.Number, epoch.Open}
		if len(votes) == 0 && news == st.told && !evenIfOld {
			return
		}
		room = append(room, wire.Stream{
			Instance: st.instance, Epoch: epoch.Number, Nonce: epoch.Nonce, Shim: epoch.Shim, Open: epoch.Open, First: st.voted + 1, Votes: votes,
			ReleasedMs: epoch.ReleasedMs,
		})
		st.voted, st.told = max(st.voted, last), news
	}
	if link.teller.OwesAll() {
		for instance := range r.engine.Instances().All() {
			if link.fronts(instance) {
				tell(instance, link.of(instance.ID()), true)
			}
		}
	}
	for _, st := range link.due {
		st.due = false
		if instance, known := r.engine.Instances().Find(link.system, st.instance); known && link.fronts(instance) {
			tell(instance, link.of(st.instance), false)
		}
	}
	for _, s := range link.stirred {
		tell(s.Instance, s.stream, false)
	}
	link.due, link.stirred = link.due[:0], emptied(link.stirred)
	told = slices.Grow(told, len(room))
	for i := range room {
		told = append(told, &room[i])
	}
	return told
}

// holds takes nil for a stream of which nothing is known.
func (l *shimLink) holds(st *stream, epoch *wire.Epoch) bool {
	return st != nil && st.nonce == epoch.Nonce && l.name == epoch.Shim
}
