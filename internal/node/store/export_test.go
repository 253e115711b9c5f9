package store

import "testing"

// ShrinkFilters makes a filter soon outgrown, and its scan take many checkpoints.
func ShrinkFilters(t *testing.T) {
	spare, scan := spareKeys, maxScanKeys
	t.Cleanup(func() { spareKeys, maxScanKeys = spare, scan })
	spareKeys, maxScanKeys = 400, 50
}

// KnowsAbsent reports whether Get would answer without reading the state.
func (s *Store) KnowsAbsent(key string) bool { return s.absence.certain(key) }
