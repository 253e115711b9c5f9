package access

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// maxKnownBytes has room for about 50,000 ordinary JWTs.
	maxKnownBytes = 32 << 20
	// These are estimates of memory: for a knownJWT, and for each of its names beside the text.
	knownBytes, nameBytes = 512, 40
)

// A jwtCache forgets the least recently used, to stay within maxKnownBytes.
type jwtCache struct {
	*lru.Cache[digest, *knownJWT]
	bytes atomic.Int64
}

func newJWTCache() *jwtCache {
	c := &jwtCache{}
	forget := func(_ digest, known *knownJWT) { c.bytes.Add(-known.weight()) }
	c.Cache, _ = lru.NewWithEvict(maxKnownBytes/knownBytes, forget) // It fails only for a size of 0.
	return c
}

func (c *jwtCache) remember(sum digest, known *knownJWT) {
	c.Remove(sum)
	if there, _ := c.ContainsOrAdd(sum, known); !there {
		c.bytes.Add(known.weight())
	}
	for c.bytes.Load() > maxKnownBytes && c.Len() > 0 {
		c.RemoveOldest()
	}
}

func (k *knownJWT) weight() int64 {
	bytes := knownBytes + len(k.grant.Name)
	for _, tenant := range k.grant.tenants {
		bytes += nameBytes + len(tenant)
	}
	return int64(bytes)
}
