package gateway

import "github.com/shardline/shardline/internal/protocol/limits"

// Each use of a gateway's memory has a share, but a node's shares add up to more than it has. So they all draw on one
// account, which is the node's measured memory. That includes whatever no share counts, such as entries that wait to be applied.
// A use may grow only into memory that is free, and always keeps the share that it would have on the smallest node.

// leastMemory is the core's memory on the smallest node.
const leastMemory = 64 << 20

// memoryUse is one use of a gateway's memory.
type memoryUse struct {
	limit *int
	used  int
	// share is the most that it may have of a core's memory.
	share func(memory int) int
}

func (g *Gateway) memoryUses() []memoryUse {
	part := func(divisor int) func(int) int { return func(memory int) int { return memory / divisor } }
	return []memoryUse{
		{&g.requests.limit, g.requests.used, limits.WaitingBytes},
		{&g.places.limit, g.places.used, limits.OpenPatternBytes},
		{&g.fanned.limit, g.fanned.used, part(8)},
		{&g.stocked.limit, g.stocked.used, part(16)},
		{&g.backlogLimit, int(g.links.Backlog()), part(8)},
		{&g.maxStuckBytes, g.links.StuckBytes(), part(4)},
	}
}

// NoteFreeMemory says how many more bytes the whole node can hold, which is negative if it has too many.
func (g *Gateway) NoteFreeMemory(free int) {
	for _, use := range g.memoryUses() {
		*use.limit = min(max(use.used+free, use.share(leastMemory)), use.share(g.memory))
	}
}
