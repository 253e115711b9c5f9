package wire

import "hash/crc32"

// WithChecksum lets any bytes at all reach the decoder.
func WithChecksum(data []byte) []byte {
	return putChecksum(append(make([]byte, len(checksumTag)+crc32.Size), data...))
}
