package wire

import "larchfield.example/unidose/internal/core/wire/batch"

// Stream unpacks the epoch's votes, for tools and tests.
func (e *Epoch) Stream() []*batch.Vote { return batch.UnpackVotes(e.Votes) }
