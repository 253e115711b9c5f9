// Package cluster runs a deployment's nodes as child processes of this one, and
// crashes, pauses and restarts them on request.
package cluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"larchfield.example/unidose/internal/setup/config"
)

// Cluster is the processes of one deployment. It is safe for concurrent use.
type Cluster struct {
	deployment *config.Deployment
	nodes      []config.Node
	onExit     func(name string, err error)

	mu sync.Mutex
	// latest holds each node's newest process, which may have ended.
	latest map[string]*process
	closed bool
}

// Options holds what New needs beside the deployment.
type Options struct {
	// Binary is the path of the unidose executable.
	Binary string
	// Only, if set, picks the nodes that are the cluster's to run.
	Only func(config.Node) bool
	// DirOf, if set, gives each node a copy of the deployment's folder to run from.
	DirOf func(name string) string
	// Command, if set, returns the argv to run in place of the node's own.
	Command func(config.Node) []string
	// OnExit, if set, is told of each node that ends without being asked to. It
	// may be called from several goroutines at once.
	OnExit func(name string, err error)
}

// New returns a cluster with nothing running. The caller must Close it.
func New(d *config.Deployment, options Options) *Cluster {
	nodes := d.Nodes(options.Binary)
	if options.Only != nil {
		nodes = slices.DeleteFunc(nodes, func(node config.Node) bool { return !options.Only(node) })
	}
	if options.DirOf != nil {
		for _, node := range nodes {
			node.Command[slices.Index(node.Command, d.Dir)] = options.DirOf(node.Name)
		}
	}
	if options.Command != nil {
		for i, node := range nodes {
			nodes[i].Command = options.Command(node)
		}
	}
	return &Cluster{
		deployment: d,
		nodes:      nodes,
		onExit:     options.OnExit,
		latest:     map[string]*process{},
	}
}

// Nodes lists the deployment's nodes, running or not.
func (c *Cluster) Nodes() []config.Node { return slices.Clone(c.nodes) }

// LogFile returns the file that gathers the output of all the node's processes.
func (c *Cluster) LogFile(name string) string {
	return filepath.Join(c.deployment.Dir, "logs", name+".log")
}

// StartAll starts every node that is not running. It does not wait for them to
// serve: see WaitServing.
func (c *Cluster) StartAll() error {
	// Backwards, so that the stand-ins tend to be there when the shims dial.
	for _, node := range slices.Backward(c.nodes) {
		if c.PID(node.Name) != 0 {
			continue
		}
		if err := c.Start(node.Name); err != nil {
			return err
		}
	}
	return nil
}

// Start starts one node that is not running.
func (c *Cluster) Start(name string) error {
	i := slices.IndexFunc(c.nodes, func(n config.Node) bool { return n.Name == name })
	if i < 0 {
		return fmt.Errorf("there is no node named %q", name)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return errors.New("the cluster is closed")
	}
	if p := c.latest[name]; p != nil && !p.ended() {
		return fmt.Errorf("%s is already running", name)
	}
	p, err := startProcess(c.nodes[i], c.LogFile(name), graceOf(c.deployment, name), c.onExit)
	if err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	c.latest[name] = p
	return nil
}

// Install makes the binary the one that the node starts on from now on.
func (c *Cluster) Install(name, binary string) error {
	i := slices.IndexFunc(c.nodes, func(n config.Node) bool { return n.Name == name })
	if i < 0 {
		return fmt.Errorf("there is no node named %q", name)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[i].Command[0] = binary
	return nil
}

// Kill crashes a running node with SIGKILL, and returns once it is gone.
func (c *Cluster) Kill(name string) error { return c.with(name, (*process).kill) }

// Stop ends a running node with SIGTERM, and returns once it is gone. It is an
// error if the node then fails, or lingers so that it has to be killed.
func (c *Cluster) Stop(name string) error { return c.with(name, (*process).stop) }

// Pause freezes a running node. Its connections stay open.
func (c *Cluster) Pause(name string) error {
	return c.with(name, func(p *process) error {
		p.paused.Store(true)
		return p.signal(syscall.SIGSTOP)
	})
}

// Resume wakes a paused node.
func (c *Cluster) Resume(name string) error {
	return c.with(name, func(p *process) error {
		p.paused.Store(false)
		return p.signal(syscall.SIGCONT)
	})
}

// PID returns the id of the node's process, or 0 if it is not running.
func (c *Cluster) PID(name string) int {
	if p := c.running(name); p != nil {
		return p.cmd.Process.Pid
	}
	return 0
}

// Crashed reports every node whose newest process ended without being asked to.
func (c *Cluster) Crashed() error {
	var errs []error
	for _, node := range c.nodes {
		if p := c.process(node.Name); p != nil {
			errs = append(errs, p.crash())
		}
	}
	return errors.Join(errs...)
}

// Close stops every running node, and returns once all are gone, with the errors
// that Stop would give. Nothing can be started afterwards.
func (c *Cluster) Close() error {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()

	// A shim leaves once the replicas have its last replies. Without them it would
	// wait out its limit, and leave calls in doubt.
	shims := c.stopEach(func(node config.Node) bool { return node.Role == config.RoleShim })
	return errors.Join(shims, c.stopEach(func(node config.Node) bool { return node.Role != config.RoleShim }))
}

// stopEach stops the chosen nodes side by side.
func (c *Cluster) stopEach(chosen func(config.Node) bool) error {
	errs := make([]error, len(c.nodes))
	var stopping sync.WaitGroup
	for i, node := range c.nodes {
		if p := c.running(node.Name); p != nil && chosen(node) {
			stopping.Go(func() { errs[i] = p.stop() })
		}
	}
	stopping.Wait()
	return errors.Join(errs...)
}

func (c *Cluster) with(name string, act func(*process) error) error {
	p := c.running(name)
	if p == nil {
		return fmt.Errorf("%s is not running", name)
	}
	return act(p)
}

func (c *Cluster) running(name string) *process {
	if p := c.process(name); p != nil && !p.ended() {
		return p
	}
	return nil
}

func (c *Cluster) process(name string) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest[name]
}
