//go:build cgo

package server

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void mapBlocksFrom(int bytes) { mallopt(M_MMAP_THRESHOLD, bytes); }

// With an arena for each thread, what one thread frees of the store's cache is of no use to the others, and the cache takes
// twice its size. This runs before Go starts its threads, since glibc keeps the arenas that those have got.
__attribute__((constructor)) static void shareOneArena(void) { mallopt(M_ARENA_MAX, 1); }
#else
static void mapBlocksFrom(int bytes) {}
#endif
*/
import "C"

// storeCacheIsInHeap is false with cgo, where Pebble allocates its cache outside Go.
const storeCacheIsInHeap = false

// tuneMalloc has large blocks of that cache go back to the system when they are freed. Otherwise
// glibc soon keeps them for each thread, which can come to several times the cache's size.
func tuneMalloc() { C.mapBlocksFrom(128 << 10) }
