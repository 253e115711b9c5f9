package wire

import (
	"crypto/sha256"
	"encoding/binary"
)

// NonceOf returns an epoch's nonce, which names it and is never zero. Replicas tell
// the nonce to every shim, so knowing it proves nothing. The shim that opened the
// epoch proves that it did by showing the secret, which no other shim is ever told.
func NonceOf(secret uint64) uint64 {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, secret))
	return binary.BigEndian.Uint64(hash[:]) | 1
}
