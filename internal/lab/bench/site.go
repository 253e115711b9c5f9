package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/lab/zones"
	"larchfield.example/unidose/internal/setup/config"
)

const (
	zoneRoundTrip = 2 * time.Millisecond
	// The machine with the index homeMachine has the driver and the stand-ins. It is usually in homeZone.
	homeZone, homeMachine = "z3", 0
)

// replicaZones has the zones of the five machines that follow the home machine.
var replicaZones = []string{"z1", "z1", "z2", "z2", homeZone}

// A site is five machines in three zones, and a home machine that no fault strikes.
type site struct {
	roundTrip func(from, to string) time.Duration
	// home is the zone of the home machine.
	home string
	// settings go into the hosts file's region.
	settings string
	// shimZones are those whose machines run shims. If there are none, the home machine does.
	shimZones []string
}

var nearZones = &site{roundTrip: nearRoundTrip, home: homeZone, settings: "cells = 1"}

func nearRoundTrip(_, _ string) time.Duration { return zoneRoundTrip }

// layOutZones makes the machines, and returns the path of a hosts file that describes them.
func (r *run) layOutZones(dir string) (path string, err error) {
	machineZones := append([]string{r.zones.home}, replicaZones...)
	if r.network, err = zones.New(r.zones.roundTrip, machineZones...); err != nil {
		return "", err
	}
	r.closers = append(r.closers, r.network.Close)
	var hosts strings.Builder
	fmt.Fprintf(&hosts, "[[region]]\n%s\n", r.zones.settings)
	for i, zone := range machineZones {
		address, runs := zones.Address(i).String(), `"replica"`
		switch {
		case i == homeMachine && r.zones.shimZones == nil:
			address, runs = "127.0.0.1", `"shim", "standin"` // Nothing on another machine dials these.
		case i == homeMachine:
			runs = `"standin"`
		case slices.Contains(r.zones.shimZones, zone):
			runs = `"replica", "shim"`
		}
		fmt.Fprintf(&hosts, "[[region.host]]\nname = %q\naddress = %q\nzone = %q\nruns = [%s]\n", hostName(i), address, zone, runs)
	}
	path = filepath.Join(dir, "hosts.toml")
	return path, os.WriteFile(path, []byte(hosts.String()), 0o600)
}

func hostName(machine int) string { return fmt.Sprint("m", machine) }

func machineOf(node config.Node) int {
	for i := range replicaZones {
		if node.Host == hostName(i+1) {
			return i + 1
		}
	}
	return homeMachine
}

// inZone returns the replicas and the shims on a zone's machines.
func (r *run) inZone(zone string) []config.Node {
	return r.nodes(func(n config.Node) bool { return machineOf(n) != homeMachine && replicaZones[machineOf(n)-1] == zone })
}
