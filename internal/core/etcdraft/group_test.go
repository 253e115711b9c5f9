package etcdraft

import (
	"io"
	"log"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const quorumTicks = 7

// A group is five nodes on the library's own storage, with nothing of package replica.
type group struct {
	t     *testing.T
	nodes [Size + 1]Node
	disks [Size + 1]*raft.MemoryStorage
	// cut says who neither sends nor receives, and stuck whose disk finishes no write.
	cut, stuck [Size + 1]bool
	// inspect, unless nil, sees each message between nodes, and may drop it.
	inspect func(*raftpb.Message) (deliver bool)
}

// newGroup returns one in which node 1 leads, and all have committed entries 1 to 4.
func newGroup(t *testing.T) *group {
	g := &group{t: t}
	for id := uint64(1); id <= Size; id++ {
		g.wipe(id)
	}
	g.must(g.nodes[1].Campaign())
	g.settle()
	for range 3 {
		g.propose()
	}
	g.wantCommit(4, 1, 2, 3, 4, 5)
	return g
}

type storage struct{ *raft.MemoryStorage }

func (storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{}, Members(), nil
}

// wipe starts a node on a blank disk.
func (g *group) wipe(id uint64) {
	var err error
	g.disks[id] = raft.NewMemoryStorage()
	g.nodes[id], err = New(id, storage{g.disks[id]}, 0, quorumTicks, &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)})
	g.must(err)
}

func (g *group) propose() {
	g.must(g.nodes[1].Propose([]byte("entry")))
	g.settle()
}

func (g *group) heartbeat() {
	g.nodes[1].Tick()
	g.settle()
}

// settle delivers messages until there are none, or for long enough to show that there
// always will be.
func (g *group) settle() {
	for range 50 {
		for id := uint64(1); id <= Size; id++ {
			if g.nodes[id].HasReady() {
				g.route(id, g.nodes[id].Ready().Messages)
			}
		}
	}
}

func (g *group) route(from uint64, messages []*raftpb.Message) {
	for _, m := range messages {
		switch to := m.GetTo(); {
		case to == raft.LocalAppendThread:
			if m.GetSnapshot().GetMetadata() != nil {
				g.must(g.disks[from].ApplySnapshot(m.Snapshot))
			}
			if g.must(g.disks[from].Append(m.Entries)); !g.stuck[from] {
				g.route(from, m.Responses)
			}
		case to == raft.LocalApplyThread:
			g.route(from, m.Responses)
		case to == from, !g.cut[from] && !g.cut[to] && (g.inspect == nil || g.inspect(m)):
			_ = g.nodes[to].Step(m)
		}
	}
}

func (g *group) last(id uint64) uint64 {
	last, _ := g.disks[id].LastIndex()
	return last
}

func (g *group) status(id uint64) *raft.BasicStatus { return new(g.nodes[id].BasicStatus()) }

func (g *group) wantCommit(index uint64, ids ...uint64) {
	g.t.Helper()
	for _, id := range ids {
		if got := g.status(id).GetCommit(); got != index {
			g.t.Fatalf("node %d has committed up to %d, want %d", id, got, index)
		}
	}
}

func (g *group) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func panics(f func()) (panicked bool) {
	defer func() { panicked = recover() != nil }()
	f()
	return false
}
