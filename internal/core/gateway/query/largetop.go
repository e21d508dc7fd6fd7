package query

import (
	"slices"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Each shard answers a top with its own best, so a large one brings megabytes from every shard. A gateway
// has few of those under way. Each asks a few shards at a time, for only the values that can still win, and their
// answers are merged a little in each turn.

var (
	// A top is large if its shards may together answer with more than largeTopTuples.
	largeTopTuples = threshold.Of(1<<15, 64)
	// mergedPerTurn is how many tuples the large tops may offer in one turn, which takes a few milliseconds.
	mergedPerTurn = threshold.Of(8192, 64)
)

// A large top asks as many shards at once as may answer with AskedAtOnce tuples.
const AskedAtOnce = 1 << 18

// Each of many shards has only a small part of the answer. So a first pass asks each for a few times that part, and the next only for
// values as good as the last place among those. That bound is only a guess, since tuples may have gone meanwhile. But if
// the bounded pass fills the answer, nothing that it left out could be in it. Otherwise a whole pass follows.
type topPass uint8

const (
	wholePass topPass = iota
	samplePass
	boundedPass
)

const leastSampledShards, sampledParts = 16, 3

func (o *top) startLarge() {
	shards := o.shards.Span.Len()
	if part := sampledParts*o.most()/shards + 1; shards >= leastSampledShards && o.most() >= shards {
		o.pass = samplePass
		o.askEachFor(part)
	} else {
		o.askShards()
	}
}

func (o *top) endPass() {
	hasRoom := func(best *tuple.Best) bool { return !best.IsFull() }
	switch full := slices.DeleteFunc(slices.Clone(o.bests), hasRoom); {
	case o.pass == wholePass || o.pass == boundedPass && !slices.ContainsFunc(o.bounded, hasRoom):
		o.sendBest()
		return
	case o.pass == samplePass && len(full) > 0:
		o.pass, o.bounded = boundedPass, full
		for _, best := range full {
			best.Restart()
		}
	default:
		o.pass, o.bests = wholePass, o.newBests()
	}
	o.askShards()
}

// topMerge is the rest of one shard's answer to a large top.
type topMerge struct {
	top   *top
	batch []byte
}

// MergeTops goes on with the answers in the order in which they came.
func (g *Room) MergeTops() {
	for budget := mergedPerTurn; budget > 0 && len(g.topMerges) > 0; {
		merge := &g.topMerges[0]
		o := merge.top
		if !o.Ended() {
			if merge.batch = offerInOrder(o.offer, merge.batch, &budget); len(merge.batch) > 0 {
				return
			}
		}
		g.topMerges[0], g.topMerges = topMerge{}, g.topMerges[1:]
		if !o.Ended() {
			budget -= o.merged()
		}
	}
}

// offerInOrder takes a batch that has its best first, and returns what the budget has left over of it.
func offerInOrder(offer func([]byte) bool, batch []byte, budget *int) (rest []byte) {
	for ; *budget > 0 && len(batch) > 0; *budget-- {
		var first []byte
		if first, batch = tuple.Cut(batch); !offer(first) {
			return nil
		}
	}
	return batch
}
