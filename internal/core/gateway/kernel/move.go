package kernel

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move is a take that never waits, and whose shard stores the tuples again. See machine/moves/move.go.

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

// TakenArea is where a take looks. A move within its space leaves out the tuples that have its priority already.
func (r *Request) TakenArea() wire.Area {
	switch {
	case r.Op == wire.OpRequeue:
		return wire.Parked
	case r.move != nil && r.move.Space == r.Space:
		return wire.Waiting.Except(*r.ToPriority)
	default:
		return r.Area
	}
}

// RecallsMove reports whether a request has only the name of its target, in Body.
func RecallsMove(r *wire.Request) bool {
	return r.Op == wire.OpMove && r.ToSpace == 0 && len(r.Body) > 0 && r.Name != ""
}

// targetName is the name of the space that a move writes to.
func (r *Request) targetName(view *topology.View) string {
	if RecallsMove(r.Request) {
		return string(r.Body)
	}
	to, _ := view.SpaceByID(targetOf(r.Request))
	return to.Name
}

// Ships reports whether the request moves tuples to another space.
func (r *Request) Ships() bool { return r.move != nil && r.move.Space != r.Space }

// TakeCommand returns the command for a take, a claim, a requeue or a move.
func (r *Request) TakeCommand() *command.Take {
	take := &command.Take{Request: r.Identity(), Area: r.TakenArea(), Pattern: r.Pattern, Max: r.BatchSize(r.Max), Move: r.move}
	if r.Discard && r.Op == wire.OpInp && take.Area == wire.Waiting && r.Gateway.ClusterVersion() >= wire.Version6 {
		take.Move = command.Discard()
	}
	if r.IsProbe() {
		take.IfNone = command.Probe
	}
	switch r.Op {
	case wire.OpClaim:
		take.Lease = new(r.LeaseTerms())
	case wire.OpRequeue:
		take.Requeue, take.Afresh = true, r.Afresh
	default:
	}
	return take
}
