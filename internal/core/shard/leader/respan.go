package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// respanning is a Respan that has been proposed and not applied. Reads wait for it, since the spans may lack a part.
type respanning struct {
	isPending bool
	reads     []*call
}

// followRecovery logs Respan once for each generation of the catalog. A shard that has lost writes has a new leader, which does so first of all.
func (l *leader) followRecovery() {
	view := l.term.Links.View()
	if view == nil || l.respanning.isPending {
		return
	}
	base := catalog.Base(view.Version)
	if base == 0 || base == l.machine.Respanned() {
		return
	}
	respan := &command.Respan{Base: base, Shards: view.Shards}
	for _, record := range view.Bags() {
		if bag := (command.Bag{Space: record.Space, Signature: record.Signature}); record.Token != 0 && l.term.IsHomeOf(bag) {
			respan.Bags = append(respan.Bags, bag)
		}
	}
	l.respanning.isPending = true
	l.followClusterVersion()
	l.proposeOwn(respan)
}

func (l *leader) respanned(*call, result) {
	for _, space := range l.machine.WideSpaces() {
		l.turnAwayDirected(space)
		l.sendOrders(space)
	}
	l.answerWatchers()
	reads := l.respanning.reads
	l.respanning = respanning{}
	for _, c := range reads {
		l.serveConfirmed(c)
	}
}

// Contents returns those that the local replica of a shard will have once it has applied these entries.
func (h *Host) Contents(shard uint32, unapplied [][]byte) machine.Contents {
	for _, r := range h.memory.replicas {
		if r.shard == shard {
			return r.machine.Contents(unapplied)
		}
	}
	return machine.Contents{}
}
