package gateway

import (
	"cmp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// top asks every candidate shard for its best matches, and keeps the best of those.
type top struct{ readOnly }

func (o *top) check(*preparer) error {
	switch fields := o.pattern.Fields; {
	case int(o.Field) >= len(fields):
		return errcode.New(errcode.Invalid, "the pattern has no field %d; fields count from 0", o.Field)
	case !fields[o.Field].Kind.IsNumber():
		return errcode.New(errcode.Invalid, "field %d has the type %s, and only an int or a float can rank; fields count from 0", o.Field, fields[o.Field].Kind)
	}
	return nil
}

func (o *top) start() { o.inTurn(search, o.askShards) }

func (o *top) askShards() {
	asked := &command.Top{Query: o.query(), Field: o.Field, Max: cmp.Or(o.Max, 1), Lowest: o.Lowest}
	best := tuple.NewBest(asked.Ranking(), o.pattern.Fields[o.Field].Kind)
	pending := len(o.shards)
	var shards *fanOut
	answered := func(a *command.Answer) {
		if a.Outcome.Status != command.Done && a.Outcome.Count == 0 || len(o.shards) == 1 {
			o.conclude(0, &a.Outcome)
			return
		}
		offerInOrder(best, a.Outcome.Tuples)
		pending--
		if pending == 0 {
			o.conclude(0, new(command.BestOutcome(best)))
		} else {
			shards.advance()
		}
	}
	shards = o.gateway.fanOut(len(o.shards), func(i int) {
		if !o.ended {
			o.call(o.shards[i], asked, answered)
		}
	})
}

// offerInOrder takes a batch that has its best first.
func offerInOrder(best *tuple.Best, batch []byte) {
	for kept := true; kept && len(batch) > 0; {
		var first []byte
		first, batch = tuple.Cut(batch)
		kept = best.Offer(first)
	}
}
