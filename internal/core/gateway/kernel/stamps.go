package kernel

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A shard forgets a request once its stamp is old, and then refuses its retries.

// LatestStamp is the highest that this gateway passes on. A record is kept until its stamp is old.
func (g *Gateway) LatestStamp() uint64 {
	return g.Links.Clock.Now() + uint64(limits.StampLead.Milliseconds())
}

// ErrFarStamp ends a write that may be a retry, so its outcome is not known. With a lower stamp, a retry could run twice.
var ErrFarStamp = errcode.New(errcode.OutcomeUnknown, "the request's stamp is far ahead of the cluster's clock, so it was not run")
