package rounds

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A home's leader takes each conversion (machine/updates/conversions.go) through its own shard and the parts, side by side.
// A new leader starts again, and finds only what is left.

// convertedAtOnce is how many tuples one Convert looks at, which takes a few milliseconds.
var convertedAtOnce = threshold.Of[uint32](2048, 2)

type conversions struct {
	// last is the number of the latest that has been begun.
	last  uint64
	walks []*conversionWalk
}

// conversionWalk is one conversion on one shard.
type conversionWalk struct {
	number uint64
	shard  uint32
	next   command.Convert
	// call is not waiting while the walk rests until the next tick.
	call *link.Call
}

// beginConversions is called at the end of each turn.
func (l *Leader) beginConversions() {
	x := &l.conversions
	for _, c := range l.Machine.Updates.Conversions() {
		if c.Number <= x.last {
			continue
		}
		x.last = c.Number
		first := command.Convert{Space: c.Space, Home: l.Shard, Update: c.Update, Floats: c.Floats, Max: convertedAtOnce}
		for _, shard := range append(l.Machine.Updates.PartsWithInts(c.Space, &c.Update, c.Floats), l.Shard) {
			w := &conversionWalk{number: c.Number, shard: shard, next: first}
			x.walks = append(x.walks, w)
			l.stepConversion(w)
		}
	}
}

func (l *Leader) stepConversion(w *conversionWalk) {
	x, step := &l.conversions, w.next
	step.Orders = l.Machine.Updates.FamilyOrders(step.Space, &step.Update, w.shard)
	w.call = l.Links.Call(w.shard, &step, func(a *command.Answer) {
		switch o := &a.Outcome; {
		case o.Status == command.Missed:
			l.ProposeOwn(&command.Converted{Space: step.Space, Number: w.number, Shard: w.shard, Unstored: bytes.Clone(o.Tuples)})
		case o.Status != command.Done:
		case len(o.Tuples) > 0:
			w.next.At, w.next.From = string(o.Tuples), o.Count
			l.stepConversion(w)
		default:
			x.walks = slices.DeleteFunc(x.walks, func(other *conversionWalk) bool { return other == w })
			if !slices.ContainsFunc(x.walks, func(other *conversionWalk) bool { return other.number == w.number }) {
				l.ProposeOwn(&command.Converted{Space: step.Space, Number: w.number})
			}
		}
	})
}

func (l *Leader) tickConversions() {
	for _, w := range l.conversions.walks {
		if !w.call.Waiting() && !l.Holds(command.KindConverted) {
			l.stepConversion(w)
		}
	}
}

// StopConversions withdraws their calls.
func (l *Leader) StopConversions() {
	for _, w := range l.conversions.walks {
		l.Links.Withdraw(w.call, nil)
	}
}

// serveConvert turns a step away near a full disk, since floats take more room.
func (l *Leader) serveConvert(c *kernel.Call) {
	if l.DiskFull(l.Shard) && !l.Machine.Dropped(c.Space) {
		c.Answer(command.Outcome{})
		return
	}
	l.Propose(c)
	l.EndEntry()
}
