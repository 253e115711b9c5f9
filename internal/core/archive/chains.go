package archive

import (
	"math/bits"
	"sync/atomic"
)

// chains is a hash table of a run's items, in which many may have one hash. It has no pointers.
//
// One goroutine adds to it. A copy is a snapshot that any other may read meanwhile: a link never
// changes, and is in place before a head leads to it.
type chains struct {
	// links has, for each item, its hash and one more than the ordinal of the item before it in its
	// bucket. It is zero for an item with no key, and ends with the last that has one.
	links []uint64
	// heads has, for each bucket, one more than its newest item's ordinal, and above that the tags of all
	// its items. So a hash that is absent seldom costs a look at links. It is as long as links has room.
	heads []atomic.Uint32
	// The items from the ordinal linked on wait in recent. They are linked together, so that
	// their waits for memory overlap.
	linked, waiting int
	recent          [blockItems]hash
}

func (h hash) tag() uint32 {
	return 1 << (ordinalBits + uint32(h.fingerprint()[0])*(32-ordinalBits)>>8)
}

func (c *chains) head(h hash) *atomic.Uint32 { return &c.heads[h.among(len(c.heads))] }

// add takes the next item's hash, or zero if it has no key.
func (c *chains) add(h hash) {
	c.recent[c.waiting] = h
	if c.waiting++; c.waiting == len(c.recent) {
		c.linkRecent()
	}
}

func (c *chains) linkRecent() {
	recent := c.recent[:c.waiting]
	if len(c.heads) > 0 {
		for _, h := range recent {
			c.head(h).Load()
		}
	}
	for i, h := range recent {
		c.link(c.linked+i, h)
	}
	c.linked, c.waiting = c.linked+c.waiting, 0
}

// roomFor returns how many items to make room for, once there is none for that one.
func roomFor(ordinal int) int { return max(blockItems, 1<<bits.Len(uint(ordinal))) }

func (c *chains) link(ordinal int, h hash) {
	if h == 0 {
		return
	}
	if ordinal >= len(c.heads) {
		c.resize(roomFor(ordinal))
	}
	head := c.head(h)
	before := head.Load()
	c.links = c.links[:ordinal+1]
	c.links[ordinal] = uint64(h) | uint64(before&ordinalMask)
	head.Store(before&^ordinalMask | h.tag() | uint32(ordinal+1))
}

// resize leaves the old memory to the snapshots.
func (c *chains) resize(items int) {
	old := c.links
	c.links, c.heads = make([]uint64, 0, items), make([]atomic.Uint32, items)
	for ordinal, link := range old {
		c.link(ordinal, hash(link&^ordinalMask))
	}
}

func (c *chains) hashOf(ordinal int) hash {
	switch {
	case ordinal >= c.linked:
		return c.recent[ordinal-c.linked]
	case ordinal >= len(c.links):
		return 0
	}
	return hash(c.links[ordinal] &^ ordinalMask)
}

// newest returns the ordinal of the last item with that hash, or -1.
func (c *chains) newest(h hash) int { return c.before(c.linked+c.waiting, h) }

// before is newest among the items before one that has the hash.
func (c *chains) before(ordinal int, h hash) int {
	if ordinal < c.linked {
		return c.follow(c.links[ordinal], h)
	}
	for i := ordinal - c.linked - 1; i >= 0; i-- {
		if c.recent[i] == h {
			return c.linked + i
		}
	}
	if len(c.heads) == 0 {
		return -1
	}
	head := c.head(h).Load()
	if head&h.tag() == 0 {
		return -1
	}
	return c.follow(uint64(head), h)
}

func (c *chains) follow(link uint64, h hash) int {
	withLater := c.links[:len(c.heads)]
	for {
		ordinal := int(link&ordinalMask) - 1
		if ordinal < 0 {
			return -1
		}
		if link = withLater[ordinal]; hash(link&^ordinalMask) == h && ordinal < len(c.links) {
			return ordinal
		}
	}
}
