package query

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// top asks every candidate shard for its best matches, and keeps the best of those.
type top struct {
	kernel.ReadOnly
	room  *Room
	asked command.Top
	// patterns has the request's own first, and bests has a place for each. The others differ from it in the fields of either.
	patterns []*tuple.Pattern
	bests    []*tuple.Best
	either   []int
	// cover matches all that the patterns do. It is nil if there is just one.
	cover *tuple.Pattern
	// bounded are the bests whose values a sample has narrowed.
	bounded []*tuple.Best
	// sorted is the size of its answer, once it has one.
	sorted int
	// bestDiscarded is the best of the shards'.
	bestDiscarded []byte
	shards        kernel.Sweep
	pass          topPass
}

func (o *top) Validate(p *kernel.Preparer) error {
	switch fields := o.Parsed.Fields; {
	case int(o.Field) >= len(fields):
		return errcode.New(errcode.Invalid, "the pattern has no field %d; fields count from 0", o.Field)
	case !fields[o.Field].Kind.IsNumber():
		return errcode.New(errcode.Invalid, "field %d has the type %s, and only an int or a float can rank; fields count from 0", o.Field, fields[o.Field].Kind)
	}
	o.patterns = []*tuple.Pattern{o.Parsed}
	return o.checkNumbers()
}

func (o *top) most() int { return int(cmp.Or(o.Max, 1)) }

func (o *top) isLarge() bool { return o.most()*o.shards.Span.Len() > largeTopTuples }

func (o *top) Start() {
	o.asked = command.Top{Query: o.Query(), Field: o.Field, Max: cmp.Or(o.Max, 1), Lowest: o.Lowest}
	o.shards.Span, o.bests = o.spanOfAll(), o.newBests()
	if o.isLarge() {
		o.InTurn(kernel.LargeTop, o.startLarge)
	} else {
		o.InTurn(kernel.Search, o.askShards)
	}
}

func (o *top) spanOfAll() span.Span {
	if o.cover == nil {
		return o.KnownSpan()
	}
	return o.Gateway.Spans.Current(kernel.SpanIn(o.Area, o.Span.Covering(o.cover)))
}

func (o *top) newBests() (bests []*tuple.Best) {
	for _, pattern := range o.patterns {
		bests = append(bests, tuple.NewBest(o.asked.Ranking(), pattern.Fields[o.Field].Kind))
	}
	return bests
}

func (o *top) askShards() { o.askEachFor(o.most()) }

func (o *top) askEachFor(most int) {
	ask := func(shard uint32) { o.ask(shard, most) }
	o.shards = kernel.Sweep{Request: &o.Request, Span: o.spanOfAll(), AtOnce: max(AskedAtOnce/most, 1), Ask: ask, Done: o.endPass}
	o.shards.Start()
}

// narrowed asks only for the values that can still win.
func (o *top) narrowed(most int) command.Command {
	c := &command.TopOfEach{Top: o.asked}
	for i, pattern := range o.patterns {
		c.Patterns = append(c.Patterns, o.bests[i].Narrow(pattern))
	}
	if c.Max = uint32(most); o.cover == nil {
		c.Pattern = c.Patterns[0]
		return &c.Top
	}
	c.Pattern = o.cover.Encoded
	return c
}

func (o *top) ask(shard uint32, most int) {
	o.Call(shard, o.narrowed(most), func(a *command.Answer) {
		if a.Outcome.Status != command.Done && a.Outcome.Count == 0 {
			o.Conclude(0, &a.Outcome)
			return
		}
		o.bestDiscarded = o.bests[0].BetterValue(o.bestDiscarded, a.Outcome.BestDiscarded)
		switch o.shards.Hear(shard, a); {
		case o.shards.IsSingle() && o.pass == wholePass:
			o.send(&a.Outcome)
		case o.isLarge():
			o.room.topMerges = append(o.room.topMerges, topMerge{o, a.Outcome.Tuples})
		default:
			offerInOrder(o.offer, a.Outcome.Tuples, new(math.MaxInt))
			o.merged()
		}
	})
}

// merged follows the last offer of one shard's answer. It returns how many tuples it has had to sort.
func (o *top) merged() (sorted int) {
	o.shards.Advance()
	return o.sorted
}

func (o *top) sendBest() {
	outcome := command.BestOutcome(o.bests...)
	o.sorted = int(outcome.Count)
	o.send(&outcome)
}

func (o *top) send(outcome *command.Outcome) {
	reply := o.ReplyFor(0, outcome, &wire.Reply{})
	reply.JoinsNumbers = o.cover != nil
	o.noteDiscards(reply)
	o.Reply(reply)
}
