package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// stateRead gets a piece of a saved state. Only the claim's shard knows where that is, so a client can read no other job's.
type stateRead struct{ readOnly }

func (o *stateRead) check(*preparer) error {
	if o.Value == nil {
		return errcode.New(errcode.Invalid, "the request names no save")
	}
	return o.checkClaim()
}

func (o *stateRead) start() {
	o.call(o.Claim.Shard, &command.GetState{Space: o.Space, Claim: o.Claim.Secret, Number: o.Value.Serial}, func(a *command.Answer) {
		var state command.OwnedValue
		if len(a.Body) == 0 {
			o.conclude(o.Claim.Shard, &a.Outcome)
		} else if _, err := state.UnmarshalMsg(a.Body); err != nil {
			o.fail(err)
		} else {
			state.Value.Hash, state.Value.Piece = slices.Clone(state.Value.Hash), o.Value.Piece
			o.inTurn(valuePiece, func() { o.getPiece(&state) })
		}
	})
}

func (o *stateRead) getPiece(state *command.OwnedValue) {
	shard := command.IDOf(&state.Value).ShardOf(state.Value.Piece, o.placement.Shards)
	o.call(shard, &command.GetPiece{Space: state.Space, Value: state.Value}, func(a *command.Answer) { o.conclude(shard, &a.Outcome) })
}
