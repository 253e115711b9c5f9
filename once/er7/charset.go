package er7

import (
	"regexp"
	"slices"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
)

var (
	// These match the names in HL7's table 0211, and the usual ones.
	asItIs  = regexp.MustCompile(`(?i)^((US-)?ASCII|ISO IR6|(UNICODE )?UTF-?8)?$`)
	iso8859 = regexp.MustCompile(`(?i)^(ISO[-_ ]?)?8859[/_-]`)
)

// CharacterSet returns the one that MSH-18 names, which is nil for ASCII and UTF-8. It reports false for an
// unknown one, and for one with letters of several bytes, since any of those may pass for a delimiter.
func CharacterSet(name string) (set *charmap.Charmap, readable bool) {
	if name == "" || asItIs.MatchString(name) {
		return nil, true
	}
	named, _ := htmlindex.Get(iso8859.ReplaceAllString(name, "iso-8859-")) // An unknown one is no Charmap.
	set, readable = named.(*charmap.Charmap)
	return set, readable
}

// InUTF8 returns the message with values that are read in the character set of MSH-18, if that is readable.
// [Segment.Without] still gives the bytes that were sent.
func (m Message) InUTF8() Message {
	set, _ := CharacterSet(m.Header().Repetition(Path{Field: 18, Repetition: 1}).String())
	if set == nil {
		return m
	}
	decoded, d := slices.Clone(m), *m.Header().delimiters
	d.set = set
	for i := range decoded {
		decoded[i].delimiters = &d
	}
	return decoded
}
