//go:build cgo

package server

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void mapBlocksFrom(int bytes) { mallopt(M_MMAP_THRESHOLD, bytes); }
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
