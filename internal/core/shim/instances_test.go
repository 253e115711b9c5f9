package shim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A fleet is a shim in front of instances 1 to n, with a cell that grants and commits all that it asks.
type fleet struct {
	*rig
	// down has the instances that refuse connections.
	down map[uint64]bool
	// instanceOf has each connection's instance, and dialled counts each instance's dials.
	instanceOf map[uint64]uint64
	dialled    map[uint64]int
	open       map[uint64]*wire.OpenEpoch
	bound      map[uint64]uint64
	commands   []*wire.Command
}

func newFleet(t testing.TB, n uint64) *fleet {
	f := &fleet{
		rig:  &rig{t: t, Shim: shim.New(shim.Config{Name: "shim-cabinet", System: "cabinet", Cells: []string{"a"}, Silence: silence}, nil)},
		down: map[uint64]bool{}, instanceOf: map[uint64]uint64{}, dialled: map[uint64]int{}, open: map[uint64]*wire.OpenEpoch{}, bound: map[uint64]uint64{},
	}
	var offered []*wire.Stream
	for id := uint64(1); id <= n; id++ {
		f.Front(shim.Instance{ID: id, Silence: silence, Call: callTime})
		offered = append(offered, &wire.Stream{Instance: id})
	}
	f.say(offered...)
	f.pass(silence + time.Duration(n)*time.Millisecond)
	f.commands = nil
	return f
}

func (f *fleet) say(streams ...*wire.Stream) {
	for id := uint64(1); id <= 5; id++ {
		f.FromReplica(0, id, &wire.ToShim{Leading: id == 1, Term: 1, Streams: streams})
	}
	f.flush()
}

func (f *fleet) pass(d time.Duration) {
	for end := f.now + d; f.now < end; {
		f.now += heartbeat
		f.Advance(f.now)
		for _, dial := range f.dials {
			f.instanceOf[dial.Connection] = dial.Instance
			if f.dialled[dial.Instance]++; f.down[dial.Instance] {
				f.Disconnected(dial.Connection)
			} else {
				f.Connected(dial.Connection)
			}
		}
		f.dials = nil
		changed := f.apply()
		committed := &wire.ToShim{Leading: true, Term: 1}
		for _, out := range f.sent {
			for _, report := range out.Message.Reports {
				committed.Committed = append(committed.Committed, report.Id)
			}
		}
		f.sent = nil
		f.FromReplica(0, 1, committed)
		f.say(changed...)
	}
}

func (f *fleet) apply() (changed []*wire.Stream) {
	for _, command := range reported(f.rig, func(c *wire.Command) *wire.Command { return c }) {
		if open := command.GetOpenEpoch(); open != nil {
			f.open[open.Instance], f.bound[open.Instance] = open, 0
			changed = append(changed, &wire.Stream{Instance: open.Instance, Epoch: open.Number, Nonce: open.Nonce, Open: true})
		} else if closed := command.GetCloseEpoch(); closed != nil {
			delete(f.open, closed.Instance)
			changed = append(changed, &wire.Stream{Instance: closed.Instance, Epoch: closed.Number, Nonce: closed.Nonce})
		}
		f.commands = append(f.commands, command)
	}
	return changed
}

// bind returns the vote for a call, whose request is its instance's number.
func (f *fleet) bind(instance uint64, call string) *wire.Stream {
	open := f.open[instance]
	f.bound[instance]++
	vote := &batch.Vote{Call: call, Request: fmt.Append(nil, instance)}
	return &wire.Stream{Instance: instance, Epoch: open.Number, Nonce: open.Nonce, Open: true, First: f.bound[instance], Votes: batch.PackVotes(vote)}
}

func (f *fleet) lastConnection() uint64 { return f.batches[len(f.batches)-1].On }

func TestEachCallGoesOnItsOwnInstancesConnectionAndOnlyThatAnswersIt(t *testing.T) {
	const call = "a:1:h1:o1:cabinet:1"
	f := newFleet(t, 3)
	strayed := f.bind(1, "strayed")
	strayed.Instance = 3
	f.say(strayed, f.bind(2, call))
	f.wantForwarded("2")
	if on := f.instanceOf[f.lastConnection()]; on != 2 {
		t.Fatalf("the call went to instance %d", on)
	}
	for connection := uint64(1); connection <= 2; connection++ {
		f.FromOutside(connection, &wire.Reply{Call: call, Body: []byte("{}")})
	}
	f.flush()
	replies := reported(f.rig, (*wire.Command).GetReply)
	if len(replies) != 2 || !replies[0].Unasked || replies[0].Instance != 1 || replies[1].Call != "#1" {
		t.Errorf("it reported %v", replies)
	}
}

func TestIdleInstancesAndAnsweredCallsAddNothingToTheMessagesOrTheLog(t *testing.T) {
	f := newFleet(t, 600)
	if len(f.open) != 600 {
		t.Fatalf("%d epochs are open", len(f.open))
	}
	f.say(f.bind(7, "dose"))
	f.FromOutside(f.lastConnection(), &wire.Reply{Call: "dose", Body: []byte("{}")})
	if f.pass(time.Minute); len(f.commands) != 1 {
		t.Errorf("it reported %v, want only the reply", f.commands)
	}
	for _, out := range f.sent {
		if size := out.Message.SizeVT(); size > 50 {
			t.Errorf("a heartbeat has %d bytes", size)
		}
	}
}

func TestTheCellHearsWhatWasForwardedIfNoShortReplyTellsIt(t *testing.T) {
	r := newRig(t)
	r.vote(1, "unplaced", 1, 2, 3)
	r.reply("unplaced", "{}")
	r.commitBut(&wire.Unplaced{Nonce: r.epoch.Nonce, Number: 1})
	r.wait(heartbeat)
	if told := reported(r, (*wire.Command).GetForwarded); len(told) != 1 || told[0].Through != 1 {
		t.Errorf("after a reply that found no call it said %v", told)
	}
	r.commit()
	r.vote(2, "slow", 1, 2, 3)
	r.wait(silence)
	if told := reported(r, (*wire.Command).GetForwarded); len(told) != 1 || told[0].Through != 2 {
		t.Errorf("after a slow call it said %v", told)
	}
}

func TestANewAddressGetsTheNewCallsAndTheOldOneIsStillHeard(t *testing.T) {
	f := newFleet(t, 2)
	f.say(f.bind(1, "before"))
	old, other := f.lastConnection(), f.open[2]
	moved := shim.Instance{ID: 1, Silence: silence, Call: callTime}
	f.Front(moved)
	f.flush()
	outdated := f.connection
	f.Front(moved) // It moves again while it is being dialled.
	f.pass(silence)
	f.say(f.bind(1, "after"))
	if on := f.lastConnection(); on <= outdated || !slices.Equal(f.hungUp, []uint64{outdated}) {
		t.Errorf("the call went on connection %d, and it hung up on %v, where %d is outdated", on, f.hungUp, outdated)
	}
	if !f.commands[0].GetCloseEpoch().GetDraining() || f.open[2] != other {
		t.Errorf("it reported %v", f.commands)
	}
	f.FromOutside(old, &wire.Reply{Call: "before", Body: []byte("{}")})
	f.flush()
	f.wantReplies("before")
}

func TestAnInstanceThatIsDroppedOrWithdrawnGetsNoMoreCalls(t *testing.T) {
	f := newFleet(t, 3)
	f.Drop(1)
	withdrawn, byTwo := f.bind(2, "withdrawn"), f.bind(3, "kept")
	withdrawn.Withdrawn = true
	f.say(f.bind(1, "dropped"), withdrawn, byTwo)
	byTwo.Withdrawn = true
	for id := uint64(4); id <= 5; id++ {
		f.FromReplica(0, id, &wire.ToShim{Streams: []*wire.Stream{byTwo}})
	}
	f.flush()
	f.wantForwarded("3")
	if status := f.Status(); status.Instances != 1 || status.Connected != 1 || len(f.dials) > 0 {
		t.Errorf("it is %+v, and dials %v", status, f.dials)
	}
}

func TestThousandsThatAreDownAreDialledSeldomAndDoNotDelayAnothersReturn(t *testing.T) {
	const n = 2000
	f := newFleet(t, n)
	for id := uint64(2); id <= n; id++ {
		f.down[id] = true
		f.Disconnected(id)
	}
	f.pass(time.Minute)
	clear(f.dialled)
	f.Disconnected(1)
	if f.pass(4 * heartbeat); f.open[1].GetNumber() != 2 {
		t.Errorf("the one that restarted has the epoch %v", f.open[1])
	}
	if f.pass(10 * time.Second); f.dialled[2] > 3 {
		t.Errorf("one that is down was dialled %d times in 10 s", f.dialled[2])
	}
	clear(f.down)
	if f.pass(7 * time.Second); len(f.open) != n {
		t.Errorf("%d are back", len(f.open))
	}
}

func TestHungInstancesKeepToTheShimsSockets(t *testing.T) {
	const n = 300
	f := newFleet(t, n)
	limit := shim.MaxSockets(make([]shim.Instance, n))
	for f.now < 5*time.Minute {
		var probes []*wire.Stream
		for id := uint64(1); id <= n; id++ {
			if f.open[id] != nil && f.bound[id] == 0 {
				probes = append(probes, f.bind(id, fmt.Sprint("probe", f.now)))
			}
		}
		f.say(probes...)
		f.pass(heartbeat)
		if open := len(f.instanceOf) - len(f.hungUp); open > limit {
			t.Fatalf("it has %d sockets, and may have %d", open, limit)
		}
	}
	if len(f.instanceOf) < 5*n {
		t.Errorf("it made only %d connections", len(f.instanceOf))
	}
}

func TestALeavingShimWaitsForAsLongAsThatInstancesCallsMayTake(t *testing.T) {
	f := newFleet(t, 2)
	f.Front(shim.Instance{ID: 2, Silence: silence, Call: time.Minute})
	f.pass(silence)
	f.say(f.bind(1, "quick"), f.bind(2, "slow"))
	f.Leave()
	if f.pass(59 * time.Second); !f.ExpectsAReply() || f.Drained() {
		t.Error("it would stop with a reply owed")
	}
	if f.pass(2 * time.Second); !f.Drained() {
		t.Error("it would not stop")
	}
}

// BenchmarkACall takes calls from five votes to a committed report, in batches of 100, with 5,000 out.
func BenchmarkACall(b *testing.B) {
	const perBatch, batchesOut = 100, 50
	for _, n := range []uint64{1, 6100} {
		b.Run(fmt.Sprint(n, " instances"), func(b *testing.B) {
			f, reply := newFleet(b, n), wire.Reply{Body: []byte(`{"ref":"0123456789abcdef","released":true,"remaining":99990}`)}
			var messages []*wire.ToShim
			for i := range b.N {
				if i%perBatch == 0 {
					messages = append(messages, &wire.ToShim{})
				}
				m, vote := messages[len(messages)-1], f.bind(uint64(i)*7%n+1, fmt.Sprintf("a:%d:h017:0123456789-%[1]d:cabinet:1", i))
				if n == 1 && len(m.Streams) > 0 {
					m.Streams[0].Votes = append(m.Streams[0].Votes, vote.Votes...)
				} else {
					m.Streams = append(m.Streams, vote)
				}
			}
			var out [batchesOut][]shim.Batch
			var reports []uint64
			b.ReportAllocs()
			b.ResetTimer()
			for i, message := range messages {
				f.now += 2 * time.Millisecond
				f.Advance(f.now)
				message.Committed, reports = reports, nil
				for id := uint64(1); id <= 5; id++ {
					f.FromReplica(0, id, message)
				}
				for _, calls := range out[i%batchesOut] {
					for _, vote := range calls.Votes {
						reply.Call = vote.Call
						f.FromOutside(calls.On, &reply)
					}
				}
				effects := f.Flush()
				if out[i%batchesOut] = effects.Forward; len(effects.Forward) == 0 {
					b.Fatal("nothing was forwarded")
				}
				for _, sent := range effects.Replicas {
					for _, report := range sent.Message.Reports {
						reports = append(reports, report.Id)
					}
				}
			}
		})
	}
}
