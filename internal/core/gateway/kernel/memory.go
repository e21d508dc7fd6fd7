package kernel

import (
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/protocol/limits"
)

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

type roomAccount struct {
	*memory.Account
	divisor int
}

// ShareMemory has the gateway keep the limit of a room's account, which may use up to 1/divisor of the core's memory.
func (g *Gateway) ShareMemory(a *memory.Account, divisor int) {
	a.Limit, g.roomAccounts = g.Memory/divisor, append(g.roomAccounts, roomAccount{a, divisor})
}

// Accounts returns the memory of waiting requests, and that of the calls of costly ones.
func (g *Gateway) Accounts() (requests, calls memory.Account) { return g.requests, g.fanned.Account }

func (g *Gateway) memoryUses() []memoryUse {
	part := func(divisor int) func(int) int { return func(memory int) int { return memory / divisor } }
	uses := []memoryUse{
		{&g.requests.Limit, g.requests.Used, limits.WaitingBytes},
		{&g.Places.Limit, g.Places.Used, limits.OpenPatternBytes},
		{&g.fanned.Limit, g.fanned.Used, part(8)},

		{&g.backlogLimit, int(g.Links.Backlog()), part(8)},
		{&g.maxStuckBytes, g.Links.StuckBytes(), part(4)},
	}
	for _, a := range g.roomAccounts {
		uses = append(uses, memoryUse{&a.Limit, a.Used, part(a.divisor)})
	}
	return uses
}

// NoteFreeMemory says how many more bytes the whole node can hold, which is negative if it has too many.
func (g *Gateway) NoteFreeMemory(free int) {
	for _, use := range g.memoryUses() {
		*use.limit = min(max(use.used+free, use.share(leastMemory)), use.share(g.Memory))
	}
}
