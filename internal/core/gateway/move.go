package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move is a take that never waits, and whose shard stores the tuples again. See machine/move.go.

// checkMove sets where a move's tuples go. The view has both spaces.
func (r *Request) checkMove(view *topology.View) error {
	to, _ := view.SpaceByID(targetOf(r.Request))
	if to.ID == r.Space && r.ToPriority == nil {
		return errcode.New(errcode.Invalid, "a move needs a priority or another space")
	}
	r.move = command.NewMove(view.Placement(to), r.ToPriority)
	if r.ToPriority == nil {
		return nil
	}
	return wire.Schedule{Priority: *r.ToPriority}.Check()
}

// targetOf returns the space that a request writes to.
func targetOf(r *wire.Request) uint64 {
	if r.Op == wire.OpMove && r.ToSpace != 0 {
		return r.ToSpace
	}
	return r.Space
}

// takenArea is where a take looks. A move within its space leaves out the tuples that have its priority already.
func (r *Request) takenArea() wire.Area {
	switch {
	case r.Op == wire.OpRequeue:
		return wire.Parked
	case r.move != nil && r.move.Space == r.Space:
		return wire.Waiting.Except(*r.ToPriority)
	default:
		return r.Area
	}
}
