package gateway

import (
	"encoding/json"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// pauseChange has the catalog record a pause or its end, and answers once every shard has logged that. Any shard may get a part of the bag.
type pauseChange struct{ catalogCommand }

func (o *pauseChange) start() { o.run(func([]byte) { o.tellShards() }) }

func (o *pauseChange) cancel() { o.stopAsking() }

func (o *catalogCommand) stopAsking() {
	o.fail(errcode.New(errcode.OutcomeUnknown, "the catalog or some shard has not answered in time; the command may yet take effect, and is safe to repeat"))
}

func (o *pauseChange) tellShards() {
	var asked admin.PauseChange
	_ = json.Unmarshal(o.Body, &asked) // the catalog has accepted it
	space, exists := o.gateway.cluster.View().SpaceByName(asked.Name)
	if !exists {
		o.fail(wire.ErrDroppedMeanwhile)
		return
	}
	o.logPauses(space.ID, func() { o.replyJSON(space) })
}

// logPauses has every shard log which bags of a space are paused.
func (r *Request) logPauses(space uint64, done func()) {
	view := r.gateway.cluster.View()
	r.gateway.callAllShards(command.NewPause(space, view.ClusterID, view.Version, view.Pauses()[space]), r.call, done)
}

func (r *Request) meetsPause() bool {
	return r.route != nil && r.gateway.cluster.View().MeetsPause(r.Space, r.pattern)
}

// passesOverPaused reports whether a take must not be offered the matches in some paused bag. If this
// node has yet to hear of the pause, the take's attempts miss until it has.
func (r *Request) passesOverPaused() bool {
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
