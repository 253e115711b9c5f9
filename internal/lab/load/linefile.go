package load

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
)

const (
	// Lines go to the disk in blocks. Writers wait only once maxBlocks are behind, so a slow disk seldom delays an answer.
	blockBytes = 256 << 10
	maxBlocks  = 1024
	// lineRoom is left in a block for its last line.
	lineRoom = 4 << 10
)

// lineFile writes lines from any goroutine. The first error is
// kept for flush and close.
type lineFile struct {
	file *os.File
	// full has the blocks to be written, and spare some that have been.
	full, spare chan []byte
	draining    sync.WaitGroup
	err         atomic.Pointer[error]

	mu    sync.Mutex
	block []byte
}

func createLineFile(path string) (*lineFile, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	f := &lineFile{file: file, full: make(chan []byte, maxBlocks), spare: make(chan []byte, 16)}
	f.draining.Go(f.drain)
	return f, nil
}

var lineSpace = sync.Pool{New: func() any { return new([2 << 10]byte) }}

// write has encode append a line, with its newline.
func (f *lineFile) write(encode func([]byte) []byte) {
	space := lineSpace.Get().(*[2 << 10]byte)
	defer lineSpace.Put(space)
	line := encode(space[:0])
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.block = append(f.block, line...); len(f.block) > blockBytes-lineRoom {
		f.handOver()
	}
}

// handOver needs f.mu.
func (f *lineFile) handOver() {
	f.full <- f.block
	select {
	case f.block = <-f.spare:
	default:
		f.block = make([]byte, 0, blockBytes)
	}
}

func (f *lineFile) drain() {
	for block := range f.full {
		if f.failure() != nil {
			continue
		}
		if _, err := f.file.Write(block); err != nil {
			f.err.Store(&err)
		}
		select {
		case f.spare <- block[:0]:
		default:
		}
	}
}

func (f *lineFile) failure() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// flush sends the lines so far on their way to the disk. An error in writing them is the next call's.
func (f *lineFile) flush() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.block) > 0 {
		f.handOver()
	}
	return f.failure()
}

// close returns once all is written. No write may follow it.
func (f *lineFile) close() error {
	_ = f.flush()
	close(f.full)
	f.draining.Wait()
	return errors.Join(f.failure(), f.file.Close())
}
