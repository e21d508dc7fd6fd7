package kernel

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *Request) meetsPause() bool {
	return r.Route != nil && r.Gateway.Cluster.View().MeetsPause(r.Space, r.Parsed)
}

// PassesOverPaused reports whether a take must not be offered the matches in some paused bag. If this
// node has yet to hear of the pause, the take's attempts miss until it has.
func (r *Request) PassesOverPaused() bool {
	return (r.Op == wire.OpClaim || r.probesOnlyForJobs()) && r.meetsPause()
}

func (r *Request) probesOnlyForJobs() bool {
	return r.Op == wire.OpRdp && r.ForJobs
}

// notePause keeps a worker from taking a paused bag for an empty one.
func (r *Request) notePause(reply *wire.Reply) {
	hasTimedOut := r.Op == wire.OpClaim && reply.Code == string(errcode.Timeout)
	if reply.Paused = (hasTimedOut || r.Op == wire.OpRdp && !r.probesOnlyForJobs()) && r.meetsPause(); !reply.Paused || !hasTimedOut {
		return
	}
	reply.Message = "timed out while a bag that the pattern matches is paused; nothing was changed"
}
