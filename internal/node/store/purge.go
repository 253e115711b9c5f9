package store

import (
	"context"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

// purge follows a write that has begun a file of its own. It deletes those that the log has no need of.
func (l *log) purge() error {
	for range l.spare() {
		if err := os.Remove(l.takeOldest()); err != nil {
			return err
		}
	}
	return nil
}

// PurgeState writes Pebble's files again, without what has been deleted or replaced. Checkpoints go on meanwhile.
func (s *Store) PurgeState(ctx context.Context) error {
	s.swap.RLock()
	defer s.swap.RUnlock()
	if s.state == nil {
		return ErrReplaced
	}
	return s.state.Compact(ctx, []byte{0}, []byte{0xff}, false)
}

// deletingCleaner has Pebble delete its old logs, which it would otherwise keep to write over. Pebble has no option
// for that, but does it for any cleaner that embeds its ArchiveCleaner. That lies deeper here, so DeleteCleaner's methods win.
type deletingCleaner struct {
	pebble.DeleteCleaner
	neverRecycles
}

type neverRecycles struct{ pebble.ArchiveCleaner }
