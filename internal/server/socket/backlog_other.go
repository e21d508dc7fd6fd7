//go:build !linux

package socket

func backlog(uintptr) (count uint64, isKnown bool) { return 0, false }
