package kernel

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *Request) meetsPause() bool {
	return r.Route != nil && r.Gateway.Cluster.View().MeetsPause(r.Space, r.Parsed)
}

func (r *Request) meetsRate() bool {
	return r.Route != nil && r.Gateway.Cluster.View().MeetsRate(r.Space, r.Parsed)
}

// PassesOverPaused reports whether a take must not be offered the matches in some bag that is paused or has a rate. If this
// node has yet to hear of that, the take's attempts miss until it has.
func (r *Request) PassesOverPaused() bool {
	return (r.Op == wire.OpClaim || r.probesOnlyForJobs()) && (r.meetsPause() || r.meetsRate())
}

func (r *Request) probesOnlyForJobs() bool {
	return r.Op == wire.OpRdp && r.ForJobs
}

// notePause keeps a worker from taking a paused bag for an empty one, and tells it of a rate.
func (r *Request) notePause(reply *wire.Reply) {
	reply.IsPaced = (len(reply.Claims) > 0 || r.Op == wire.OpRdp) && r.meetsRate()
	hasTimedOut := r.Op == wire.OpClaim && reply.Code == string(errcode.Timeout)
	if reply.Paused = (hasTimedOut || r.Op == wire.OpRdp && !r.probesOnlyForJobs()) && r.meetsPause(); !reply.Paused || !hasTimedOut {
		return
	}
	reply.Message = "timed out while a bag that the pattern matches is paused; nothing was changed"
}
