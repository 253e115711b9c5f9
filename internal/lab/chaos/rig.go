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

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/lab/proxy"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

const pollGap = 50 * time.Millisecond

// A Rig is the deployment under test, and the means to harm it.
type Rig struct {
	Options
	Deployment *config.Deployment
	Cluster    *cluster.Cluster
	// Client is the operator's. The traffic has its own.
	Client *onceclient.Client

	workload     Workload
	traffic      *traffic
	network      *proxy.Network
	releasePorts func()
	// abort fails the run.
	abort context.CancelCauseFunc
	// corrupted has the names of the replicas that have a reason to stop.
	corrupted sync.Map

	mu     sync.Mutex // guards Log, and what faults add to report
	report Report
}

func newRig(workload Workload, options Options, abort context.CancelCauseFunc) (*Rig, error) {
	basePort, release, err := cluster.ReservePorts(layout.Blocks(options.Cells, len(options.Instances)))
	if err != nil {
		return nil, err
	}
	r := &Rig{Options: options, workload: workload, network: proxy.New(), releasePorts: release, abort: abort, report: Report{Faults: map[string]int{}, Moves: map[string]int{}}}
	if err = r.deploy(basePort); err == nil {
		r.Client, err = r.Connect(1)
	}
	if err != nil {
		r.network.Close()
		release()
		return nil, err
	}
	r.Cluster = cluster.New(r.Deployment, cluster.Options{Binary: r.Binary, DirOf: r.machine, OnExit: r.exited})
	return r, nil
}

// Connect returns a new client with the deployment's own token, and that many connections
// to each replica.
func (r *Rig) Connect(connections int) (*onceclient.Client, error) {
	token, err := access.Token(r.Deployment.Dir)
	if err != nil {
		return nil, err
	}
	return operator.Connect(r.Deployment, token, connections)
}

func (r *Rig) deploy(basePort int) (err error) {
	r.Deployment, err = layout.Init(r.workload.App, r.Dir, layout.Options{BasePort: basePort, Cells: r.Cells, Ordering: r.Ordering, Standby: r.Standby, Protocol: r.Protocol, Standins: r.Instances})
	if err != nil {
		return err
	}
	for i := range r.Deployment.Systems {
		system := &r.Deployment.Systems[i]
		system.Ordered, system.Settle, system.Standin.Seed = r.Ordered, r.Settle, uint64(uint32(r.Seed))
		if system.Protocol == config.ProtocolHTTP {
			// Enough for every call to take the longest, and to spare.
			system.Sockets = min(system.Sockets, 32+int(r.Rate*system.Standin.MaxLatency.Seconds()))
		}
	}
	if err := errors.Join(r.Deployment.Save(), r.writeOtherBuild()); err != nil {
		return err
	}
	if r.workload.Prepare != nil {
		if err := r.workload.Prepare(r); err != nil {
			return err
		}
	}
	for _, node := range r.Deployment.Nodes("") {
		if err := r.furnish(node); err != nil {
			return err
		}
	}
	return nil
}

// machine is the folder with the node's own copy of the configuration.
func (r *Rig) machine(name string) string {
	return filepath.Join(r.Deployment.Dir, "machines", name)
}

func (r *Rig) markerDir(name string) string { return filepath.Join(r.machine(name), "markers") }

// furnish writes a configuration in which all that the node dials is a proxy.
func (r *Rig) furnish(node config.Node) error {
	own, err := config.Load(r.Deployment.App, r.Deployment.Dir)
	if err != nil {
		return err
	}
	own.Dir, own.MarkerDir = r.machine(node.Name), r.markerDir(node.Name)
	errs := []error{r.shareFiles(own.Dir)}
	reroute := func(to string, address *string, replies proxy.Framing) {
		if r.workload.Attack != nil {
			return
		}
		*address, err = r.network.Open(proxy.Route{From: node.Name, To: to}, *address, replies)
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
			reroute(system.Standin.Name, &own.Systems[i].Address, proxy.Framings[system.Protocol])
		}
	}
	return errors.Join(append(errs, own.Save())...)
}

// shareFiles links a machine's folder to the keys, tokens and all else that a
// node reads beside its configuration.
func (r *Rig) shareFiles(machine string) error {
	files, err := os.ReadDir(r.Deployment.Dir)
	errs := []error{err, os.MkdirAll(machine, 0o700)}
	for _, file := range files {
		path := filepath.Join(r.Deployment.Dir, file.Name())
		if path != r.Deployment.File() && path != filepath.Dir(machine) {
			errs = append(errs, os.Symlink(path, filepath.Join(machine, file.Name())))
		}
	}
	return errors.Join(errs...)
}

// exited fails the run, unless a replica has found the damage that was done to it.
func (r *Rig) exited(name string, err error) {
	if _, excused := r.corrupted.Load(name); !excused || !strings.Contains(err.Error(), replica.ErrDamaged.Error()) {
		r.abort(fmt.Errorf("a node exited by itself: %w", err))
	}
}

// Logf writes a line to the run's log.
func (r *Rig) Logf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Log, "%s  %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (r *Rig) close() error {
	r.Client.Close()
	defer r.releasePorts()
	defer r.network.Close()
	return r.Cluster.Close()
}

// Eventually tries until there is no error, or the limit has passed.
func Eventually(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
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
