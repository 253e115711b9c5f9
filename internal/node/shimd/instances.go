package shimd

import (
	"log/slog"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/openfiles"
)

// A duty is what one version of the configuration asks of a shim.
type duty struct {
	deployment *config.Deployment
	instances  []*instance
	cells      []config.Cell
}

// An instance is one version of its table. A change to that makes another.
type instance struct {
	shim.Instance
	connector *connector.Connector
	// These belong to the loop. unreachable keeps a system that is down from filling the log.
	dropped, unreachable bool
}

func readDuty(deployment *config.Deployment, systemName, name string, apis connector.APIs) (d duty, err error) {
	d.deployment = deployment
	for _, warning := range deployment.Warnings {
		slog.Warn(warning)
	}
	systems := slices.DeleteFunc(deployment.Fronted(name), func(system *config.System) bool { return system.Name != systemName })
	for _, system := range systems {
		timing := deployment.TimingOf(system)
		outside, err := apis.Connector(deployment, asReached(*system))
		if err != nil {
			return duty{}, err
		}
		outside.HasStandby = len(system.Shims) > 1
		outside.RememberIn(system.Shims[slices.IndexFunc(system.Shims, func(s config.Shim) bool { return s.Name == name })].Data)
		d.instances = append(d.instances, &instance{connector: outside, Instance: shim.Instance{
			ID: wire.InstanceID(system.Instance), Address: xxhash.Sum64String(system.Address + " " + system.Host() + system.Path),
			Cells: system.Cells, Sockets: connector.CallSockets(system),
			Ordered: system.Ordered, Settle: system.Settle, Abilities: outside.Abilities(),
			Silence: timing.Silence.Duration, Call: timing.Call.Duration,
		}})
	}
	for _, cell := range deployment.Cells {
		if slices.ContainsFunc(systems, func(system *config.System) bool { return system.Serves(cell.Name) }) {
			d.cells = append(d.cells, cell)
		}
	}
	return d, d.checkFileLimit(name, uint64(openfiles.Limit()))
}

// asReached leaves out what has no bearing on how a system is called.
func asReached(system config.System) *config.System {
	system.Store = new(system.HasStore()) // A stand-in has it by its table.
	system.Tenants, system.Retired, system.Shims, system.Standin = nil, false, nil, nil
	return &system
}

// follow takes up each change to the configuration. A restart could put calls in doubt, and
// would hold up every instance for the sake of one.
func (n *node) follow(apis connector.APIs) {
	n.deployment.Follow(n.ctx, func(latest *config.Deployment) error {
		d, err := readDuty(latest, n.system, n.name, apis)
		if err == nil {
			n.loop.Post(func() { n.takeUp(d) })
		}
		return err
	})
}

// takeUp leaves alone the instances that are as they were.
func (n *node) takeUp(d duty) {
	n.takeUpCells(d)
	listed := map[uint64]bool{}
	for _, in := range d.instances {
		if was := n.instances[in.ID]; was == nil || was.dropped || !was.isLike(in) {
			n.instances[in.ID] = in
			in.connector.KeepReadyWhile(n.holdsAnEpoch)
			n.core.Front(in.Instance)
		}
		listed[in.ID] = true
	}
	for id, in := range n.instances {
		if !listed[id] && !in.dropped { // Its address may be another's by now.
			slog.Info("no longer calling an outside system", "system", in.connector.System.Label())
			in.dropped = true
			n.core.Drop(id)
		}
	}
}

// holdsAnEpoch is called outside the loop.
func (n *node) holdsAnEpoch() bool {
	var status shim.Status
	if !n.loop.Call(func() { status = n.core.Status() }) {
		return false
	}
	return slices.ContainsFunc(status.Cells, func(cell shim.CellStatus) bool { return cell.Holds })
}

func (in *instance) isLike(other *instance) bool {
	reachedAlike := reflect.DeepEqual(in.connector.System, other.connector.System) && in.connector.HasStandby == other.connector.HasStandby
	return reachedAlike && reflect.DeepEqual(in.Instance, other.Instance)
}
