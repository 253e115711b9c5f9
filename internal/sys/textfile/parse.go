package textfile

import (
	"cmp"
	"io"
	"runtime"
)

const (
	// Lines are parsed in chunks of about chunkBytes, up to maxChunks at once.
	chunkBytes = 256 << 10
	maxChunks  = 16
)

// ParseJSONLines is JSONLines for a file of millions of lines. parse is called for many at once, on other
// goroutines. visit is then shown each result in order, on the caller's. A line's text is never overwritten.
func ParseJSONLines[T any](from io.Reader, parse func(text []byte, offset int64) (T, error), visit func(*T) error) (torn []byte, err error) {
	p := parser[T]{parse: parse, visit: visit, open: &chunk[T]{}}
	torn, err = numberedLines(from, func(l line) error {
		if p.open.add(l); len(p.open.text) < chunkBytes {
			return nil
		}
		return p.send(min(maxChunks, runtime.GOMAXPROCS(0)))
	})
	// The first error is that of the earliest line.
	if err = cmp.Or(p.send(0), err); err != nil {
		return nil, err
	}
	return torn, nil
}

type parser[T any] struct {
	parse func(text []byte, offset int64) (T, error)
	visit func(*T) error
	// sent are being parsed, and open is being filled.
	sent []*chunk[T]
	open *chunk[T]
	err  error
}

type chunk[T any] struct {
	text  []byte
	lines []line
	// Once done is closed, parsed has a result for each line before the one that failed.
	done   chan struct{}
	parsed []T
	err    error
}

func (c *chunk[T]) add(l line) {
	c.text = append(c.text, l.text...)
	l.text = c.text[len(c.text)-len(l.text):]
	c.lines = append(c.lines, l)
}

func (c *chunk[T]) parse(parse func(text []byte, offset int64) (T, error)) {
	defer close(c.done)
	c.parsed = make([]T, 0, len(c.lines))
	for _, l := range c.lines {
		result, err := parse(l.text, l.offset)
		if err != nil {
			c.err = l.refused(err)
			return
		}
		c.parsed = append(c.parsed, result)
	}
}

// send begins to parse the open chunk, and visits the oldest until only that many are left.
func (p *parser[T]) send(left int) error {
	full := p.open
	full.done = make(chan struct{})
	go full.parse(p.parse)
	p.open = &chunk[T]{text: make([]byte, 0, cap(full.text)), lines: make([]line, 0, cap(full.lines))}
	for p.sent = append(p.sent, full); len(p.sent) > left && p.err == nil; p.sent = p.sent[1:] {
		p.err = p.visitChunk(p.sent[0])
	}
	return p.err
}

func (p *parser[T]) visitChunk(c *chunk[T]) error {
	<-c.done
	for i := range c.parsed {
		if err := p.visit(&c.parsed[i]); err != nil {
			return c.lines[i].refused(err)
		}
	}
	return c.err
}
