package leader

import (
	"cmp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// An update changes the match that is oldest when its entry is applied. Commands ahead of it in
// the log may remove the one that the leader found, so the leader also says where the next can be.

// firstTwo is a search of one bag for its two oldest matches. Before the sequence number next,
// the only match is first, or there is none if that is 0. Tuples never change and new ones get
// higher numbers, so this stays true, and the search can be taken up again at any time.
type firstTwo struct {
	first, next uint64
	// checker looks whether first is still there, and finder searches on from next.
	checker, finder store.Reader
}

// search goes on to a second match or the end of the bag, and then returns nil. If it cannot
// get that far now, it returns the reader that had to stop.
func (s *firstTwo) search(q *query, shard *store.Shard, budget *int) (unfinished *store.Reader) {
	if s.first != 0 && !s.checker.Waiting() {
		seq, _, count, _ := s.checker.Span(shard, q.bag, s.first, 1, limits.TupleBytes)
		if !s.checker.Waiting() && (count == 0 || seq != s.first) {
			s.first = 0
		}
	}
	switch {
	case s.checker.Waiting():
		return &s.checker
	case s.finder.Waiting():
		return &s.finder
	}
	var second uint64
	next, done := s.finder.Find(shard, q.bag, q.pattern, s.next, budget, func(seq uint64, _ []byte) bool {
		if s.first == 0 {
			s.first = seq
		} else {
			second = seq
		}
		return second == 0
	})
	s.next = cmp.Or(second, next)
	if second == 0 && !done {
		return &s.finder
	}
	return nil
}

// pick names the match that was found, and where to search on if that has gone.
func (s *firstTwo) pick() *command.Pick {
	return &command.Pick{Spans: []command.Span{{First: s.first, End: s.first + 1}}, From: s.next}
}
