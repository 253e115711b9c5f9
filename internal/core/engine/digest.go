package engine

import (
	"errors"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// ErrDecidedDifferently means that these rules don't decide what the rules of another
// build did. Nothing is wrong with the disk, and that other build can still use it.
var ErrDecidedDifferently = errors.New("this build decides differently from the one before it")

// A digest is a running hash of all that an engine has decided since its cell began:
// each refusal, call, reply taken, note and write. Two engines with the same digest
// have told clients and shims the same things.
type digest uint64

func (d *digest) addNumber(number uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	*d = digest((bits.RotateLeft64(uint64(*d), 29) + number + 1) * oddMultiplier)
}

func (d *digest) add(name string, value []byte) {
	d.addNumber(xxhash.Sum64String(name))
	d.addNumber(xxhash.Sum64(value))
}

// Digest covers all that the engine has decided so far.
func (e *Engine) Digest() uint64 { return uint64(e.table.digest) }
