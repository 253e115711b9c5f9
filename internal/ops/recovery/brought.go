package recovery

import (
	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// A cell does not answer for the calls of records that came with a move, but nor has it forgotten them.

func (s *search) wasBrought(call uint64) bool {
	_, brought := s.brought[call]
	return brought
}

// isOldCopy reports whether a life adds nothing to a record that was brought, and that may expire
// before its turn. The cell would then take it for forgotten, and bring it back.
func (s *search) isOldCopy(life []outside.Action) bool {
	for i, line := range life {
		if actionlog.IsHarmless(s.App, line.Call) {
			continue
		}
		if !s.brought[xxhash.Sum64String(line.Call)] || hasCall(life[:i], callid.Name(line.Call)) {
			return false
		}
	}
	return s.cell.MayHaveExpired(&life[len(life)-1])
}
