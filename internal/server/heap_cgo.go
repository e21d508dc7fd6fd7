//go:build cgo

package server

// storeCacheIsInHeap is false with cgo, where Pebble allocates its cache outside Go.
const storeCacheIsInHeap = false
