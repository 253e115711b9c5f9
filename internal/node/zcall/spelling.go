package zcall

import (
	"cmp"
	"regexp"
	"strings"

	"larchfield.example/unidose/once/er7"
)

// HL7 has several ways to write one thing. A reply must mean the same in each.

var continuation = regexp.MustCompile(`[\r\n]+ADD[[:punct:]]`)

// Parse reads an ACK, in which an ADD segment may continue the one before it.
func Parse(frame []byte) (er7.Message, error) { return er7.Parse(continuation.ReplaceAll(frame, nil)) }

// isContinued reports whether the rest of a message is in another.
func isContinued(message er7.Message) bool {
	return len(message.All("ADD"))+len(message.All("DSC")) > 0
}

// errorsName names the member that has an ACK's errors. The application then screens them as it does any other protocol's.
const errorsName = "errors"

// errorsIn words each ERR but a warning, a notice and one that says "accepted". Before version 2.5 an ERR has no severity, and its code is in ERR-1.
func errorsIn(message er7.Message) (reported []string) {
	for _, err := range message.All("ERR") {
		severity, code := Code(err, 4), cmp.Or(Code(err, 3), strings.TrimSpace(err.Component(1, 4)))
		words := strings.Fields(strings.Join([]string{err.Whole(1), err.Whole(3), severity, err.Whole(5), err.Whole(7), err.Whole(8)}, " "))
		switch {
		case severity == "W", severity == "I", len(words) == 0:
		case severity == "" && code == "0":
		default:
			reported = append(reported, strings.Join(words, " "))
		}
	}
	return reported
}

// Code returns a field that is a code or an id, without the blanks that may pad it.
func Code(segment er7.Segment, field int) string { return strings.TrimSpace(segment.Field(field)) }

// In an NM, a plus sign and leading zeros mean nothing.
var paddedNumber = regexp.MustCompile(`^(?:\+|(-))?0*(\d+(?:\.\d+)?)$`)

// readNumber returns nil unless the text is one.
func readNumber(text string) []byte {
	parts := paddedNumber.FindStringSubmatch(text)
	if parts == nil {
		return nil
	}
	return []byte(parts[1] + parts[2])
}

// alternatesSuffix names the member that has the alternate codes of a list.
const alternatesSuffix = "_alternates"

// alternatesIn returns the codes that a CWE gives its entries in other coding systems.
func alternatesIn(obx er7.Segment) (codes []string) {
	const alternate, secondAlternate = 4, 10
	if Code(obx, 2) != listType {
		return nil
	}
	for _, code := range append(obx.InEachRepetition(5, alternate), obx.InEachRepetition(5, secondAlternate)...) {
		if code = strings.TrimSpace(code); code != "" {
			codes = append(codes, code)
		}
	}
	return codes
}
