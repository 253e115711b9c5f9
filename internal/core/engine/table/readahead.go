package table

// A Warmer is a Disk that can read a key ahead of its Get, on any goroutine and at any time.
type Warmer interface{ Warm(key string) }

// maxExpected bounds the keys that wait for a Readahead which nobody takes.
const maxExpected = 4096

// Expect says that the key will soon be read.
func (t *Table) Expect(key []byte) {
	if _, warms := t.disk.(Warmer); warms && len(t.expected) < maxExpected {
		t.expected = append(t.expected, string(key))
	}
}

// A Readahead has keys that were expected. No result depends on whether it is run.
type Readahead struct {
	disk Warmer
	keys []string
}

// TakeReadahead returns nil if no key has been expected since the last.
func (t *Table) TakeReadahead() *Readahead {
	if len(t.expected) == 0 {
		return nil
	}
	readahead := &Readahead{t.disk.(Warmer), t.expected}
	t.expected = nil
	return readahead
}

// Run may be called on any goroutine. It does nothing for nil.
func (r *Readahead) Run() {
	for i := 0; r != nil && i < len(r.keys); i++ {
		r.disk.Warm(r.keys[i])
	}
}
