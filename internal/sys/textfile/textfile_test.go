package textfile

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

func utf16(order unicode.Endianness, text string) string {
	encoded, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestAWholeFileIsReadInEachEncoding(t *testing.T) {
	const want = `["é"]`
	for _, file := range []string{want, byteOrderMark + want, utf16(unicode.LittleEndian, want), utf16(unicode.BigEndian, want)} {
		if got, err := ReadAll(strings.NewReader(file)); string(got) != want || err != nil {
			t.Errorf("%q was read as %q, %v", file, got, err)
		}
	}
}

func numbersIn(t *testing.T, file string, from io.Reader) (numbers []int, torn []byte, err error) {
	torn, err = JSONLines(from, func(text []byte, offset int64) error {
		if !strings.HasPrefix(file[offset:], string(text)) {
			t.Errorf("%q is not at %d of %q", text, offset, file)
		}
		var line struct{ N int }
		err := json.Unmarshal(text, &line)
		numbers = append(numbers, line.N)
		return err
	})
	return numbers, torn, err
}

func TestLinesAreTheSameHoweverTheyWereSaved(t *testing.T) {
	const one, two = `{"n":1}`, `{"n":2}`
	for file, wantTorn := range map[string]string{
		one + "\n" + two + "\n": "", one + "\r\n" + two + "\r\n": "", one + "\r" + two + "\r": "", one + "\r" + two: "",
		one + "\r\r\n \n\t" + two + " \n\n ": "", byteOrderMark + one + "\n" + byteOrderMark + two: "",
		one + "\r" + two + "\r" + `{"n":3`: `{"n":3`,
	} {
		for _, from := range []io.Reader{strings.NewReader(file), iotest.OneByteReader(strings.NewReader(file))} {
			if got, torn, err := numbersIn(t, file, from); !slices.Equal(got, []int{1, 2}) || string(torn) != wantTorn || err != nil {
				t.Errorf("%q gave %v and the torn line %q, %v", file, got, torn, err)
			}
		}
	}
}

func TestAFileThatIsNotLinesOfObjectsIsRefusedAndNeverTakenForTorn(t *testing.T) {
	for file, want := range map[string]string{
		utf16(unicode.LittleEndian, "{}\n"): "line 1: it is not UTF-8", utf16(unicode.BigEndian, "{}"): "line 1: it is not UTF-8",
		"\x1f\x8b\x08\x00": "compressed", "[{},{}]": "line 1: each line", "{}{}": "line 1: each line", "{} {": "line 1: each line",
		"{}\r\n\r\ntotal: 1": "line 3: each line", "{\r\"n\":1\r}": "line 1: each line", `{"n":"x"}`: "line 1: json",
	} {
		if _, _, err := numbersIn(t, file, iotest.OneByteReader(strings.NewReader(file))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", file, err, want)
		}
	}
}

func TestLinesThatAreParsedSideBySideComeInOrderUpToTheFirstBadOne(t *testing.T) {
	const lines, bad = 200_000, 150_000
	var file strings.Builder
	for n := 1; n <= lines; n++ {
		fmt.Fprintf(&file, "{\"n\":%d}\r\n", n)
	}
	for _, refusedFrom := range []int{bad, lines + 1} {
		visited := 0
		torn, err := ParseJSONLines(strings.NewReader(file.String()+`{"n`), func(text []byte, offset int64) (int, error) {
			var line struct{ N int }
			if json.Unmarshal(text, &line) != nil || line.N >= refusedFrom || !strings.HasPrefix(file.String()[offset:], string(text)) {
				return 0, io.ErrNoProgress
			}
			return line.N, nil
		}, func(n *int) error {
			if visited++; *n != visited {
				t.Fatalf("line %d came in place of %d", *n, visited)
			}
			return nil
		})
		ended := err == nil && string(torn) == `{"n`
		if refusedFrom == bad {
			ended = err != nil && strings.HasPrefix(err.Error(), fmt.Sprint("line ", bad, ":"))
		}
		if !ended || visited != refusedFrom-1 {
			t.Errorf("%d lines were visited, and then came %q, %v", visited, torn, err)
		}
	}
}
