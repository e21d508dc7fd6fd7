package wide

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// respanning is a Respan that has been proposed and not applied. Reads wait for it, since the spans may lack a part.
type respanning struct {
	isPending bool
	reads     []*kernel.Call
}

// FollowRecovery logs Respan once for each generation of the catalog. A shard that has lost writes has a new leader, which does so first of all.
func (l *Leader) FollowRecovery() {
	view := l.Links.View()
	if view == nil || l.respanning.isPending {
		return
	}
	base := catalog.Base(view.Version)
	if base == 0 || base == l.Machine.Spans.Respanned() {
		return
	}
	respan := &command.Respan{Base: base, Shards: view.Shards}
	for _, record := range view.Bags() {
		if bag := (command.Bag{Space: record.Space, Signature: record.Signature}); record.Token != 0 && l.IsHomeOf(bag) {
			respan.Bags = append(respan.Bags, bag)
		}
	}
	l.respanning.isPending = true
	l.needs.FollowClusterVersion()
	l.ProposeOwn(respan)
}

func (l *Leader) respanned(*kernel.Call, command.Outcome) {
	for _, space := range l.Machine.Spans.WideSpaces() {
		l.needs.TurnAwayDirected(space)
		l.SendOrders(space)
	}
	l.answerWatchers()
	reads := l.respanning.reads
	l.respanning = respanning{}
	for _, c := range reads {
		l.ServeConfirmed(c)
	}
}

// HoldsRead keeps a confirmed read until the Respan that is in the log has been applied, and reports whether there is one.
func (l *Leader) HoldsRead(c *kernel.Call) bool {
	if l.respanning.isPending {
		l.respanning.reads = append(l.respanning.reads, c)
	}
	return l.respanning.isPending
}
