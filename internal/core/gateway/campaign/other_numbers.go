package campaign

import (
	"bytes"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// numberSearch looks for a job that a wait's pattern misses only by int against float.
type numberSearch struct {
	*wait
	// done is nil once the search has ended.
	done func(job []byte)
}

// searchedPage is how many tuples it reads at a time.
const searchedPage = 64

// findOtherNumbers calls done with such a job that is waiting or delayed, or with nil.
func (o *wait) findOtherNumbers(done func(job []byte)) {
	s := &numberSearch{o, done}
	if patience := time.Duration(o.Judging.SearchMillis) * time.Millisecond; patience > 0 {
		o.Later(patience, func() { s.finish(nil) })
	}
	all := newJoin(func() { s.finish(nil) })
	values, _, _ := tuple.Decode(o.Pattern) // it has been checked
	for _, loose := range mismatch.NumberPatterns(values) {
		encoded, _ := tuple.Append(nil, loose...)
		to, err := routing.NewRoute(encoded, &o.Placement)
		if err != nil { // The other kind of number has made it larger than any tuple.
			continue
		}
		all.add()
		shards := &kernel.Sweep{Request: &o.Request, Span: o.Gateway.Spans.Current(to.Span), IsSmall: true, Done: all.end}
		shards.Ask = func(shard uint32) { s.count(shards, shard, command.Query{Space: o.Space, Pattern: encoded}) }
		shards.Start()
	}
	all.end()
}

// count passes over a shard that has no match, as nearly all do, in one round trip.
func (s *numberSearch) count(shards *kernel.Sweep, shard uint32, query command.Query) {
	s.ask(shard, &command.Count{Query: query}, func(a *command.Answer) {
		if a.Outcome.Count+a.Delayed > 0 {
			query.Area = wire.Delayed
			s.scan(shards, shard, query, nil)
		} else {
			shards.Hear(shard, a)
			shards.Advance()
		}
	})
}

// scan reads a shard's delayed matches and then its waiting ones, since a tuple passes through them in that order.
func (s *numberSearch) scan(shards *kernel.Sweep, shard uint32, query command.Query, cursor []byte) {
	if s.done == nil {
		return
	}
	s.ask(shard, &command.Scan{Query: query, Cursor: cursor, Max: searchedPage}, func(a *command.Answer) {
		for rest := a.Outcome.Rows(); len(rest) > 0; {
			var job []byte
			if job, rest = tuple.Cut(rest); mismatch.DiffersByNumberType(s.Parsed, job) {
				s.finish(bytes.Clone(job))
				return
			}
		}
		switch {
		case len(a.Cursor) > 0:
			s.scan(shards, shard, query, bytes.Clone(a.Cursor))
		case query.Area == wire.Delayed:
			query.Area = wire.Waiting
			s.scan(shards, shard, query, nil)
		default:
			shards.Hear(shard, a)
			shards.Advance()
		}
	})
}

func (s *numberSearch) finish(job []byte) {
	if done := s.done; done != nil {
		s.done = nil
		done(job)
	}
}
