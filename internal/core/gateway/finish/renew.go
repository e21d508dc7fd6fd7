package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
)

// renew proves that a claim is in force, and starts its lease again.
type renew struct{ Request }

func (o *renew) check(*preparer) error { return o.checkClaim() }

func (o *renew) start() {
	o.call(o.Claim.Shard, &command.Renew{Request: o.identity(), Claim: o.Claim.Secret, Alone: o.Alone}, func(a *command.Answer) {
		o.conclude(o.Claim.Shard, &a.Outcome)
	})
}
