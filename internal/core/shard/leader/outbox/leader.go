// Package outbox delivers a shard's messages to the other shards, in order, and answers the calls that posted them
// once they are stored there.
package outbox

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// AnswerWrite sends the answer of a call that may have stored delayed tuples.
	AnswerWrite func(*kernel.Call, *command.Answer)
	// FollowShipments follows each arrival, since a move may wait for it.
	FollowShipments func()
	// NoteLongStall keeps the records of the finishes that wait from being forgotten.
	NoteLongStall func()
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{Term: term, needs: needs, byShard: map[uint32]*sender{}}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindCarry:    {Serve: kernel.Typed((*Leader).serveCarry)},
	command.KindCarryOn:  {Serve: kernel.Typed((*Leader).serveCarryOn)},
	command.KindOvertake: {Serve: kernel.Typed((*Leader).serveOvertake)},
}
