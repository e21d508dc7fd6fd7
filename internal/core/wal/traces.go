package wal

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Owner returns that of the last sound segment in dir, or zero if there is none. It blocks, and changes nothing.
func Owner(disk vfs.FS, dir string) uint64 {
	names, _ := disk.List(dir) // What cannot be read proves nothing.
	slices.Sort(names)
	b := make([]byte, sectorBytes)
	for _, name := range slices.Backward(names) {
		if _, ok := numberIn(name, segmentPattern); !ok || readAt(disk, disk.PathJoin(dir, name), b, 0) != nil {
			continue
		}
		if header, err := parseSegmentHeader(b); err == nil {
			return header.owner
		}
	}
	return 0
}

// IsOnlyCopy reports whether the log in dir has a receipt. It blocks, and changes nothing.
func IsOnlyCopy(disk vfs.FS, dir string) bool {
	_, err := disk.Stat(disk.PathJoin(dir, receiptName))
	return err == nil
}

// OwnsName reports whether a log would use a file of this name in its folder.
func OwnsName(name string) bool {
	_, isSpare := numberIn(name, sparePattern)
	return IsSegment(name) || isSpare || name == receiptName
}

// IsSegment reports whether a log's file of this name has records.
func IsSegment(name string) bool {
	_, isSegment := numberIn(name, segmentPattern)
	return isSegment
}
