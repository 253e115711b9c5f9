package replica

// A task's bytes are in the log and in checkpoints too, and a quiet cell never writes over those. So a disk
// is purged of all that it no longer needs, several times in each retention.

const (
	// purgesPerRetention allows for a file that is still in use at one purge, and goes at the next.
	purgesPerRetention = 4
	minPurgeGapMS      = 2000
)

// purgeRound numbers the spans between two purges. It goes by the cell's time, so that no restart puts
// one off, and the replicas take turns. It is zero until the cell is founded.
func (r *Replica) purgeRound() int64 {
	if !r.view.hasSettings || r.view.nowMS == 0 {
		return 0
	}
	gapMS := max(r.view.retentionMS/purgesPerRetention, minPurgeGapMS)
	return (r.view.nowMS + int64(r.ID)*gapMS/Size) / gapMS
}

// purgeIsDue is true once in each round, but for the one in which the cell was founded.
func (r *Replica) purgeIsDue() bool {
	last := r.applier.purgedIn
	r.applier.purgedIn = r.purgeRound()
	return last != 0 && last != r.applier.purgedIn
}
