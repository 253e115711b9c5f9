package replicad

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// maxUnseen bounds the requests that the core has not had time even to refuse. It
// leaves room in the loop's queue for the disk and the links.
const maxUnseen = 3072

// unseen counts the requests that wait for the loop, and shares that room as
// fair.Share would. It has a counter for each hash of a name in place of a map, so that
// a task takes no lock. Two names that collide have one share between them.
type unseen struct {
	total  atomic.Int32
	shares [4096]atomic.Int32
}

// take returns the counter to release, or nil if there is no room.
func (u *unseen) take(name string) *atomic.Int32 {
	share := &u.shares[xxhash.Sum64String(name)%uint64(len(u.shares))]
	if share.Add(1)+u.total.Add(1) > maxUnseen+1 {
		u.release(share)
		return nil
	}
	return share
}

func (u *unseen) release(share *atomic.Int32) {
	share.Add(-1)
	u.total.Add(-1)
}
