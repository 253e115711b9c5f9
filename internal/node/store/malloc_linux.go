//go:build !portable

package store

// Pebble keeps its cache in C's heap. glibc gives each thread an arena of its own, and
// goroutines wander over threads, so in time every arena grows to hold what the cache
// once had there: with 14 million records, several times the cache's size.

/*
#include <malloc.h>

__attribute__((constructor)) static void shareOneArena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
