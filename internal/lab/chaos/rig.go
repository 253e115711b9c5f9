package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/pharmacy"
)

const pollGap = 50 * time.Millisecond

// A rig is the deployment under test, and the means to harm it.
type rig struct {
	Options
	deployment   *config.Deployment
	cluster      *cluster.Cluster
	network      *network
	releasePorts func()
	// client is the operator's. The traffic has its own.
	client *client.Client
	// abort fails the run.
	abort context.CancelCauseFunc
	// hostile has the tokens that floods use.
	hostile hostileTokens
	// corrupted has the names of the replicas that have a reason to stop.
	corrupted sync.Map

	mu        sync.Mutex // guards Log, and what faults add to report
	report    Report
	histories []string
}

func newRig(options Options, abort context.CancelCauseFunc) (*rig, error) {
	basePort, release, err := cluster.ReservePorts(options.Cells)
	if err != nil {
		return nil, err
	}
	r := &rig{Options: options, network: newNetwork(), releasePorts: release, abort: abort, report: Report{Faults: map[string]int{}, Moves: map[string]int{}}}
	if err = r.deploy(basePort); err == nil {
		r.client, err = load.Connect(r.deployment, 1)
	}
	if err != nil {
		r.network.close()
		release()
		return nil, err
	}
	r.cluster = cluster.New(r.deployment, cluster.Options{Binary: r.Binary, DirOf: r.machine, OnExit: r.exited})
	return r, nil
}

func (r *rig) deploy(basePort int) (err error) {
	r.deployment, err = layout.Init(pharmacy.Definition, r.Dir, layout.Options{BasePort: basePort, Cells: r.Cells, Ordering: r.Ordering, Standby: r.Standby, Protocol: r.Protocol})
	if err != nil {
		return err
	}
	for i := range r.deployment.Systems {
		system := &r.deployment.Systems[i]
		system.Ordered, system.Settle, system.Standin.Seed = r.Ordered, r.Settle, uint64(uint32(r.Seed))
		if system.Protocol == config.ProtocolHTTP {
			// Enough for every call to take the longest, and to spare.
			system.Sockets = min(system.Sockets, 32+int(r.Rate*system.Standin.MaxLatency.Seconds()))
		}
	}
	if err := r.deployment.Save(); err != nil {
		return err
	}
	if r.Floods > 0 {
		if err := r.issueHostileTokens(); err != nil {
			return err
		}
	}
	for _, node := range r.deployment.Nodes("") {
		if err := r.furnish(node); err != nil {
			return err
		}
	}
	return nil
}

// machine is the folder with the node's own copy of the configuration.
func (r *rig) machine(name string) string {
	return filepath.Join(r.deployment.Dir, "machines", name)
}

func (r *rig) markerDir(name string) string { return filepath.Join(r.machine(name), "markers") }

// furnish writes a configuration in which all that the node dials is a proxy.
func (r *rig) furnish(node config.Node) error {
	own, err := config.Load(r.deployment.App, r.deployment.Dir)
	if err != nil {
		return err
	}
	own.Dir, own.MarkerDir = r.machine(node.Name), r.markerDir(node.Name)
	errs := []error{r.shareFiles(own.Dir)}
	reroute := func(to string, address *string, replies framing) {
		if r.Floods > 0 {
			return // The proxies would share this process with the floods, and be starved.
		}
		*address, err = r.network.proxy(route{node.Name, to}, *address, replies)
		errs = append(errs, err)
	}
	for _, cell := range own.Cells {
		for i, member := range cell.Replicas {
			if node.Role == config.RoleShim || node.Cell == cell.Name && node.Name != member.Name {
				reroute(member.Name, &cell.Replicas[i].Peer, nil)
			}
		}
	}
	for i, system := range own.Systems {
		if node.Role == config.RoleShim && node.System == system.Name {
			reroute(system.Standin.Name, &own.Systems[i].Address, framings[system.Protocol])
		}
	}
	return errors.Join(append(errs, own.Save())...)
}

// shareFiles links a machine's folder to the keys, tokens and all else that a
// node reads beside its configuration.
func (r *rig) shareFiles(machine string) error {
	files, err := os.ReadDir(r.deployment.Dir)
	errs := []error{err, os.MkdirAll(machine, 0o700)}
	for _, file := range files {
		path := filepath.Join(r.deployment.Dir, file.Name())
		if path != r.deployment.File() && path != filepath.Dir(machine) {
			errs = append(errs, os.Symlink(path, filepath.Join(machine, file.Name())))
		}
	}
	return errors.Join(errs...)
}

// exited fails the run, unless a replica has found the damage that was done to it.
func (r *rig) exited(name string, err error) {
	if _, excused := r.corrupted.Load(name); !excused || !strings.Contains(err.Error(), replica.ErrDamaged.Error()) {
		r.abort(fmt.Errorf("a node exited by itself: %w", err))
	}
}

func (r *rig) logf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Log, "%s  %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (r *rig) close() error {
	r.client.Close()
	defer r.releasePorts()
	defer r.network.close()
	return r.cluster.Close()
}

// eventually tries until there is no error, or the limit has passed.
func eventually(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if !sleep.For(ctx, pollGap) {
			return fmt.Errorf("after %v: %w", limit, err)
		}
	}
}
