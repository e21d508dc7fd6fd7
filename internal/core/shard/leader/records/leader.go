// Package records decides when a shard forgets the records of old requests, or moves them to the store. It also keeps
// the clock that dates those requests from falling back.
package records

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// Leader is a term's rounds of forgetting.
type Leader struct {
	*kernel.Term
	needs Needs

	forgetting forgetting
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// KeepBlockedTakers gives a new record to each blocked request with a stamp before this one.
	KeepBlockedTakers func(before uint64)
	// SpillParts is how many commands it takes to move all records to the store.
	SpillParts func() uint32
	// StartStamp is the cluster's clock when this node started.
	StartStamp uint64
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{Term: term, needs: needs}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindKeep: {Serve: (*Leader).Propose},
}
