package session

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// An out's hint lapses once the outs that follow it have had no answer for outHintPatience, as its shard may be down.
	outHintPatience = time.Second
	mostOutHints    = 256
	// mostFullShards is how many an out passes over, since all may be full.
	mostFullShards = 8
)

// wideBags is what replies have said about wide bags. See "Wide bags" in docs/internals/protocol.md. Its zero value knows of none.
type wideBags struct {
	// tokens are by space.
	tokens   map[uint64]uint64
	outHints map[outBag]*outHint
}

type outBag struct {
	space     uint64
	signature string
	// members is the signature of a group's first member.
	members string
}

type outHint struct {
	attempt *wire.Attempt
	// usedAt is when an out first followed it, or 0.
	usedAt time.Duration
}

// prepare is for a request that is about to be sent for the first time.
func (w *wideBags) prepare(r *wire.Request, at time.Duration) {
	switch {
	case r.Name != "":
	case r.Op == wire.OpIn, r.Op == wire.OpInp, r.Op == wire.OpClaim, r.Op == wire.OpMove, r.Op == wire.OpRequeue:
		r.Token = w.tokens[r.Space]
	case r.Op == wire.OpOut && r.Attempt == nil && len(w.outHints) > 0:
		if h := w.outHints[bagOfOut(r)]; h != nil {
			if h.usedAt == 0 {
				h.usedAt = at
			}
			if at-h.usedAt < outHintPatience {
				r.Attempt = h.attempt
			}
		}
	}
}

// hear takes in a final reply.
func (w *wideBags) hear(r *wire.Request, reply *wire.Reply) {
	if reply.Token != 0 {
		if w.tokens == nil {
			w.tokens = map[uint64]uint64{}
		}
		w.tokens[cmp.Or(r.Space, reply.Space)] = reply.Token
	}
	switch {
	case r.Op != wire.OpOut || r.Name != "":
	case reply.Hint != nil:
		if w.outHints == nil || len(w.outHints) >= mostOutHints {
			w.outHints = map[outBag]*outHint{}
		}
		w.outHints[bagOfOut(r)] = &outHint{attempt: reply.Hint}
	case r.Attempt != nil:
		delete(w.outHints, bagOfOut(r))
	}
}

// triesElsewhere gives a refused out's slot to a new request for the same tuples, on a shard that may have room.
func (s *Session) triesElsewhere(c *call, reply *wire.Reply) bool {
	if !reply.Elsewhere || c.orphan || c.cause != nil || c.refusals == mostFullShards {
		return false
	}
	c.refusals++
	c.seq++
	c.request.Seq, c.request.Attempt, c.sent = c.seq, reply.Hint, false
	s.send(c)
	return true
}

// bagOfOut returns the bag of an out's first tuple, and that of its first member if it begins with a group.
func bagOfOut(r *wire.Request) outBag {
	schedule, batch := cutAnySchedule(r.Tuples)
	bag := outBag{space: r.Space, signature: firstSignature(batch)}
	if schedule.IsLastJob() {
		_, batch, _ = tuple.Read(batch, nil) // The node refuses a malformed batch.
		_, batch = cutAnySchedule(batch)
		bag.members = firstSignature(batch)
	}
	return bag
}

func cutAnySchedule(batch []byte) (schedule wire.Schedule, rest []byte) {
	if wire.StartsWithSchedule(batch) {
		schedule, batch, _ = wire.CutSchedule(batch) // The node refuses a malformed one.
	}
	return schedule, batch
}

func firstSignature(batch []byte) (signature string) {
	_ = tuple.Each(batch, func(fields []tuple.Field) bool { // The batch may begin with a column block.
		signature = string(tuple.AppendSignature(nil, fields))
		return false
	})
	return signature
}
