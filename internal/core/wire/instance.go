package wire

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// InstanceID stands for an instance's name in messages. It comes from the name alone, so shims and cells
// agree on it whatever their files say, and after a restore. It is zero only for the unnamed instance.
func InstanceID(name string) uint64 {
	if name == "" {
		return 0
	}
	return xxhash.Sum64String(name)>>16 | 1<<48 // That is seven bytes as a varint.
}

// Label is what people call an instance: "ledger/boston", or just "ledger" for the unnamed one.
func Label(system, instance string) string {
	if instance == "" {
		return system
	}
	return system + "/" + instance
}

// Label is what people call it.
func (i *Instance) Label() string { return Label(i.System, i.Name) }

// Retired reports whether it serves nobody.
func (i *Instance) Retired() bool { return !i.Rest && len(i.Tenants) == 0 }

// MayFront reports whether the shim, which must be of its system, may open its epochs.
func (i *Instance) MayFront(shim string) bool {
	return !i.Retired() && (len(i.Shims) == 0 || slices.Contains(i.Shims, shim))
}
