package finish

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// renew proves that a claim is in force, and starts its lease again.
type renew struct{ kernel.Request }

func (o *renew) Validate(*kernel.Preparer) error { return o.CheckClaim() }

func (o *renew) Start() {
	o.Call(o.Claim.Shard, &command.Renew{Request: o.Identity(), Claim: o.Claim.Secret, Alone: o.Alone}, func(a *command.Answer) {
		o.Conclude(o.Claim.Shard, &a.Outcome)
	})
}
