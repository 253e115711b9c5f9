package er7

import (
	"encoding/hex"
	"strings"

	"golang.org/x/text/encoding/charmap"
)

// delimiters are shared by all of a message, and never change. They are nil only where the text is empty.
type delimiters struct {
	// marks has MSH-1 and MSH-2, and so has bytes.
	marks string
	bytes [5]byte
	// ordinary has the bytes that stand for themselves in any character set, and are no space.
	ordinary [256]bool
	// set is nil if values are given as they were sent.
	set *charmap.Charmap
}

const (
	fieldMark = iota
	componentMark
	repetitionMark
	escapeMark
	subcomponentMark
)

var usualDelimiters = newDelimiters(`|^~\&`)

func newDelimiters(marks string) *delimiters {
	d := &delimiters{marks: marks, bytes: [5]byte([]byte(marks))}
	for b := byte('!'); b <= '~'; b++ {
		d.ordinary[b] = b != '"' && strings.IndexByte(marks, b) < 0
	}
	return d
}

func readDelimiters(text string) (*delimiters, bool) {
	const punctuation = "!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"
	if strings.HasPrefix(text, usualDelimiters.marks) {
		return usualDelimiters, true
	}
	if len(text) < 5 {
		return nil, false
	}
	for i := range 5 {
		if strings.IndexByte(punctuation, text[i]) < 0 || strings.IndexByte(text, text[i]) != i {
			return nil, false
		}
	}
	return newDelimiters(text[:5]), true
}

func (d *delimiters) mark(which int) string {
	if d == nil {
		return ""
	}
	return d.marks[which : which+1]
}

// piece counts from 1. Most pieces are too short for a library's search to pay.
func (d *delimiters) piece(text string, which, number int) string {
	if text == "" {
		return ""
	}
	start, separator := 0, d.bytes[which]
	for i := range len(text) {
		if text[i] != separator {
			continue
		}
		if number <= 1 {
			return text[start:i]
		}
		start, number = i+1, number-1
	}
	if number > 1 {
		return ""
	}
	return text[start:]
}

// cut returns the first piece of a text that is not empty, and the rest after its separator.
func (d *delimiters) cut(text string, which int) (first, rest string) {
	separator := d.bytes[which]
	for i := range len(text) {
		if text[i] == separator {
			return text[:i], text[i+1:]
		}
	}
	return text, ""
}

func (d *delimiters) within(repetition string, component, subcomponent int) string {
	return d.plain(d.piece(d.piece(repetition, componentMark, component), subcomponentMark, subcomponent))
}

func (d *delimiters) plain(text string) string {
	if text == "" || text == `""` { // HL7's null
		return ""
	}
	if text = d.unescape(text); d.set != nil {
		text, _ = d.set.NewDecoder().String(text) // A Charmap decodes any byte.
	}
	return text
}

// unescape leaves a sequence that it doesn't know as it is.
func (d *delimiters) unescape(text string) string {
	if text == "" || strings.IndexByte(text, d.bytes[escapeMark]) < 0 {
		return text
	}
	var plain strings.Builder
	for {
		before, rest, _ := strings.Cut(text, d.mark(escapeMark))
		sequence, after, closed := strings.Cut(rest, d.mark(escapeMark))
		if !closed {
			return plain.String() + text
		}
		plain.WriteString(before + d.meaningOf(sequence))
		text = after
	}
}

func (d *delimiters) meaningOf(sequence string) string {
	if i := strings.Index("FSRET", sequence); i >= 0 && len(sequence) == 1 {
		return d.mark(i)
	}
	if digits, isHex := strings.CutPrefix(sequence, "X"); isHex {
		if decoded, err := hex.DecodeString(digits); err == nil {
			return string(decoded)
		}
	}
	return d.mark(escapeMark) + sequence + d.mark(escapeMark)
}
