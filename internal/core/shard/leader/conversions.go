package leader

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A home's leader takes each conversion (machine/conversions.go) through its own shard and the parts, side by side.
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
func (l *leader) beginConversions() {
	x := &l.updates.conversions
	for _, c := range l.machine.Conversions() {
		if c.Number <= x.last {
			continue
		}
		x.last = c.Number
		first := command.Convert{Space: c.Space, Home: l.shard, Update: c.Update, Floats: c.Floats, Max: convertedAtOnce}
		for _, shard := range append(l.machine.PartsWithInts(c.Space, &c.Update, c.Floats), l.shard) {
			w := &conversionWalk{number: c.Number, shard: shard, next: first}
			x.walks = append(x.walks, w)
			l.stepConversion(w)
		}
	}
}

func (l *leader) stepConversion(w *conversionWalk) {
	x, step := &l.updates.conversions, w.next
	step.Orders = l.machine.FamilyOrders(step.Space, &step.Update, w.shard)
	w.call = l.term.Links.Call(w.shard, &step, func(a *command.Answer) {
		switch o := &a.Outcome; {
		case o.Status == command.Missed:
			l.proposeOwn(&command.Converted{Space: step.Space, Number: w.number, Shard: w.shard, Unstored: bytes.Clone(o.Tuples)})
		case o.Status != command.Done:
		case len(o.Tuples) > 0:
			w.next.At, w.next.From = string(o.Tuples), o.Count
			l.stepConversion(w)
		default:
			x.walks = slices.DeleteFunc(x.walks, func(other *conversionWalk) bool { return other == w })
			if !slices.ContainsFunc(x.walks, func(other *conversionWalk) bool { return other.number == w.number }) {
				l.proposeOwn(&command.Converted{Space: step.Space, Number: w.number})
			}
		}
	})
}

func (l *leader) tickConversions() {
	for _, w := range l.updates.conversions.walks {
		if !w.call.Waiting() && !l.log.holds(command.KindConverted) {
			l.stepConversion(w)
		}
	}
}

func (l *leader) stopConversions() {
	for _, w := range l.updates.conversions.walks {
		l.term.Links.Withdraw(w.call, nil)
	}
}

// serveConvert turns a step away near a full disk, since floats take more room.
func (l *leader) serveConvert(c *call) {
	if l.term.DiskFull(l.shard) && !l.machine.Dropped(c.Space) {
		c.Answer(command.Outcome{})
		return
	}
	l.propose(c)
	l.log.endEntry()
}
