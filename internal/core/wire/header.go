package wire

import "google.golang.org/protobuf/encoding/protowire"

const (
	entryBuild     protowire.Number = 13
	entryClocks    protowire.Number = 43
	entryTakesOver protowire.Number = 130
)

// HeaderOf decodes an entry without its proposals. Of an entry that is malformed it
// returns what it could read, and leaves the complaint to whoever decodes it whole.
func HeaderOf(entry []byte) *Entry {
	header := &Entry{}
	for field, rest, err := CutField(entry); err == nil; field, rest, err = CutField(rest) {
		if field.Number != EntryProposals && header.UnmarshalVT(field.Whole) != nil {
			break
		}
	}
	return header
}

// BuildOf is HeaderOf(entry).Build, for the path of every entry: it allocates nothing.
func BuildOf(entry []byte) (build uint64) {
	for field, rest, err := CutField(entry); err == nil; field, rest, err = CutField(rest) {
		if field.Number == entryBuild {
			build, _ = protowire.ConsumeFixed64(field.Whole[protowire.SizeTag(entryBuild):])
		}
	}
	return build
}

// ClocksOf is HeaderOf(entry).Clocks, and allocates nothing unless the entry is a tick.
func ClocksOf(entry []byte) []*ClockReading {
	for field, rest, err := CutField(entry); err == nil; field, rest, err = CutField(rest) {
		if field.Number == entryClocks {
			return HeaderOf(entry).Clocks
		}
	}
	return nil
}

// TakesOver is HeaderOf(entry).TakesOver, and allocates nothing unless the field is there.
func TakesOver(entry []byte) bool {
	for field, rest, err := CutField(entry); err == nil; field, rest, err = CutField(rest) {
		if field.Number == entryTakesOver {
			return HeaderOf(entry).TakesOver
		}
	}
	return false
}
