package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// FinishMany ends the claims of one [Client.ClaimMany], or some of them, and applies effects
// once. It does all of that or nothing: if one claim is lost it returns [ErrClaimLost], and the
// others stay held. It returns [ErrVersion] until the cluster has version 2.
func (c *Client) FinishMany(ctx context.Context, claims []*Claim, effects Effects, opts ...Option) error {
	secrets, err := secretsOf(claims)
	if err != nil {
		return err
	}
	e := newEncoder()
	defer e.release()
	results, err := e.encodeEffectsWith(&effects, opts)
	if err != nil {
		return err
	}
	first := claims[0]
	request := wire.Request{
		Op: wire.OpSettle, Space: first.terms.space, Shard: first.id.Shard,
		Groups: []wire.Group{results.group(wire.EndFinish, secrets)}, Tuples: results.tuples, Updates: results.updates,
	}
	if err := applyOptions(&request, opts); err != nil {
		return err
	}
	// The claims' own session keeps them alive, so it must hear that they have ended.
	if err := first.terms.session.Require(ctx, wire.Version2); err != nil {
		return err
	}
	reply, err := first.terms.session.Call(ctx, &request)
	if len(reply.Refusals) > 0 {
		return refusalError(reply.Refusals[0])
	}
	return err
}

// secretsOf returns the secrets of claims that can end together.
func secretsOf(claims []*Claim) ([]uint64, error) {
	if len(claims) == 0 || len(claims) > limits.BatchClaims {
		return nil, errcode.New(errcode.Invalid, "cannot finish %d claims together; give 1 to %d", len(claims), limits.BatchClaims)
	}
	secrets, seen := make([]uint64, len(claims)), make(map[uint64]bool, len(claims))
	for i, claim := range claims {
		switch {
		case claim == nil || seen[claim.id.Secret]:
			return nil, errcode.New(errcode.Invalid, "claim %d is nil, or repeats an earlier one", i)
		case claim.lent:
			return nil, errLent
		case claim.terms.space != claims[0].terms.space || claim.id.Shard != claims[0].id.Shard:
			return nil, errcode.New(errcode.Invalid, "claim %d is on another shard than the first; give the claims of one ClaimMany", i)
		}
		secrets[i], seen[claim.id.Secret] = claim.id.Secret, true
	}
	return secrets, nil
}

func refusalError(refusal wire.Refusal) error {
	return &errcode.Error{Code: errcode.Code(refusal.Code), Message: refusal.Message}
}
