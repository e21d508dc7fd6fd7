package values

import (
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// stateRead gets a piece of a saved state. Only the claim's shard knows where that is, so a client can read no other job's.
type stateRead struct {
	kernel.ReadOnly
	queue *queue
}

func (o *stateRead) Validate(*kernel.Preparer) error {
	if o.Value == nil {
		return errcode.New(errcode.Invalid, "the request names no save")
	}
	return o.CheckClaim()
}

func (o *stateRead) Start() {
	o.locate(func(state *command.OwnedValue) {
		o.queue.fetch(func() bool {
			if !o.Ended() {
				o.InTurn(kernel.ValuePiece, func() { o.getPiece(state) })
			}
			return !o.Ended()
		})
	})
}

// locate ends the request unless the state is a large value, and still the job's last.
func (o *stateRead) locate(found func(*command.OwnedValue)) {
	o.Call(o.Claim.Shard, &command.GetState{Space: o.Space, Claim: o.Claim.Secret, Number: o.Value.Serial}, func(a *command.Answer) {
		var state command.OwnedValue
		if len(a.Body) == 0 {
			o.Conclude(o.Claim.Shard, &a.Outcome)
		} else if _, err := state.UnmarshalMsg(a.Body); err != nil {
			o.Fail(err)
		} else {
			state.Value.Hash, state.Value.Piece = slices.Clone(state.Value.Hash), o.Value.Piece
			if command.IDOf(&state.Value).IsHeadless() && state.Value.Size > 0 {
				state.Value.Piece++
			}
			found(&state)
		}
	})
}

func (o *stateRead) getPiece(state *command.OwnedValue) {
	shard := command.IDOf(&state.Value).ShardOf(state.Value.Piece, o.Placement.Shards)
	o.Call(shard, &command.GetPiece{Space: state.Space, Value: state.Value}, func(a *command.Answer) {
		if a.Outcome.Status == command.Done {
			o.Conclude(shard, &a.Outcome)
			return
		}
		// A second copy may have replaced the state just now. Only the claim's shard can end this run at no cost.
		missing := a.Outcome
		missing.Tuples = slices.Clone(missing.Tuples)
		o.locate(func(*command.OwnedValue) { o.Conclude(shard, &missing) })
	})
}
