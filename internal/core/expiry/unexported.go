package expiry

import "larchfield.example/unidose/internal/core/wire"

// JoinUnexported returns the counts for a run of slots that is followed by a later one of that length. Nil counts none.
func JoinUnexported(earlier, later *wire.Unexported, laterSlots uint64) *wire.Unexported {
	if later == nil {
		return nil
	}
	join := func(before, last uint64) uint64 {
		if last < laterSlots {
			return last
		}
		return before + last
	}
	return &wire.Unexported{WithoutOwn: join(earlier.GetWithoutOwn(), later.WithoutOwn), WithoutAny: join(earlier.GetWithoutAny(), later.WithoutAny)}
}
