package config

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
)

// Replica returns the named replica's cell and its Raft id, 1 to CellSize. The
// replica itself is cell.Replicas[id-1].
func (d *Deployment) Replica(name string) (cell *Cell, id uint64, err error) {
	for i := range d.Cells {
		for j, replica := range d.Cells[i].Replicas {
			if replica.Name == name {
				return &d.Cells[i], uint64(j + 1), nil
			}
		}
	}
	return nil, 0, d.missing("replica", name)
}

// Latest returns a replica of an earlier version of the file as this one has it, or unchanged if this one lacks it.
func (d *Deployment) Latest(was Replica) Replica {
	if cell, id, err := d.Replica(was.Name); err == nil {
		return cell.Replicas[id-1]
	}
	return was
}

// Shim returns the named shim and the first instance that it stands in front of.
func (d *Deployment) Shim(name string) (*System, *Shim, error) {
	for i := range d.Systems {
		system := &d.Systems[i]
		for j := range system.Shims {
			if system.Shims[j].Name == name {
				return system, &system.Shims[j], nil
			}
		}
	}
	return nil, nil, d.missing("shim", name)
}

// Standin returns the first instance that the named stand-in plays.
func (d *Deployment) Standin(name string) (*System, error) {
	for i, system := range d.Systems {
		if system.Standin != nil && system.Standin.Name == name {
			return &d.Systems[i], nil
		}
	}
	return nil, d.missing("stand-in", name)
}

// System returns the first outside system with that name or label.
func (d *Deployment) System(name string) (*System, error) {
	for i, system := range d.Systems {
		if system.Name == name || system.Label() == name {
			return &d.Systems[i], nil
		}
	}
	return nil, d.missing("system", name)
}

func (d *Deployment) missing(kind, name string) error {
	return fmt.Errorf("%s has no %s named %q", d.File(), kind, name)
}

// URL returns the root of the replica's client API, with no trailing slash.
func (r Replica) URL() string { return "https://" + r.API }

// ActionLog returns the path of the stand-in's action log, or "" if the system
// has no stand-in.
func (s *System) ActionLog() string {
	if s.Standin == nil {
		return ""
	}
	return filepath.Join(s.Standin.Data, LogName(s.Label()))
}

// LogName is the usual name of the file that has an instance's action log.
func LogName(label string) string { return strings.Replace(label, "/", "-", 1) + ".jsonl" }

// ListenAddress returns where a node that is reached at address should listen.
// Loopback stays private. Any other host may be a name or a translated address
// that the machine cannot bind, so it listens on all interfaces.
func ListenAddress(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || IsLoopback(host) {
		return address
	}
	return ":" + port
}

// IsLoopback reports whether host can only be reached from the same machine.
func IsLoopback(host string) bool {
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
