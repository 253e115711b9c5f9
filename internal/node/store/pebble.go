package store

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	maxMemTableBytes = 32 << 20
	// Pebble counts its two tables in memory against the cache.
	cacheBytes = 2*maxMemTableBytes + 64<<20
)

// Most levels don't have the key that is looked up, which their filters make cheap.
func (s *Store) stateOptions() *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		Cache:              s.cache,
		Logger:             pebbleLogger{s.Fail},
		EventListener: &pebble.EventListener{
			// Pebble would retry for ever on a full disk.
			BackgroundError: func(err error) { s.Fail(fmt.Errorf("the disk failed: %w", blameIfBadBlock(err))) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.Fail(blame(fmt.Errorf("reading %s: %w", info.Path, info.Details)))
			},
		},
	}
	// Its old logs have deleted rows, and its manifest has the first and last key of each table that ever was.
	options.Cleaner, options.MaxManifestFileSize = deletingCleaner{}, 1
	options.MemTableSize = cmp.Or(s.memTableBytes, maxMemTableBytes)
	options.L0StopWritesThreshold = 24
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 2 }
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[i].IndexBlockSize = 64 << 10
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return options
}

// openPebble gives Pebble the store's files, through a stoppingFS.
func (s *Store) openPebble(dir string, options *pebble.Options) (*pebble.DB, error) {
	fs := stoppingFS{FS: mirrorFS{parityFS{s.fs}, dir}, logger: pebbleLogger{s.Fail}, open: new(atomic.Bool), readOnly: options.ReadOnly}
	defer fs.open.Store(true)
	options.FS = fs
	if !options.ReadOnly {
		if err := fs.screen(rewriteManifests(s.fs, dir)); err != nil {
			return nil, err
		}
	}
	return pebble.Open(dir, options)
}

// unpanicked turns a panic into an error. Pebble panics at some kinds of damage.
func unpanicked(read func() error) (err error) {
	defer func() {
		if panicked := recover(); panicked != nil {
			err = fmt.Errorf("reading it panicked: %v", panicked)
		}
	}()
	return read()
}

type pebbleLogger struct{ fail func(error) }

func (pebbleLogger) Infof(string, ...any) {}

func (pebbleLogger) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return: the write that called it would pass for a success.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.fail(fmt.Errorf("the disk failed: "+format, args...))
	select {}
}

// get returns a copy of the value, or nil.
func get(db *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if err == pebble.ErrNotFound {
		return nil, nil
	}
	if err != nil {
		return nil, blame(err)
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}
