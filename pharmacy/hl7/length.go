package hl7

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// A byte that is read costs far more than the gate charges for it, and shared segments are
// read again for each order. So what will be read is added up first.
const (
	maxOrderRead   = 8 << 10
	maxMessageRead = 64 << 10
)

var errTooWordy = final(otherError, "too_long", fmt.Sprintf(
	"the segments that are read may have %d KiB for an order and %d KiB for a message, in which those before the first ORC count once for each order",
	maxOrderRead>>10, maxMessageRead>>10))

// scopes returns the segments to read for each order, or nil if they are too long.
func (s *site) scopes(head er7.Message, groups []er7.Message) (scopes []er7.Message) {
	shared, sharedBytes := s.toRead(head)
	total := 0
	for _, group := range groups {
		own, bytes := s.toRead(group)
		if total += sharedBytes + bytes; sharedBytes+bytes > maxOrderRead || total > maxMessageRead {
			return nil
		}
		scopes = append(scopes, slices.Concat(shared, own))
	}
	return scopes
}

// toRead leaves out the Z segments and the harmless ones, unless the site reads a field from them.
func (s *site) toRead(all er7.Message) (read er7.Message, bytes int) {
	for _, segment := range all {
		name := segment.Name()
		isHarmless := func(rules segmentRules) bool { return rules.name == name && rules.treatment == intake.Harmless }
		if name[0] != 'Z' && !slices.ContainsFunc(segments, isHarmless) || s.readsFrom(func(path er7.Path) bool { return path.Segment == name }) {
			read, bytes = append(read, segment), bytes+len(segment.Without())
		}
	}
	return read, bytes
}
