package mllp

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestOnlyWholeMessagesAreRead(t *testing.T) {
	for name, c := range map[string]struct {
		stream string
		want   []string
	}{
		"two in a row":         {"\va\x1c\r\vb\x1c\r", []string{"a", "b"}},
		"noise between frames": {"\n\x1c\r\va\x1c\r\n\x00\vb\x1c\n", []string{"a", "b"}},
		"abandoned frame":      {"\v1\v12\x1c\r", []string{"12"}},
		"cut short":            {"\va\x1c\r\v1\x1c", []string{"a"}},
		"stray end byte":       {"\v1\x1c2\x1c\r", []string{"1\x1c2"}},
		"at the limit":         {"\v1234\x1c\r", []string{"1234"}},
		"over the limit":       {"\v12345\x1c\r\vb\x1c\r", []string{"1234...", "b"}},
	} {
		reader := NewReader(iotest.OneByteReader(strings.NewReader(c.stream)), 4)
		var got []string
		for {
			message, err := reader.Next()
			if errors.Is(err, ErrTooLong) {
				message = append(message, "..."...)
			} else if err != nil {
				break
			}
			got = append(got, string(message))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: read %q, want %q", name, got, c.want)
		}
	}
}

// Whatever came before, the next frame is read whole.
func FuzzReader(f *testing.F) {
	f.Add([]byte("\vMSH|\x1c\r\v\x1c\x1c"))
	f.Fuzz(func(t *testing.T, noise []byte) {
		reader := NewReader(bytes.NewReader(Append(noise, []byte("last"))), 16)
		var last []byte
		for {
			message, err := reader.Next()
			if err != nil && !errors.Is(err, ErrTooLong) {
				break
			}
			if last = message; len(message) > 16 {
				t.Fatalf("held %d bytes", len(message))
			}
		}
		if string(last) != "last" {
			t.Fatalf("the last message was %q", last)
		}
	})
}
