package engine

import "encoding/binary"

// RecordPrefix begins the key of every record of format 11.
const RecordPrefix = 'r'

// SlotOf returns the slot of such a key.
func SlotOf(key string) (slot uint64, ok bool) {
	if len(key) != 9 || key[0] != RecordPrefix || key[1] != 0 {
		return 0, false
	}
	return binary.BigEndian.Uint64([]byte(key[1:])), true
}
