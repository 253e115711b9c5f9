package replica

import (
	"iter"

	"larchfield.example/unidose/internal/core/engine"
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
	// due has those that may have news.
	due      []*stream
	teller   wire.Teller
	listener wire.Listener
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
	if now := (stage{r.engine.Edition(), r.engine.InRollCall()}); now != r.shimsStage {
		r.shimsStage = now
		for _, link := range r.shims {
			link.teller.Asked()
		}
	}
	for instance := range r.engine.TakeNews {
		for link := range r.fronting(instance) {
			link.markDue(link.of(instance.ID()))
		}
	}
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
	if link.teller.OwesAll() {
		for instance := range r.engine.Instances() {
			if link.fronts(instance) {
				told = r.appendStream(told, link, instance, true)
			}
		}
	}
	for _, st := range link.due {
		st.due = false
		if instance, known := r.engine.Instance(link.system, st.instance); known && link.fronts(instance) {
			told = r.appendStream(told, link, instance, false)
		}
	}
	link.due = link.due[:0]
	return told
}

func (r *Replica) appendStream(told []*wire.Stream, link *shimLink, instance engine.Instance, evenIfOld bool) []*wire.Stream {
	st, epoch := link.of(instance.ID()), instance.Epoch()
	var votes []byte
	var last uint64
	if epoch.Open && link.holds(st, epoch) && !r.engine.InRollCall() {
		st.voted = max(st.voted, epoch.Forwarded)
		votes, last = instance.VotesAfter(st.voted)
	}
	news := epochNews{epoch.Number, epoch.Open}
	if len(votes) == 0 && news == st.told && !evenIfOld {
		return told
	}
	told = append(told, &wire.Stream{
		Instance: st.instance, Epoch: epoch.Number, Nonce: epoch.Nonce, Shim: epoch.Shim, Open: epoch.Open, First: st.voted + 1, Votes: votes,
		ReleasedMs: epoch.ReleasedMs,
	})
	st.voted, st.told = max(st.voted, last), news
	return told
}

// holds takes nil for a stream of which nothing is known.
func (l *shimLink) holds(st *stream, epoch *wire.Epoch) bool {
	return st != nil && st.nonce == epoch.Nonce && l.name == epoch.Shim
}
