package cli

import "github.com/segmentio/asm/cpu"

// The JSON library's AVX routines return without VZEROUPPER, for which recent Intel
// processors stall about 250 ns a call. Our documents are too short to win that back.
func init() { cpu.X86 = 0 }
