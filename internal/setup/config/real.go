package config

import (
	"fmt"
	"net"
	"slices"
)

// A real system acts on the world. So nothing that is only right for a trial is done to it by default.

// IsReal is true of a system that is marked so, and of one that is neither on loopback nor played by its stand-in.
func (s *System) IsReal() bool {
	if s.Real {
		return true
	}
	return !s.OnLoopback() && !s.isAtItsStandin()
}

func (s *System) isAtItsStandin() bool {
	if s.Standin == nil {
		return false
	}
	if s.SimulatedAt == "" { // The table was not written by this build's init.
		return s.Standin.Host != ""
	}
	return s.SimulatedAt == s.machine()
}

func (s *System) machine() string {
	host, _, _ := net.SplitHostPort(s.Address) // A bad address has no host, and is reported elsewhere.
	return host
}

// PlaceStandin puts the system, and so its stand-in, at that address.
func (s *System) PlaceStandin(address string) {
	s.Address = address
	s.SimulatedAt = s.machine()
}

// RealSystems names each system that has a real instance.
func (d *Deployment) RealSystems() (names []string) {
	for _, s := range d.systemsWith((*System).IsReal) {
		if !slices.Contains(names, s.Name) {
			names = append(names, s.Name)
		}
	}
	return names
}

// dropStandinsAbilities is for a table that was a stand-in's, and has been pointed at a real system.
// Nobody has said that the real one has them, and a false settle performs a call twice.
func (d *Deployment) dropStandinsAbilities() {
	for _, s := range d.systemsWith((*System).IsReal) {
		if s.Standin == nil && s.SimulatedAt == "" {
			continue
		}
		if s.Ordered || s.Settle {
			d.Warnings = append(d.Warnings, fmt.Sprintf("system %s is real, so its stand-in's abilities are not used. "+
				"Remove its simulated_at and its system.standin table, and keep only the abilities that it truly has", s.Label()))
		}
		s.Ordered, s.Settle, s.Store = false, false, nil
	}
}
