package shim_test

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

const (
	silence   = time.Second
	heartbeat = silence / 10
	callTime  = 3 * silence
)

// A rig is a shim, and the test plays its cell and its outside system.
type rig struct {
	*shim.Shim
	// instance is the one that it fronts at first.
	instance shim.Instance
	t        testing.TB
	now      time.Duration
	// epoch is the cell's latest.
	epoch *wire.OpenEpoch
	// lineage is how far the cell's log has got.
	lineage              wire.Lineage
	fenced, takesReports bool
	mark                 uint64

	// What the shim has done so far.
	incarnation uint64
	connection  uint64
	dials       []shim.Dial
	batches     []shim.Batch
	hungUp      []uint64
	asked       []string
	forwarded   []*batch.Vote
	dissent     []shim.Dissent
	sent        []shim.ToReplica
	journal     []*wire.Journal_Cell
	memory      []*wire.Testimony
	recalled    []shim.Question
}

// newRig returns a shim that has connected, and whose epoch the cell has opened.
func newRig(t *testing.T) *rig { return newRigWithSockets(t, 0) }

func newRigWithSockets(t *testing.T, sockets int) *rig {
	r := start(t, sockets, 1, nil, nil)
	r.commitEpoch()
	return r
}

func startIncarnation(t *testing.T, incarnation uint64, epoch *wire.OpenEpoch, journal []*wire.Journal_Cell) *rig {
	return start(t, 0, incarnation, epoch, journal)
}

func start(t *testing.T, sockets int, incarnation uint64, epoch *wire.OpenEpoch, journal []*wire.Journal_Cell) *rig {
	r := &rig{t: t, epoch: epoch, Shim: shim.New(shim.Config{
		Name: "shim-cabinet", System: "cabinet", Cells: []string{"a"}, Incarnation: [2]uint64{incarnation}, Silence: silence,
	}, journal)}
	r.instance = shim.Instance{Ordered: true, Sockets: sockets, Silence: silence, Call: callTime}
	r.Front(r.instance)
	r.flush()
	r.Connected(r.connection)
	r.wait(heartbeat)
	return r
}

func (r *rig) flush() {
	effects := r.Flush()
	r.Verify()
	for _, dial := range effects.Dial {
		r.connection, r.dials = dial.Connection, append(r.dials, dial)
	}
	for _, question := range effects.Ask {
		r.asked = append(r.asked, question.Call)
	}
	r.recalled = append(r.recalled, effects.Recall...)
	r.hungUp = append(r.hungUp, effects.HangUp...)
	for _, calls := range effects.Forward {
		r.batches, r.forwarded = append(r.batches, calls), append(r.forwarded, calls.Votes...)
	}
	r.dissent = append(r.dissent, effects.Dissent...)
	r.sent = append(r.sent, effects.Replicas...)
	for _, out := range effects.Replicas {
		r.incarnation = out.Message.Incarnation
	}
	if effects.Memory != nil {
		r.memory = effects.Memory
	}
	if effects.Journal != nil {
		r.journal = effects.Journal
	}
	if effects.WakeIn > 0 {
		r.now += effects.WakeIn
		r.Advance(r.now)
		r.flush()
	}
}

// news is what every replica says. Replica 1 leads.
func (r *rig) news(id uint64) *wire.ToShim {
	return &wire.ToShim{
		Leading: id == 1, Term: 1, Fresh: true, Fenced: r.fenced, Mark: r.mark, TakesReports: r.takesReports,
		Stretch: r.lineage.Stretch, Index: r.lineage.Index, Parent: r.lineage.Parent, ParentEnd: r.lineage.ParentEnd, Hashes: r.lineage.Hashes,
		Streams: []*wire.Stream{{Epoch: r.epoch.GetNumber(), Nonce: r.epoch.GetNonce(), Shim: r.epoch.GetShim(), Open: r.epoch != nil}},
	}
}

func setVotes(message *wire.ToShim, first uint64, votes ...*batch.Vote) {
	message.Streams[0].First, message.Streams[0].Votes = first, batch.PackVotes(votes...)
}

func revoteFrom(message *wire.FromShim) uint64 {
	if len(message.Holds) == 0 {
		return 0
	}
	return message.Holds[0].RevoteFrom
}

// wait lets time pass, in which all five replicas heartbeat.
func (r *rig) wait(d time.Duration) { r.waitHearing(d, 1, 2, 3, 4, 5) }

func (r *rig) waitHearing(d time.Duration, ids ...uint64) {
	for end := r.now + d; r.now < end; r.flush() {
		r.now += heartbeat
		r.Advance(r.now)
		for _, id := range ids {
			r.FromReplica(0, id, r.news(id))
		}
	}
}

// vote has each of the replicas vote for a call, whose request is its name too.
func (r *rig) vote(number uint64, request string, ids ...uint64) {
	for _, id := range ids {
		message := r.news(id)
		setVotes(message, number, &batch.Vote{Call: request, Request: []byte(request)})
		r.FromReplica(0, id, message)
		r.flush()
	}
}

// reported returns what the shim has reported since the last commit, of one kind.
func reported[T any](r *rig, kind func(*wire.Command) *T) (found []*T) {
	for _, out := range r.sent {
		for _, report := range out.Message.Reports {
			for _, command := range wire.CommandsOf(report.Sections) {
				if one := kind(command); one != nil {
					found = append(found, one)
				}
			}
		}
	}
	return found
}

// commit tells the shim that all it has reported is in the log.
func (r *rig) commit() { r.commitBut() }

func (r *rig) commitBut(unplaced ...*wire.Unplaced) {
	message := r.news(1)
	message.Unplaced = unplaced
	for _, out := range r.sent {
		for _, report := range out.Message.Reports {
			message.Committed = append(message.Committed, report.Id)
		}
	}
	r.sent = nil
	r.FromReplica(0, 1, message)
	r.flush()
}

func (r *rig) commitEpoch() {
	r.t.Helper()
	opens := reported(r, (*wire.Command).GetOpenEpoch)
	if len(opens) == 0 {
		r.t.Fatal("the shim asked for no epoch")
	}
	r.epoch = opens[0]
	r.commit()
}

func (r *rig) wantForwarded(want ...string) {
	r.t.Helper()
	var got []string
	for _, vote := range r.forwarded {
		got = append(got, string(vote.Request))
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("the shim has forwarded %q, want %q", got, want)
	}
}
