package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Waits and probing takes ask again for as long as there is a match. If each look left a new watch on every shard, a slow
// cluster would spend most of its time on those, and so stay slow. So their queue has a standing probe, which pauses between
// looks and keeps its watches. A request may join it at any time before round two, which is what gives "none" its instant.

// It is not worth keeping the watches of up to fewShards.
var fewShards = threshold.Of(8, 1)

// standIfWorthIt leaves out wide bags. Only a new round one would show that a dead shard has left their span.
func (p *sharedProbe) standIfWorthIt() {
	isWide := slices.ContainsFunc(p.stages, func(each stage) bool { return p.gateway.spans.IsWide(each.span) })
	asksAgain := p.key.mode == probeNone || p.key.mode == probeWork
	if p.rounds.PausesAtMatch = asksAgain && !isWide && len(p.rounds.Shards) > fewShards; p.rounds.PausesAtMatch {
		p.queue.standing = p
	} else if p.queue.standing == p {
		p.queue.standing = nil
	}
}

func (p *sharedProbe) mayBeJoined() bool {
	return p.rounds.IsPaused() || !p.rounds.IsDry() && p.unchecked == 0
}

func (p *sharedProbe) join(seat *probeSeat, done func(*command.Outcome)) {
	if len(p.members) > 2*p.left { // Requests come and go while a shard is down.
		for _, member := range p.takeMembers() {
			p.seat(member)
		}
	}
	if p.seat(probeMember{seat, done}); p.rounds.IsPaused() {
		p.rounds.Resume(p.queue.workAt)
	}
}

// conclude tells the members an outcome, which is nil if all have left. The probe then ends, unless it can stand.
func (p *sharedProbe) conclude(outcome *command.Outcome) {
	g := p.gateway
	if p.queue.standing != p || outcome != nil && outcome.Status != command.Done || p.unchecked > 0 || p.queue.next != nil || g.places.queuedBytes > 0 {
		p.finish(outcome)
		return
	}
	p.rounds.Pause()
	p.pauses++
	rounds, pauses := p.rounds, p.pauses
	g.after(workMemory, func() {
		if p.rounds == rounds && p.pauses == pauses && rounds.IsPaused() {
			p.finish(nil)
		}
	})
	p.tellMembers(outcome)
}
