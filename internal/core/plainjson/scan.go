// Package plainjson reads and writes, in one pass, the JSON about which no two parsers differ.
//
// Plain JSON has texts of printable ASCII that need no escape, whole numbers of up to 18 digits,
// true and false, and lists and objects of those. Nearly all requests, replies and stored values are
// plain. Nothing here refuses anything: a result of false means only that the caller must take its
// general way, which is many times slower and has the last word.
package plainjson

import "strings"

// maxDigits keeps a number within an int64.
const maxDigits = 18

// isPlain leaves out the three characters that encoding/json escapes for the sake of HTML.
var isPlain = func() (is [256]bool) {
	for c := ' '; c <= '~'; c++ {
		is[c] = !strings.ContainsRune(`"\<>&`, c)
	}
	return is
}()

// A scanner is a place in a text. A method that reports false may have moved it.
type scanner struct {
	text []byte
	at   int
}

// next skips white space, and returns zero at the end.
func (s *scanner) next() byte {
	for ; s.at < len(s.text); s.at++ {
		if c := s.text[s.at]; c > ' ' || c != ' ' && c != '\n' && c != '\r' && c != '\t' {
			return c
		}
	}
	return 0
}

func (s *scanner) take(c byte) bool {
	if s.next() != c {
		return false
	}
	s.at++
	return true
}

func (s *scanner) atEnd() bool {
	s.next()
	return s.at == len(s.text)
}

func (s *scanner) takeWord(word string) bool {
	end := s.at + len(word)
	if end > len(s.text) || string(s.text[s.at:end]) != word {
		return false
	}
	s.at = end
	return true
}

func (s *scanner) takeBool() (value, ok bool) {
	if s.next() == 't' {
		return true, s.takeWord("true")
	}
	return false, s.takeWord("false")
}

func (s *scanner) takeText() (contents []byte, ok bool) {
	if !s.take('"') {
		return nil, false
	}
	rest := s.text[s.at:]
	for i, c := range rest {
		if !isPlain[c] {
			s.at += i + 1
			return rest[:i], c == '"'
		}
	}
	return nil, false
}

// takeNumber stops before a fraction or an exponent, which no caller then takes.
func (s *scanner) takeNumber() (number int64, ok bool) {
	negative := s.take('-')
	start := s.at
	for ; s.at < len(s.text) && s.text[s.at]-'0' <= 9; s.at++ {
		number = number*10 + int64(s.text[s.at]-'0')
	}
	digits := s.at - start
	switch {
	case digits == 0 || digits > maxDigits:
		return 0, false
	case s.text[start] == '0':
		return 0, digits == 1 && !negative
	case negative:
		return -number, true
	}
	return number, true
}

// takeName takes a member's name and its colon.
func (s *scanner) takeName() (name []byte, ok bool) {
	name, ok = s.takeText()
	return name, ok && s.take(':')
}

func (s *scanner) skipScalar() (ok bool) {
	switch s.next() {
	case '"':
		_, ok = s.takeText()
	case 't', 'f':
		_, ok = s.takeBool()
	default:
		_, ok = s.takeNumber()
	}
	return ok
}

// skipFlat takes a scalar, or a list of them.
func (s *scanner) skipFlat() bool {
	if !s.take('[') {
		return s.skipScalar()
	}
	for more := s.next() != ']'; more; more = s.take(',') {
		if !s.skipScalar() {
			return false
		}
	}
	return s.take(']')
}

// find returns the index of a name, or -1. It reports false if the name may be one of them in another case.
func find(names []string, name []byte) (index int, ok bool) {
	index = -1
	for i, known := range names {
		switch {
		case len(known) < len(name), len(name) > 0 && isPlain[known[0]] && known[0]|0x20 != name[0]|0x20:
		case known == string(name) && index < 0:
			index = i
		case strings.EqualFold(known, string(name)):
			return 0, false
		}
	}
	return index, true
}

// Members reports whether the text is one plain object of scalars and lists of them, which has none of
// the names twice or in another case. It sets values[i], which must be nil, to the text of the member names[i].
func Members(object []byte, names []string, values [][]byte) bool {
	s := scanner{text: object}
	if !s.take('{') {
		return false
	}
	for more := s.next() != '}'; more; more = s.take(',') {
		name, named := s.takeName()
		s.next()
		start := s.at
		if !named || !s.skipFlat() {
			return false
		}
		switch i, ok := find(names, name); {
		case !ok, i >= 0 && values[i] != nil:
			return false
		case i >= 0:
			values[i] = object[start:s.at]
		}
	}
	return s.take('}') && s.atEnd()
}
