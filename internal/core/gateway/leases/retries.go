package leases

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/link"
)

// A client that changes nodes may have won claims of which it has not heard, and so cannot list. Only its retry
// finds them, and in an overload that may wait here for longer than a lease. Heartbeats name such clients meanwhile.

// retry is the call of a claim request that may not be its first copy.
type retry struct {
	client uint64
	call   *link.Call
}

// NoteRetry has heartbeats name a client for as long as its call is unsent.
func (g *Keeper) NoteRetry(client uint64, call *link.Call) {
	s := g.On(call.Shard())
	s.retries = append(s.retries, retry{client, call})
}

// retryingClients returns, in order, those whose retries still wait.
func (s *Holdings) retryingClients() []uint64 {
	if s.retries = slices.DeleteFunc(s.retries, func(r retry) bool { return !r.call.Unsent() }); len(s.retries) == 0 {
		s.retries = nil
		return nil
	}
	clients := map[uint64]bool{}
	for _, r := range s.retries {
		clients[r.client] = true
	}
	return slices.Sorted(maps.Keys(clients))
}
