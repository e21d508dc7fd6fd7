//go:build !cgo

package server

const storeCacheIsInHeap = true

func tuneMalloc() {}
