package hl7

import (
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// A byte that is read costs far more than the gate charges for it, and shared segments are
// read again for each order. So what will be read is added up first.
const (
	maxOrderRead   = 8 << 10
	maxMessageRead = 64 << 10
	// maxNamesRead is for all of a message's cancellations, of which only the names are read.
	maxNamesRead = maxCancellations << 10
)

var errTooWordy = final(otherError, "too_long", fmt.Sprintf(
	"the segments that are read may have %d KiB for an order and %d KiB for a message, in which those before the first ORC count once for each order",
	maxOrderRead>>10, maxMessageRead>>10))

var errLongNames = final(otherError, "too_long", fmt.Sprintf(
	"this order was not cancelled: the fields that name a cancellation's order and patient may have %d KiB, and %d KiB for all of a message's",
	maxOrderRead>>10, maxNamesRead>>10))

// giveScopes gives each order what pick keeps of the head and of its own group. If that is too long, it gives none.
func giveScopes(head er7.Message, orders []*order, pick func(er7.Message) er7.Message) (fits bool) {
	if len(scopeWithin(maxMessageRead, head, orders, pick)) == len(orders) {
		return true
	}
	for _, o := range orders {
		o.scope = nil
	}
	return false
}

// scopeWithin is giveScopes for as many of the orders as fit in that many bytes. It returns those.
func scopeWithin(room int, head er7.Message, orders []*order, pick func(er7.Message) er7.Message) (fitting []*order) {
	if len(orders) == 0 {
		return nil
	}
	shared := pick(head)
	// The token is one plain text, which is cheap to read. It may be a long JWT, and longer in a resend.
	// valueOf would read each of its repetitions, and a stranger may send any number.
	sharedBytes := lengthOf(shared) - len(shared.Header().Repetition(er7.Path{Field: 8, Repetition: 1}).String())
	for _, o := range orders {
		own := pick(o.group)
		if bytes := sharedBytes + lengthOf(own); bytes <= min(room, maxOrderRead) {
			o.scope, fitting, room = slices.Concat(shared, own), append(fitting, o), room-bytes
		}
	}
	return fitting
}

func lengthOf(message er7.Message) (bytes int) {
	for _, segment := range message {
		bytes += len(segment.Without())
	}
	return bytes
}

// named picks whole segments.
func named(wanted func(name string) bool) func(er7.Message) er7.Message {
	return func(all er7.Message) er7.Message {
		picked := make(er7.Message, 0, min(len(all), usualSegments))
		for _, segment := range all {
			if wanted(segment.Name()) {
				picked = append(picked, segment)
			}
		}
		return picked
	}
}

// reads leaves out the Z segments and the harmless ones, unless the site reads a field from them.
func (s *site) reads(name string) bool {
	return !isHarmless(name) || slices.Contains(s.readsHarmless, name)
}

func isHarmless(name string) bool {
	return name[0] == 'Z' || kindOf(name).treatment == intake.Harmless
}

// namesOrder reports whether a segment may have an order's hospital or id. Those are read even
// of a message that is too long, which the site may have taken when it read fewer segments.
func (s *site) namesOrder(name string) bool {
	isIn := func(path er7.Path) bool { return path.Segment == name }
	return name == "MSH" || slices.ContainsFunc(s.sources[ownHospital].paths, isIn) || slices.ContainsFunc(s.sources[ownID].paths, isIn)
}

// extraWork counts each segment of the message, and the parts of those that are read, for each order.
func extraWork(message er7.Message, orders []*order) time.Duration {
	parts, marks := len(message), message.Header().Without()[len("MSH"):len(`MSH|^~\&`)]
	for _, o := range orders {
		for _, segment := range o.scope {
			parts += intake.Parts(segment.Without(), marks)
		}
		if o.cancels { // Its reason is read too.
			parts += intake.Parts(o.orc().Without(), marks)
		}
	}
	return intake.ExtraWork(parts)
}

// segmentBytes is about what a segment takes, beside its text, in each list that has it.
const segmentBytes = 128

// keptBytes counts a message's segments twice, for the room in which their list grew, and those of its scopes.
func keptBytes(message er7.Message, orders []*order) int {
	count := 2 * len(message)
	for _, o := range orders {
		count += len(o.scope)
	}
	return count * segmentBytes
}
