package wal

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsIn reports whether a checksum proves that dir holds some of a log. It blocks, and changes nothing.
func IsIn(disk vfs.FS, dir string) bool {
	names, _ := disk.List(dir) // What cannot be read proves nothing.
	return slices.ContainsFunc(names, func(name string) bool {
		b := make([]byte, sectorBytes)
		if _, ok := numberIn(name, segmentPattern); !ok || readAt(disk, disk.PathJoin(dir, name), b, 0) != nil {
			return false
		}
		_, err := parseSegmentHeader(b)
		return err == nil
	})
}

// IsOnlyCopy reports whether the log in dir has a receipt. It blocks, and changes nothing.
func IsOnlyCopy(disk vfs.FS, dir string) bool {
	_, err := disk.Stat(disk.PathJoin(dir, receiptName))
	return err == nil
}
