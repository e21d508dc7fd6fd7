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
	best   *tuple.Best
	asking *fanOut
	// pending counts the shards whose answers are not merged yet.
	pending int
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

func (o *top) isLarge() bool { return o.most()*o.span.Len() > largeTopTuples }

func (o *top) start() {
	if o.isLarge() {
		o.inTurn(largeTop, o.askShards)
	} else {
		o.inTurn(search, o.askShards)
	}
}

func (o *top) askShards() {
	asked := &command.Top{Query: o.query(), Field: o.Field, Max: cmp.Or(o.Max, 1), Lowest: o.Lowest}
	o.best, o.pending = tuple.NewBest(asked.Ranking(), o.pattern.Fields[o.Field].Kind), o.span.Len()
	ask := func(i int) {
		if !o.ended {
			narrowed := *asked
			narrowed.Pattern = o.best.Narrow(o.pattern)
			o.call(o.span.At(i), &narrowed, o.answered)
		}
	}
	if o.isLarge() {
		o.asking = o.gateway.fanOutWithin(max(askedAtOnce/o.most(), 1), len(o.Pattern), o.span.Len(), ask)
	} else {
		o.asking = o.gateway.fanOutPattern(len(o.Pattern), o.span.Len(), ask)
	}
}

func (o *top) answered(a *command.Answer) {
	switch {
	case a.Outcome.Status != command.Done && a.Outcome.Count == 0 || o.span.Len() == 1:
		o.conclude(0, &a.Outcome)
	case o.isLarge():
		o.gateway.topMerges = append(o.gateway.topMerges, topMerge{o, a.Outcome.Tuples})
	default:
		offerInOrder(o.best, a.Outcome.Tuples, new(math.MaxInt))
		o.merged()
	}
}

// merged follows the last offer of one shard's answer. It returns how many tuples it has had to sort.
func (o *top) merged() (sorted int) {
	o.pending--
	if o.pending == 0 {
		outcome := command.BestOutcome(o.best)
		o.conclude(0, &outcome)
		return int(outcome.Count)
	}
	o.asking.Advance()
	return 0
}
