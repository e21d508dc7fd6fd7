package gateway

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// top asks every candidate shard for its best matches, and keeps the best of those.
type top struct {
	readOnly
	asked command.Top
	best  *tuple.Best
	// sorted is the size of its answer, once it has one.
	sorted int
	shards sweep
	pass   topPass
}

func (o *top) check(*preparer) error {
	switch fields := o.pattern.Fields; {
	case int(o.Field) >= len(fields):
		return errcode.New(errcode.Invalid, "the pattern has no field %d; fields count from 0", o.Field)
	case !fields[o.Field].Kind.IsNumber():
		return errcode.New(errcode.Invalid, "field %d has the type %s, and only an int or a float can rank; fields count from 0", o.Field, fields[o.Field].Kind)
	}
	return nil
}

func (o *top) most() int { return int(cmp.Or(o.Max, 1)) }

func (o *top) isLarge() bool { return o.most()*o.shards.span.Len() > largeTopTuples }

func (o *top) start() {
	o.asked = command.Top{Query: o.query(), Field: o.Field, Max: cmp.Or(o.Max, 1), Lowest: o.Lowest}
	o.shards.span, o.best = o.knownSpan(), o.newBest()
	if o.isLarge() {
		o.inTurn(largeTop, o.startLarge)
	} else {
		o.inTurn(search, o.askShards)
	}
}

func (o *top) newBest() *tuple.Best {
	return tuple.NewBest(o.asked.Ranking(), o.pattern.Fields[o.Field].Kind)
}

func (o *top) askShards() { o.askEachFor(o.most()) }

func (o *top) askEachFor(most int) {
	ask := func(shard uint32) { o.ask(shard, most) }
	o.shards = sweep{request: &o.Request, span: o.knownSpan(), atOnce: max(askedAtOnce/most, 1), ask: ask, done: o.endPass}
	o.shards.start()
}

func (o *top) ask(shard uint32, most int) {
	narrowed := o.asked
	narrowed.Pattern, narrowed.Max = o.best.Narrow(o.pattern), uint32(most)
	o.call(shard, &narrowed, func(a *command.Answer) {
		if a.Outcome.Status != command.Done && a.Outcome.Count == 0 {
			o.conclude(0, &a.Outcome)
			return
		}
		switch o.shards.hear(shard, a); {
		case o.shards.isSingle() && o.pass == wholePass:
			o.conclude(0, &a.Outcome)
		case o.isLarge():
			o.gateway.topMerges = append(o.gateway.topMerges, topMerge{o, a.Outcome.Tuples})
		default:
			offerInOrder(o.best, a.Outcome.Tuples, new(math.MaxInt))
			o.merged()
		}
	})
}

// merged follows the last offer of one shard's answer. It returns how many tuples it has had to sort.
func (o *top) merged() (sorted int) {
	o.shards.advance()
	return o.sorted
}

func (o *top) sendBest() {
	outcome := command.BestOutcome(o.best)
	o.sorted = int(outcome.Count)
	o.conclude(0, &outcome)
}
