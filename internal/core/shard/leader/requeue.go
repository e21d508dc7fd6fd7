package leader

import (
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A requeue walks the parked bags, each up to the tail that it had when the walk came to it. So it puts back every
// job that was parked when it began, and passes over those that workers park again. Its cursor has that tail as Until.

// requeueing is one request of such a walk. It takes from bags that are alike, as any batch does.
type requeueing struct {
	*pager
	request *command.Requeue
	// The walk leaves the bag `entered` at tail.
	entered store.BagKey
	tail    uint64
	picked  []pickedSpans
	count   uint32
	bytes   int
	// before and after are the cursors on either side of the picked jobs.
	before, after []byte
}

type pickedSpans struct {
	bag   store.BagKey
	spans []command.Span
}

func (l *leader) serveRequeue(c *call, asked *command.Requeue) {
	c.Area, c.Pattern = wire.Parked, asked.Pattern
	r := &requeueing{pager: l.newPager(c, asked.Cursor), request: asked}
	r.entered, r.tail, r.until = r.at.bag, r.until, 0
	l.pickParked(c, r)
}

func (l *leader) pickParked(c *call, r *requeueing) {
	r.budget = stepBudget
	l.fillPage(c, r.pager, l.queueSearch, r.pick, func() {
		switch {
		case r.count > 0:
			l.proposeRequeue(c, r)
		case r.ended: // an earlier copy of the request may have put jobs back, which only the log can tell
			c.become(&command.Close{Request: r.request.Request, Ending: command.None})
			l.propose(c)
		default:
			l.pickParked(c, r)
		}
	})
}

func (r *requeueing) hasRoom() bool {
	return r.count < max(r.request.Max, 1) && r.bytes < limits.BatchBytes
}

func (r *requeueing) pick() {
	for r.more() && r.hasRoom() && (r.count == 0 || r.at.bag.IsAlike(r.picked[0].bag)) {
		if r.entered != r.at.bag {
			r.entered, r.tail = r.at.bag, math.MaxUint64
		}
		r.find(r.add)
		if r.tail == math.MaxUint64 && !r.reader.Waiting() { // the bag is in memory now
			r.tail = r.shard.Bag(r.at.bag).Tail
		}
		if r.count > 0 && r.at.bag == r.picked[0].bag {
			r.before = r.cursorOf(r.picked[0].spans[0].First, r.tail)
		}
		r.passed = r.passed || r.at.from >= r.tail
	}
}

func (r *requeueing) add(seq uint64, job []byte) bool {
	if seq >= r.tail {
		return false
	}
	if r.count == 0 || r.picked[len(r.picked)-1].bag != r.at.bag {
		r.picked, r.bytes = append(r.picked, pickedSpans{bag: r.at.bag}), r.bytes+len(r.at.bag)
	}
	if p := &r.picked[len(r.picked)-1]; len(p.spans) > 0 && p.spans[len(p.spans)-1].End == seq {
		p.spans[len(p.spans)-1].End++
	} else {
		p.spans = append(p.spans, command.Span{First: seq, End: seq + 1})
	}
	r.count, r.bytes = r.count+1, r.bytes+len(job)
	return r.hasRoom()
}

func (l *leader) proposeRequeue(c *call, r *requeueing) {
	switch {
	case r.ended:
	case r.entered == r.at.bag:
		r.after = r.cursorOf(r.at.from, r.tail)
	default:
		r.after = r.cursorOf(0, math.MaxUint64)
	}
	first := r.picked[0]
	c.become(&command.Take{Request: r.request.Request, Area: wire.Parked, Pattern: c.Pattern, Max: r.count, IfNone: command.Once, Requeue: true})
	c.Pick = &command.Pick{Signature: first.bag.Signature(), Spans: first.spans, From: math.MaxUint64, Bytes: uint32(r.bytes), Priority: first.bag.Priority()}
	for _, more := range r.picked[1:] {
		c.Pick.More = append(c.Pick.More, command.BagSpans{Signature: more.bag.Signature(), Spans: more.spans})
	}
	c.requeueing = r
	l.propose(c)
}

// answerRequeue moves the cursor past the picked jobs only if they have left. They have not if the outcome is that of an earlier copy.
func (l *leader) answerRequeue(c *call, outcome *command.Outcome) {
	r := c.requeueing
	answer := &command.Answer{Outcome: *outcome, Cursor: r.after}
	for _, picked := range r.picked {
		for _, span := range picked.spans {
			l.store.Visit(picked.bag, span.First, span.End, func(uint64, []byte) { answer.Cursor = r.before })
		}
	}
	c.reply(answer)
}
