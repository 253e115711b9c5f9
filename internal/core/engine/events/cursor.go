package events

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
)

// A Cursor says how far a reader has come. Any replica can continue it.
type Cursor struct {
	// It has passed that slot of the log, as that was in this history and stay.
	history, stay, slot uint64
	// Its reader has had every task's event up to here. That is all that another cell can go by.
	seen mark
}

// A mark is an Origin in its cursor's history.
type mark struct {
	Stay, Slot uint64
	AtMS       int64
}

// Text is for that tenant alone.
func (c Cursor) Text(tenant string) string {
	var packed []byte
	for _, number := range []uint64{c.history, c.stay, c.slot, c.seen.Stay, c.seen.Slot, uint64(c.seen.AtMS)} {
		packed = binary.AppendUvarint(packed, number)
	}
	check := crc32.Update(crc32.ChecksumIEEE([]byte(tenant)), crc32.IEEETable, packed)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(packed, check))
}

// ParseCursor returns nil unless that is the Text of one of the tenant's.
func ParseCursor(tenant, text string) *Cursor {
	packed, _ := base64.RawURLEncoding.DecodeString(text) // Whatever is wrong, the text will differ.
	next := func() uint64 {
		number, size := binary.Uvarint(packed)
		packed = packed[max(size, 0):]
		return number
	}
	if c := (Cursor{next(), next(), next(), mark{next(), next(), int64(next())}}); c.Text(tenant) == text {
		return &c
	}
	return nil
}
