package events

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// slots has one for each of some logs, by name.
type slots map[uint64]uint64

func (s slots) raise(log, slot uint64) { s[log] = max(s[log], slot) }

func (s slots) sorted() (list []*wire.LogSlot) {
	for _, log := range slices.Sorted(maps.Keys(s)) {
		list = append(list, &wire.LogSlot{Log: log, Slot: s[log]})
	}
	return list
}

// A Cursor says how far a reader has come. Any replica can continue it, in any cell.
type Cursor struct {
	// Its reader has had the events that were first told in each log up to that slot.
	had slots
	// It has passed that slot of the log which it read last. That only saves reading.
	log, passed uint64
}

// Text is for that tenant alone.
func (c Cursor) Text(tenant string) string {
	var packed []byte
	for _, at := range append([]*wire.LogSlot{{Log: c.log, Slot: c.passed}}, c.had.sorted()...) {
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, at.Log), at.Slot)
	}
	check := crc32.Update(crc32.ChecksumIEEE([]byte(tenant)), crc32.IEEETable, packed)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(packed, check))
}

// ParseCursor returns nil unless that is the Text of one of the tenant's.
func ParseCursor(tenant, text string) *Cursor {
	packed, _ := base64.RawURLEncoding.DecodeString(text) // Whatever is wrong, the text will differ.
	next := func() uint64 {
		number, size := binary.Uvarint(packed)
		packed = packed[min(max(size, 1), len(packed)):]
		return number
	}
	c := Cursor{slots{}, next(), next()}
	for len(packed) > crc32.Size {
		c.had.raise(next(), next())
	}
	if c.Text(tenant) != text {
		return nil
	}
	return &c
}
