package shim

import "larchfield.example/unidose/internal/core/wire"

// hearVersion makes the shim leave once three replicas say that their cell is at a version which it lacks.
// It might not understand that version's calls or replies. One replica's word must not stop a shim.
func (c *cell) hearVersion(id uint64, version *wire.CellVersion) {
	s := c.shim
	if version == nil || s.lacked != nil {
		return
	}
	if c.beyond.set(id, !s.Versions.Has(version)); c.beyond.isQuorum() {
		s.lacked = &wire.CellVersion{Library: version.Library, Rules: version.Rules}
		s.Leave()
	}
}

// LackedVersion returns nil unless the shim is leaving because a cell is at that version.
func (s *Shim) LackedVersion() *wire.CellVersion { return s.lacked }
