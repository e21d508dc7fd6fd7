// Package caps is a leader's share in capped bags. It puts a new cap to the shards' vote, and has the bag trimmed.
package caps

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// Host is what the leaders of one node share. Its zero value is ready.
type Host struct {
	// trimmers are the leaders that may have a Trim in their logs.
	trimmers []*Leader
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// AnnounceEpoch passes a new cap on to a wide bag's parts.
	AnnounceEpoch func(space uint64)
	// DecideCap gives the catalog the verdict in a bag's Intent.
	DecideCap func(bag admin.BagRecord, done func(error))
}

// New begins a term.
func New(term *kernel.Term, host *Host, needs Needs) Leader {
	return Leader{Term: term, host: host, needs: needs}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindDescribe:  {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).describeBag)},
	command.KindSetCap:    {Serve: kernel.Typed((*Leader).serveSetCap), Applied: (*Leader).capSet},
	command.KindBarClaims: {Serve: (*Leader).Propose},
	command.KindTrim:      {Applied: (*Leader).trimApplied, Traits: kernel.ReadsDisk},
}
