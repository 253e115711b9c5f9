// Package shimd is the shell around package shim: it gives the core its sockets,
// journal and clock, and decides nothing.
package shimd

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"time"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/durable"
)

// maxDrain is how long a shim that is told to stop waits for its last replies.
const maxDrain = 5 * time.Second

var errDrained = errors.New("drained")

type node struct {
	ctx        context.Context
	deployment *config.Deployment
	system     *config.System
	connector  *connector.Connector
	journal    *journal
	memory     *memory

	loop        *loop.Loop
	core        *shim.Shim
	cells       []config.Cell
	links       transport.Links
	briefing    transport.Briefing
	connections map[uint64]connector.Connection
	// unreachable keeps a system that is down from filling the log.
	unreachable bool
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
	files, err := fileLimit()
	if err == nil {
		err = checkFileLimit(system, deployment.CellsOf(system), files)
	}
	if err != nil {
		return err
	}
	outside := &connector.Connector{Application: deployment.App.Name, System: system, CallTime: deployment.Timing.Call.Duration}
	if outside.API, err = (connector.APIs{}).Of(deployment.App, system); err != nil {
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
		ctx: running, deployment: deployment, system: system, journal: journal, memory: memory,
		core:  shim.New(coreConfig(deployment, outside, name), saved),
		links: transport.Links{}, connections: map[uint64]connector.Connection{}, dissents: map[string]uint64{},
		connector:  outside,
		complaints: newComplaints(),
	}
	n.core.Remember(remembered)
	started := time.Now()
	n.loop = loop.New(func() { n.core.Advance(time.Since(started)) }, n.flush)
	n.loop.Stalls.QuietGap = deployment.Timing.QuietGap()
	defer identity.Remember(filepath.Join(member.Data, "revoked.json"))()
	go identity.Watch(running)
	n.connect(identity, name)
	n.serveMonitor(member, identity)
	defer context.AfterFunc(ctx, func() { n.loop.Post(n.leave) })()

	if err := n.loop.Run(running); err != errDrained {
		return err
	}
	return nil
}

func coreConfig(deployment *config.Deployment, outside *connector.Connector, name string) shim.Config {
	system := outside.System
	core := shim.Config{
		Abilities: outside.Abilities(),
		Name:      name, System: system.Name, Ordered: system.Ordered, Settle: system.Settle, Sockets: connector.CallSockets(system),
		Incarnation: [2]uint64{rand.Uint64(), rand.Uint64()},
		Silence:     deployment.Timing.Silence.Duration, Call: deployment.Timing.Call.Duration,
	}
	for _, cell := range deployment.CellsOf(system) {
		core.Cells = append(core.Cells, cell.Name)
	}
	return core
}

func (n *node) leave() {
	n.core.Leave()
	n.leaveBy = time.Now().Add(maxDrain)
}

// flush carries out the core's effects, and waits for none of them.
func (n *node) flush() (more bool, err error) {
	effects := n.core.Flush()
	if len(effects.Forward) > 0 {
		n.connections[effects.On].Send(effects.Forward)
		n.forwarded += uint64(len(effects.Forward))
	}
	for _, out := range effects.Replicas {
		n.links.Send(n.replicaName(out.Cell, out.To), out.Message)
	}
	for _, number := range effects.Retire {
		if connection := n.connections[number]; connection != nil {
			connection.Retire()
		}
	}
	for _, number := range effects.HangUp {
		if connection := n.connections[number]; connection != nil {
			connection.Close()
		}
	}
	for _, call := range effects.Ask {
		go n.ask(call)
	}
	if effects.Dial != 0 {
		go n.attendOutside(effects.Dial)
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
	if !n.leaveBy.IsZero() && (n.core.Drained() || time.Now().After(n.leaveBy)) {
		return false, errDrained
	}
	return effects.More, nil
}

// attendOutside makes one connection to the outside system and reads it to its end.
func (n *node) attendOutside(number uint64) {
	connection, err := n.connector.Dial(n.ctx)
	if err == nil {
		defer connection.Close()
		defer context.AfterFunc(n.ctx, connection.Close)()
		n.loop.Post(func() {
			if n.unreachable || number == 1 {
				slog.Info("connected to the outside system", "address", n.system.Address)
			}
			n.connections[number], n.unreachable = connection, false
			n.core.Connected(number)
		})
		err = n.receive(number, connection)
	}
	n.loop.Post(func() {
		delete(n.connections, number)
		// The end of a connection that has been replaced is no news.
		if needed := n.core.Disconnected(number); needed && !n.unreachable {
			slog.Warn("lost a connection to the outside system", "address", n.system.Address, "error", err)
			n.unreachable = true
		}
	})
}
