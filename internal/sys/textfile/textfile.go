// Package textfile reads the files that people give to commands, however an editor or a shell saved them.
package textfile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns a whole file as ReadAll does.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil || len(text) > 0 && text[0] < utf8.RuneSelf { // It has no mark, and needs no copy.
		return text, err
	}
	return ReadAll(bytes.NewReader(text))
}

// ReadAll returns UTF-8 with no byte order mark. It reads UTF-16 too, if that has its mark.
func ReadAll(from io.Reader) ([]byte, error) {
	return io.ReadAll(transform.NewReader(from, unicode.BOMOverride(transform.Nop)))
}

const (
	maxLineBytes  = 512 << 20
	byteOrderMark = "\uFEFF"
)

var errNotText = errors.New("it is not UTF-8 text: if the file is UTF-16 (which Windows calls Unicode) or is compressed, save it as plain UTF-8")

// JSONLines calls visit with each line that is not blank, and with the place of that text in the file. So
// that the text can be read there again, nothing is decoded, and UTF-16 is refused. The text includes its
// end, which is LF, CRLF or CR, and is valid until visit returns. An error gets its line's number.
//
// A last line that stops in the middle of an object may still be being written. It is returned as torn.
func JSONLines(from io.Reader, visit func(text []byte, offset int64) error) (torn []byte, err error) {
	return numberedLines(from, func(l line) error {
		if err := visit(l.text, l.offset); err != nil {
			return l.refused(err)
		}
		return nil
	})
}

type line struct {
	text   []byte
	offset int64
	number int
}

func (l line) refused(err error) error {
	return fmt.Errorf("line %d: %w", l.number, causeOf(l.text, err))
}

func numberedLines(from io.Reader, visit func(line) error) (torn []byte, err error) {
	lines := bufio.NewScanner(from)
	lines.Buffer(make([]byte, 256<<10), maxLineBytes)
	lines.Split(splitLines)
	number, end := 1, int64(0)
	for ; lines.Scan(); number++ {
		end += int64(len(lines.Bytes()))
		// Files that were joined have a mark each.
		text := bytes.TrimPrefix(lines.Bytes(), []byte(byteOrderMark))
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		if isTorn(text) {
			return bytes.TrimSpace(text), lines.Err()
		}
		if err := visit(line{text, end - int64(len(text)), number}); err != nil {
			return nil, err
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", number, err)
	}
	return nil, nil
}

func splitLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	switch i := indexLineEnd(data); {
	case i >= 0 && bytes.HasPrefix(data[i:], []byte("\r\n")):
		return i + 2, data[:i+2], nil
	case i >= 0 && (data[i] == '\n' || i+1 < len(data)): // A last CR may be half of a CRLF.
		return i + 1, data[:i+1], nil
	case atEOF && len(data) > 0:
		return len(data), data, nil
	}
	return 0, nil, nil
}

// indexLineEnd is bytes.IndexAny for CR and LF, and several times as fast.
func indexLineEnd(data []byte) int {
	const window = 512 // A file may lack either byte altogether.
	for start := 0; start < len(data); start += window {
		text, _, hasLF := bytes.Cut(data[start:min(start+window, len(data))], []byte{'\n'})
		if i := bytes.IndexByte(text, '\r'); i >= 0 {
			return start + i
		}
		if hasLF {
			return start + len(text)
		}
	}
	return -1
}

func isTorn(text []byte) bool {
	if last := text[len(text)-1]; last == '\n' || last == '\r' || !startsAnObject(text) {
		return false
	}
	return errors.Is(json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage)), io.ErrUnexpectedEOF)
}

func startsAnObject(text []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) }

// causeOf says why a line was refused, in terms of the file if it is not JSON lines at all.
func causeOf(text []byte, refusal error) error {
	switch {
	case bytes.IndexByte(text, 0) >= 0:
		return errNotText
	case !startsAnObject(text) || !json.Valid(text):
		return fmt.Errorf("each line must be one whole JSON object: %w", refusal)
	}
	return refusal
}
