//go:build linux

package node

// In a build with cgo, Pebble's blocks come from the C library. That would keep an arena for each thread. Goroutines change
// threads, so in time each arena would hold on to as much as the whole cache of blocks. See journal/fresh-memory.md.

/*
#include <malloc.h>

__attribute__((constructor)) static void meridian_use_one_arena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
