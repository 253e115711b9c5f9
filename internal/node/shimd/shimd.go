// Package shimd is the shell around package shim: it gives the core its sockets,
// journal and clock, and decides nothing.
package shimd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/node/spared"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/durable"
)

// maxDrain is how long a shim that is told to stop waits for its cells, once it expects no more replies.
const maxDrain = 5 * time.Second

var errDrained = errors.New("drained")

type node struct {
	ctx          context.Context
	deployment   *config.Deployment
	name, system string
	identity     *keys.Identity
	journal      *journal
	memory       *memory

	loop        *loop.Loop
	core        *shim.Shim
	started     time.Time
	cells       []config.Cell        // in the core's order
	seatings    []succession.Seating // of those
	tracker     *spared.Tracker
	dialer      *transport.Dialer
	links       transport.Links
	briefing    transport.Briefing
	connections map[uint64]connector.Connection
	instances   map[uint64]*instance
	// readable has the connections to read in this turn.
	readable []*polled
	harvests []*harvest
	// recalls has what ends each question that is out on a socket of its own.
	recalls map[shim.Question]context.CancelFunc
	// leaveBy is zero until the shim is told to stop.
	leaveBy time.Time
	// These are for the metrics. Dissents are counted by the replica's name.
	forwarded uint64
	dissents  map[string]uint64
	// complaints is used outside the loop.
	complaints *complaints
}

// Run runs the named shim until ctx ends, and then until its calls are answered.
func Run(ctx context.Context, deployment *config.Deployment, name string) error {
	system, member, err := deployment.Shim(name)
	if err != nil {
		return err
	}
	apis := connector.APIs{}
	first, err := readDuty(deployment, system.Name, name, apis)
	if err != nil {
		return err
	}
	identity, err := keys.Load(deployment.Dir, name)
	if err != nil {
		return err
	}
	switch lock, err := durable.Lock(member.Data); {
	case err == nil:
		defer lock.Close()
	case errors.Is(err, syscall.EWOULDBLOCK):
		return err
	default: // No promise rests on a shim's disk, and every task would wait for it to be mended.
		slog.Error("the shim's folder can't be used, so it goes on without a disk", "error", err)
	}
	journal, saved, err := openJournal(member.Data, deployment.ID)
	if err != nil {
		return err
	}
	defer journal.close()
	memory, remembered := openMemory(member.Data, deployment.ID)
	defer memory.close()

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	n := &node{
		ctx: running, deployment: deployment, name: name, system: system.Name, identity: identity, journal: journal, memory: memory,
		links: transport.Links{}, connections: map[uint64]connector.Connection{}, instances: map[uint64]*instance{}, dissents: map[string]uint64{},
		complaints: newComplaints(deployment.App.Rules), recalls: map[shim.Question]context.CancelFunc{},
	}
	n.core = shim.New(n.coreConfig(first.cells), saved)
	n.core.Remember(remembered)
	n.started = time.Now()
	n.loop = loop.New(func() { n.core.Advance(time.Since(n.started)) }, n.flush)
	n.loop.Stalls.QuietGap = deployment.Timing.QuietGap()
	defer identity.Remember(filepath.Join(member.Data, "revoked.json"))()
	go identity.Watch(running)
	n.cells, n.dialer = slices.Clone(first.cells), transport.NewDialer(running, identity)
	n.tracker = spared.NewTracker(running, identity)
	n.takeUp(first)
	go n.tracker.Watch(running, func(*config.Deployment) { n.loop.Post(n.seatCells) })
	go n.follow(apis)
	n.serveMonitor(member, identity)
	defer context.AfterFunc(ctx, func() { n.loop.Post(n.leave) })()

	if err := n.loop.Run(running); err != errDrained {
		return err
	}
	if lacked := n.core.LackedVersion(); lacked != nil {
		return fmt.Errorf("%w. Start the shim on a build that has it", engine.CheckVersion(n.core.Versions, lacked))
	}
	return nil
}

func (n *node) coreConfig(cells []config.Cell) shim.Config {
	core := shim.Config{Name: n.name, System: n.system, Incarnation: [2]uint64{rand.Uint64(), rand.Uint64()}, Silence: n.deployment.Timing.Silence.Duration}
	core.Standby = !slices.ContainsFunc(n.deployment.Fronted(n.name), func(s *config.System) bool { return s.Shims[0].Name == n.name })
	rules := n.deployment.App.Rules
	core.Versions, core.Since = rules.Versions(), engine.FirstToCall(rules, n.system)
	for _, cell := range cells {
		core.Cells = append(core.Cells, cell.Name)
	}
	return core
}

func (n *node) leave() {
	n.core.Leave()
	n.leaveBy = time.Now().Add(maxDrain)
}

func (n *node) hasLeft() bool {
	if n.leaveBy.IsZero() {
		return false
	}
	if n.core.ExpectsAReply() {
		n.leaveBy = time.Now().Add(maxDrain)
	}
	return n.core.Drained() || time.Now().After(n.leaveBy)
}

// flush carries out the core's effects, and waits for none of them.
func (n *node) flush() (more bool, err error) {
	n.readPolled()
	effects := n.core.Flush()
	n.callOutside(&effects)
	for _, out := range effects.Replicas {
		n.links.Send(n.seatings[out.Cell].Holder(out.To), out.Message)
	}
	if effects.Journal != nil {
		n.journal.replace(effects.Journal)
	}
	if effects.Memory != nil {
		n.memory.replace(effects.Memory)
	}
	for _, call := range effects.Blamed {
		n.complaints.log(errOnlyGarbage, call)
	}
	for _, dissent := range effects.Dissent {
		n.dissents[n.replicaName(dissent.Cell, dissent.Replica)]++
		slog.Error("a replica voted for different bytes, and was outvoted",
			"replica", n.replicaName(dissent.Cell, dissent.Replica), "epoch", dissent.Epoch, "number", dissent.Number)
	}
	if effects.WakeIn > 0 {
		n.loop.WakeIn(effects.WakeIn)
	}
	if effects.Rest > 0 {
		n.loop.RestGroup(effects.Rest)
	}
	if n.core.LackedVersion() != nil && n.leaveBy.IsZero() {
		n.leave()
	}
	if n.hasLeft() {
		return false, errDrained
	}
	return effects.More, nil
}
