package table

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A Digest is a running hash of all that an engine has decided since its cell began:
// each refusal, call, reply taken, note and write. Two engines with the same digest
// have told clients and shims the same things.
type Digest uint64

// AddNumber adds one decision.
func (d *Digest) AddNumber(number uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	*d = Digest((bits.RotateLeft64(uint64(*d), 29) + number + 1) * oddMultiplier)
}

// Add adds a decision about something that has a name.
func (d *Digest) Add(name string, value []byte) {
	d.AddNumber(xxhash.Sum64String(name))
	d.AddNumber(xxhash.Sum64(value))
}
