// Package oncelocal runs a whole deployment of an application on this machine, for a
// demonstration or a test: five replicas, and a shim and a stand-in for each outside
// system. Each is a child process, which can be killed.
package oncelocal

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/onceclient"
)

// startPatience is far more than a start takes, even on a small and busy machine.
const startPatience = time.Minute

// Options are those of [Start]. The zero value is good.
type Options struct {
	// Binary is a program that passes the application to oncecli.Main. The default is this
	// program, which must then do so whenever it is given arguments.
	Binary string
	// Latency, if set, is how long every outside call takes, up to a second or so. The
	// default is 20 to 200 ms.
	Latency time.Duration
}

// Deployment is one cell and its outside systems. It is safe for concurrent use.
type Deployment struct {
	// Client has a token that allows everything.
	Client *onceclient.Client
	// Dir is the temporary folder that the program's commands take as their DIR. Each
	// node's output is in its folder logs.
	Dir string

	config       *config.Deployment
	cluster      *cluster.Cluster
	releasePorts func()
}

// Start returns once the deployment serves. The caller must Close it. Every outside system
// needs a stand-in in App.Standins.
func Start[R any](ctx context.Context, app *once.App[R], options Options) (*Deployment, error) {
	definition := app.Definition()
	for _, system := range definition.Systems() {
		if definition.Standins[system] == nil {
			return nil, fmt.Errorf("App.Standins has no stand-in for %s", system)
		}
	}
	// Each such node would start a deployment of its own, without end.
	if len(os.Args) > 1 && slices.Contains([]config.Role{config.RoleReplica, config.RoleSpare, config.RoleShim, config.RoleStandin}, config.Role(os.Args[1])) {
		return nil, errors.New("this process was started as a node, so it must call oncecli.Main")
	}
	basePort, release, err := cluster.ReservePorts(1)
	if err != nil {
		return nil, err
	}
	d := &Deployment{releasePorts: release}
	if d.Dir, err = os.MkdirTemp("", app.Name+"-"); err == nil {
		d.config, err = layout.Init(definition, d.Dir, layout.Options{BasePort: basePort})
	}
	if err == nil {
		err = d.start(ctx, options)
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Deployment) start(ctx context.Context, options Options) (err error) {
	d.config.MarkerDir = filepath.Join(d.Dir, "markers") // so that they go with the rest
	if latency := (config.Duration{Duration: options.Latency}); options.Latency > 0 {
		for _, system := range d.config.Systems {
			system.Standin.MinLatency, system.Standin.MaxLatency = latency, latency
		}
	}
	if err := d.config.Save(); err != nil {
		return err
	}
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	d.cluster = cluster.New(d.config, cluster.Options{Binary: options.Binary})
	if err := d.cluster.StartAll(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	if err := d.cluster.WaitServing(ctx); err != nil {
		return err
	}
	token, err := access.Token(d.Dir)
	if err == nil {
		d.Client, err = operator.Connect(d.config, token, 1)
	}
	return err
}

// Nodes returns the name of every node, such as "a1", "shim-card" and "standin-card".
func (d *Deployment) Nodes() (names []string) {
	for _, node := range d.cluster.Nodes() {
		names = append(names, node.Name)
	}
	return names
}

// Leader waits until exactly one running replica leads, and returns its name.
func (d *Deployment) Leader(ctx context.Context) (string, error) {
	return d.cluster.Leader(ctx, d.config.Cells[0].Name)
}

// Kill crashes a running node with SIGKILL, and returns once it is gone.
func (d *Deployment) Kill(node string) error { return d.cluster.Kill(node) }

// Restart starts a node that was killed, on the disk that it left.
func (d *Deployment) Restart(node string) error { return d.cluster.Start(node) }

// Action is a call that a stand-in has performed.
type Action struct {
	// Call is the call's id.
	Call           string
	Request, Reply json.RawMessage
	At             time.Time
}

// Actions reads from a system's action log all that it has performed so far, in order. A
// stand-in never drops a duplicate, so a call that reached it twice is there twice.
func (d *Deployment) Actions(system string) ([]Action, error) {
	spec, err := d.config.System(system)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(spec.ActionLog())
	if errors.Is(err, os.ErrNotExist) { // The stand-in is still starting.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	var actions []Action
	for lines := bufio.NewReader(file); ; {
		text, err := lines.ReadBytes('\n')
		if err == io.EOF { // A line without its end is still being written.
			return actions, nil
		}
		var line outside.Action
		if err := errors.Join(err, json.Unmarshal(text, &line)); err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
		if !line.Void && !line.Ignored {
			actions = append(actions, Action{line.Call, line.Request, line.Reply, time.UnixMicro(line.AtUS)})
		}
	}
}

// Close stops every node and removes Dir. It reports any node that had crashed by itself.
func (d *Deployment) Close() error {
	defer d.releasePorts()
	var crashed, stopped error
	if d.Client != nil {
		d.Client.Close()
	}
	if d.cluster != nil {
		crashed, stopped = d.cluster.Crashed(), d.cluster.Close()
	}
	return errors.Join(crashed, stopped, os.RemoveAll(d.Dir))
}
