package replica

import "cmp"

// fail gives the replica a reason to stop. The first one stands: whatever is found later may
// only follow from it, and the reason decides whether the disk is condemned.
func (r *Replica) fail(why error) { r.failure = cmp.Or(r.Err(), why) }

// Err returns why the replica can't go on, or nil. After an error its state may be half changed,
// and its disk closed. Nothing but Flush may then be called, which does no work and returns it.
func (r *Replica) Err() error {
	if r.engineIsOut() {
		return r.failure
	}
	return cmp.Or(r.failure, r.engine.Err())
}
