package intake

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
)

// Occurrence returns a short digest of what tells this dose from the next under the same
// id, or "" if nothing does: the other numbers that the message gives its order, in
// whatever order they come, and the amounts and times that the order does not keep. They
// are only ever compared with those of a resend. Call it once the whole message is read.
func (d *Draft) Occurrence(numbers []string) string {
	numbers = slices.Concat(numbers, d.particulars)
	for _, start := range d.schedule.starts {
		if !start.Equal(d.schedule.start.at) {
			numbers = append(numbers, fmt.Sprint("start ", start.UnixNano()))
		}
	}
	slices.Sort(numbers)
	d.Distinctions = slices.Compact(numbers)
	if len(numbers) == 0 {
		return ""
	}
	return Digest(d.Distinctions...)
}

// OccurrenceInFormat7 is the Occurrence as a record of that format spells it.
func (v Verdict) OccurrenceInFormat7() string {
	if len(v.Distinctions) == 0 {
		return ""
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", v.Distinctions))
	return hex.EncodeToString(sum[:12])
}

// Digest returns a short text that stands for these texts, in this order.
func Digest(texts ...string) string {
	var room [1 << 10]byte
	all := room[:0]
	for _, text := range texts {
		all = append(append(strconv.AppendInt(all, int64(len(text)), 10), ':'), text...)
	}
	sum := sha256.Sum256(all)
	return string(hex.AppendEncode(all[:0], sum[:12]))
}

// NameFor returns an id for something that its message gives none.
func NameFor(parts ...string) string {
	sum := sha256.Sum256([]byte(Digest(parts...)))
	return "digest-" + hex.EncodeToString(sum[:16])
}
