// Package demo shows the service at work on one machine: it starts a cell, plays
// the peak, kills the leader, and audits what the outside systems did.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

const (
	peakRate = 3000
	// peakCores is what the peak takes when all 13 nodes and the driver share a machine.
	peakCores = 16
	// patience bounds every wait of the demo.
	patience = time.Minute
)

// Rate returns the orders a second that a machine with that many cores can show.
func Rate(cores int) float64 {
	if cores >= peakCores {
		return peakRate
	}
	return float64(150 * cores)
}

// Options describes a demo.
type Options struct {
	// Binary is the path of the unidose executable.
	Binary string
	// Rate is orders a second. The leader is killed half way through Duration.
	Rate     float64
	Duration time.Duration
	// Stay keeps the cell up afterwards, under light load, until the context ends.
	Stay bool
	Out  io.Writer
}

type demo struct {
	Options
	deployment *config.Deployment
	cluster    *cluster.Cluster
	client     *client.Client
}

// Run returns an error unless every order was acknowledged and every promise
// kept. However it ends, it leaves no process and no file behind.
func Run(ctx context.Context, options Options) (err error) {
	dir, err := os.MkdirTemp("", "unidose-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	basePort, release, err := cluster.ReservePorts(1)
	if err != nil {
		return err
	}
	defer release()

	d := &demo{Options: options}
	if d.deployment, err = layout.Init(pharmacy.Definition, dir, layout.Options{BasePort: basePort}); err != nil {
		return err
	}
	d.deployment.MarkerDir = filepath.Join(dir, "markers") // so that they go with the rest
	if err := d.deployment.Save(); err != nil {
		return err
	}
	d.cluster = cluster.New(d.deployment, cluster.Options{Binary: d.Binary})
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	if d.client, err = load.Connect(d.deployment, 4); err != nil {
		return err
	}
	defer d.client.Close()

	if err := d.show(ctx); err != nil {
		if ctx.Err() != nil {
			return errors.New("interrupted")
		}
		return err
	}
	if d.Stay {
		return d.stay(ctx)
	}
	return nil
}

func (d *demo) show(ctx context.Context) error {
	if err := d.start(ctx); err != nil {
		return err
	}
	if err := d.placeFirstOrder(ctx); err != nil {
		return err
	}
	crash, err := d.playPeak(ctx)
	if err != nil {
		return err
	}
	return d.report(crash)
}

func (d *demo) start(ctx context.Context) error {
	d.say("Starting 5 replicas, 4 shims and 4 simulated outside systems, each its own process.")
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.cluster.StartAll(); err != nil {
		return err
	}
	return d.cluster.WaitServing(ctx)
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.Out, format+"\n", args...) }

func (d *demo) history(name string) string { return filepath.Join(d.deployment.Dir, name+".jsonl") }
