package probes

import (
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/probe"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A look-up by value in a wide bag usually has its match in one part. So round one asks each node once which
// of its parts may match, and watches those first. It watches the others only when no guess is left, or after
// FanTimeout. The guesses change only the order in which shards are asked, so they cannot make an answer wrong.

// partsPerNode is how many parts the nodes must lead, on average, for guesses to save calls.
const partsPerNode = 4

// locator paces round one of such a probe.
type locator struct {
	room         *Room
	probe        *sharedProbe
	ask          func(index int)
	patternBytes int
	isAsked      []bool
	calls        []*link.Call
	// pending counts the nodes and the guessed parts that have yet to answer.
	pending   int
	rest      probe.Pacer
	isStopped bool
}

// nodeParts are the shards that one node leads, and their indexes in the probe.
type nodeParts struct {
	node    topology.NodeID
	shards  []uint32
	indexes []int
}

// locate returns nil unless the probe is a look-up that gains by guesses.
func (p *sharedProbe) locate(ask func(index int)) probe.Pacer {
	g, shards := p.room, p.rounds.Shards
	isRead := (p.key.mode == Once || p.key.mode == UntilMatch) && !p.key.IsForJobs
	if !isRead || !p.stages[0].span.IsLookUp() || len(shards) > kernel.WidthFor(len(p.key.Pattern))*partsPerNode || g.ClusterVersion() < wire.Version6 {
		return nil
	}
	var nodes []nodeParts
	for i, shard := range shards {
		node, isKnown := g.Links.Leader(shard)
		at := slices.IndexFunc(nodes, func(n nodeParts) bool { return n.node == node })
		if at < 0 {
			at, nodes = len(nodes), append(nodes, nodeParts{node, make([]uint32, 0, len(shards)/2), make([]int, 0, len(shards)/2)})
		}
		if !isKnown || partsPerNode*len(nodes) > len(shards) {
			return nil
		}
		nodes[at].shards, nodes[at].indexes = append(nodes[at].shards, shard), append(nodes[at].indexes, i)
	}
	l := &locator{room: g, probe: p, ask: ask, patternBytes: len(p.key.Pattern), isAsked: make([]bool, len(shards)), pending: len(nodes)}
	for _, n := range nodes {
		l.calls = append(l.calls, g.Links.Call(n.shards[0], &command.Locate{Query: p.key.Query(), Shards: n.shards}, func(a *command.Answer) { l.hear(n.indexes, a) }))
	}
	g.Later(kernel.FanTimeout, l.askRest)
	return l
}

func (l *locator) hear(indexes []int, a *command.Answer) {
	for _, place := range a.Claims {
		if l.rest == nil && place < uint64(len(indexes)) && !l.isAsked[indexes[place]] {
			l.isAsked[indexes[place]], l.pending = true, l.pending+1
			l.ask(indexes[place])
		}
	}
	if l.rest == nil {
		l.Advance()
	}
}

// Advance follows an answer that has no match.
func (l *locator) Advance() {
	if l.pending--; l.rest != nil {
		l.rest.Advance()
	} else if l.pending == 0 {
		l.askRest()
	}
}

func (l *locator) askRest() {
	if l.isStopped || l.rest != nil {
		return
	}
	var left []int
	for i, isAsked := range l.isAsked {
		if !isAsked {
			left = append(left, i)
		}
	}
	l.rest = l.probe.inTurn(len(left), func() *kernel.FanOut {
		return l.room.FanOutWide(l.patternBytes, len(left), func(i int) { l.ask(left[i]) })
	})
}

// Stop asks no more, and lets go of the probe, which the timer would keep.
func (l *locator) Stop() {
	for _, call := range l.calls {
		l.room.Links.Withdraw(call, nil)
	}
	if l.rest != nil {
		l.rest.Stop()
	}
	l.isStopped, l.calls, l.ask, l.probe, l.rest = true, nil, nil, nil, nil
}
