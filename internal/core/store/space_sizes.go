package store

import (
	"slices"

	"github.com/google/btree"
)

// A node may have thousands of spaces on each of its shards, and an estimate for each would take seconds. So neighbouring spaces
// are measured together, and the largest such run is halved until each has one space or mostHalvings have been made.
// The spaces of any run that is left get equal shares of it.

const mostHalvings = 4096

// spaceRun is the keys of one kind that some spaces have in one home.
type spaceRun struct {
	home home
	kind kind
	// spaces are in order.
	spaces []uint64
	bytes  uint64
	serial int
}

// measureSpaces sorts each home's spaces. estimate returns the size of a range of keys.
func measureSpaces(spaces map[home][]uint64, estimate func(key, end []byte) uint64) (bytes map[uint64]uint64) {
	bytes = map[uint64]uint64{}
	mixed, serial := btree.NewG(16, func(a, b spaceRun) bool { return a.bytes < b.bytes || a.bytes == b.bytes && a.serial > b.serial }), 0
	measure := func(h home, k kind, ids []uint64) {
		size := estimate(h.key(k, ids[0]), prefixEnd(h.key(k, ids[len(ids)-1])))
		if serial++; len(ids) == 1 {
			bytes[ids[0]] += size
		} else if size > 0 {
			mixed.ReplaceOrInsert(spaceRun{h, k, ids, size, serial})
		}
	}
	for h, ids := range spaces {
		slices.Sort(ids)
		for _, k := range spaceKinds {
			measure(h, k, ids)
		}
	}
	for halvings := 0; halvings < mostHalvings && mixed.Len() > 0; halvings++ {
		s, _ := mixed.DeleteMax()
		measure(s.home, s.kind, s.spaces[:len(s.spaces)/2])
		measure(s.home, s.kind, s.spaces[len(s.spaces)/2:])
	}
	mixed.Ascend(func(s spaceRun) bool {
		for _, id := range s.spaces {
			bytes[id] += s.bytes / uint64(len(s.spaces))
		}
		return true
	})
	return bytes
}
